// Package native serves client sessions: the connections of clients that route by themselves, in the native
// protocol that docs/api.md describes. This is the hot path. The node's loops read and write the connection,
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
	"github.com/ledgerline/ledgerline/internal/frontend/rates"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// messagesPerPoll bounds how long one session keeps its loop.
const messagesPerPoll = 256

// Host is what a session needs of the replica host.
type Host interface {
	View() *topology.View
	Submit(shard api.ShardID, req *wire.Request, cancelled func() bool, respond func(*wire.Reply))
	Attest(*api.AttestRequest) *api.Attestation
}

// Config describes the session of a caller that has been let in.
type Config struct {
	Host     Host
	Requests *metrics.Requests
	Memory   *quota.Pool
	Throttle *limits.Throttle
	Rates    *rates.Limiter
	Caller   auth.Caller
	Account  quota.Account
	// Gateway marks another node's gateway. It names an account in each request, and
	// is never made to wait, since that would hold up all of its callers for one.
	Gateway bool
	// KeysUnconfirmed, if set, reports whether the node can no longer tell that the caller's credentials are valid.
	KeysUnconfirmed func() bool
	// Exported, if set, notes a page of a scan or a feed in the audit log. The page waits for the end of what it returns, unless that is nil.
	Exported func([]auth.Need) context.Context
	// Refuse notes a refusal in the audit log, and returns it.
	Refuse func(*api.Error) *api.Error
}

// Serve follows the handshake, and returns when the connection or the context has ended.
// However that comes about, the client sends again what is unanswered.
func Serve(ctx context.Context, conn *transport.ClientConn, cfg Config) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	r := &reader{conn: conn, session: newSession(cfg, conn.Outbox, conn.FlushSoon, end)}
	defer r.leave()
	defer r.dropArrival()
	conn.Screen, conn.Written = r.screen, r.noteWritten
	read, parts := r.read, &conn.Socket().Parts
	warm.AddFunc(parts, read)
	warm.Add(parts, r)
	warm.Add(parts, r.session)
	warm.AddFunc(parts, r.KeysUnconfirmed)
	warm.AddFunc(parts, r.flushSoon)
	warm.AddFunc(parts, conn.Written)
	r.parts = parts
	_ = conn.Serve(ctx, read)
}

// reader takes a session's messages off its connection.
type reader struct {
	*session
	conn *transport.ClientConn
	// arriving is what has been reserved for the message that is coming in.
	arriving int
}

// read runs on the connection's loop. A bug that a message meets here ends only its session.
func (r *reader) read() (err error) {
	defer contain.Panic(contain.As(&err))
	defer r.sendAttestations()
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
		err = r.receive(message)
		if r.dropArrival(); err != nil {
			return err
		}
	}
	return poller.Pause(0)
}

// sendAttestations does not leave them for the end of the lane's turn, since a lookup waits for each.
func (r *reader) sendAttestations() {
	if r.attested {
		r.attested = false
		r.conn.Flush()
	}
}

// screen refuses a large message by its size alone, or reserves room for it.
func (r *reader) screen(size int, start []byte) bool {
	err := limits.CheckSize(size)
	if err == nil && !r.reserve(size) {
		err = limits.NoMemory()
	}
	if err != nil {
		r.turnAway(idOf(start), size, err)
	}
	return err == nil
}

func (r *reader) reserve(size int) bool {
	switch {
	case r.Gateway: // Nobody knows yet whose it is, and a gateway has one coming in at most.
		r.buffered.Overdraw(size)
	case size > limits.LargeMessage && r.buffered.WouldQueue(limits.AtShard(size, 0)):
		return r.reserveArrival(size)
	case !r.buffered.Grow(size):
		return false
	}
	r.arriving = size
	return true
}

// arrival is a large message that is coming in, and has to wait for its turn. The session's other requests do not wait for it.
type arrival struct {
	memory *quota.Reservation
	turn   *quota.Turn
}

func (s *session) reserveArrival(size int) bool {
	memory := new(s.Memory.For(s.Account))
	// Only the session's end takes back a message that is half read.
	turn, ok := memory.GrowArriving(quota.Shard, limits.AtShard(size, 0), size, func() { s.end(limits.NoMemory()) })
	if ok {
		s.arrival = arrival{memory, turn}
	}
	return ok
}

// dropArrival gives back what no request has taken over.
func (s *session) dropArrival() {
	if s.arrival.memory != nil {
		s.arrival.memory.Release()
		s.arrival = arrival{}
	}
}
