// Package native serves client sessions: the connections of clients that route by themselves, in the native
// protocol that docs/api.md describes. This is the hot path. The node's loop reads and writes the connection,
// each request goes straight to the host, and no goroutine wakes for it.
//
// It promises that every request is checked, and charged to an account, before a shard sees it; that each gets one
// reply while the connection lasts; and that a client which does not read its replies holds up no other.
package native

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// messagesPerPoll bounds how long one session keeps the node's loop.
const messagesPerPoll = 256

// Host is what a session needs of the replica host.
type Host interface {
	View() *topology.View
	Submit(shard api.ShardID, req *wire.Request, cancelled func() bool, respond func(*wire.Reply))
}

// Config describes the session of a caller that has been let in.
type Config struct {
	Host     Host
	Requests *metrics.Requests
	Memory   *quota.Pool
	Throttle *limits.Throttle
	Caller   auth.Caller
	Account  quota.Account
	// Gateway marks another node's gateway. It names an account in each request, and
	// is never made to wait, since that would hold up all of its callers for one.
	Gateway bool
	// Refuse notes a refusal in the audit log, and returns it.
	Refuse func(*api.Error) *api.Error
}

// Serve follows the handshake, and returns when the connection or the context has ended.
// However that comes about, the client sends again what is unanswered.
func Serve(ctx context.Context, conn *transport.ClientConn, cfg Config) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	r := &reader{conn: conn, session: newSession(cfg, conn.Outbox, conn.Put, end)}
	defer r.leave()
	conn.Screen, conn.Written = r.screen, r.noteWritten
	_ = conn.Serve(ctx, r.read)
}

// reader takes a session's messages off its connection.
type reader struct {
	*session
	conn *transport.ClientConn
	// arriving is what has been reserved for the message that is coming in.
	arriving int
}

// read runs on the node's loop. A bug that a message meets here ends only its session.
func (r *reader) read() (err error) {
	defer contain.Panic(contain.As(&err))
	for range messagesPerPoll {
		if wait := r.takeWait(); wait > 0 {
			return poller.Pause(wait)
		}
		message, err := r.conn.Receive(limits.MaxMessageBytes)
		if errors.Is(err, framed.ErrSkipped) {
			continue
		} else if err != nil {
			return err
		}
		if r.arriving > 0 {
			r.buffered.Shrink(r.arriving)
			r.arriving = 0
		}
		if err := r.receive(message); err != nil {
			return err
		}
	}
	return poller.Pause(0)
}

// screen refuses a large message by its size alone, or reserves room for it.
func (r *reader) screen(size int, start []byte) bool {
	err := limits.CheckSize(size)
	if err == nil && !r.buffered.Grow(size) {
		err = limits.NoMemory()
	}
	if err != nil {
		r.turnAway(idOf(start), size, err)
		return false
	}
	r.arriving = size
	return true
}
