package frontend

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// Every call is charged to an account, for its connection (package ingress) and for its memory. Memory is
// reserved before it is used: for a request when its size is announced, and for a reply before that is
// serialized. It is given back when the reply is with the kernel.

const (
	minConnections, maxConnections = 2048, 32768
	minStrangers, maxStrangers     = 512, 4096

	// callBytes is what an HTTP or gRPC call takes besides its messages: a goroutine, headers and buffers.
	callBytes = 32 << 10
	// copies is how many times over such a call holds its messages: as they came, as they are passed on, and as they go.
	copies = 3
	// requestBytes is what a session's request takes besides its message.
	requestBytes = 2 << 10
	// fieldBytes is what a field can take once it is decoded.
	fieldBytes = 128
	// maxFields bounds the work of decoding a message. A query with a token for each of the most shards is within it.
	maxFields = 8192

	// sweepInterval is how soon a revoked or expired key loses its connections.
	sweepInterval = 250 * time.Millisecond
)

// connectionLimits leaves a quarter of the files for the storage, which stops the node if it cannot open one.
func connectionLimits(cfg Config) ingress.Limits {
	fit := memory.Connections(cfg.MemoryBytes) / ingress.ConnBytes
	limits := ingress.Limits{
		Admitted: min(max(fit, minConnections), maxConnections), Strangers: min(max(fit/4, minStrangers), maxStrangers), Handshakes: cfg.TLS != nil,
	}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		most := int(min(files.Cur, 4*maxConnections))
		limits.Admitted, limits.Strangers = min(limits.Admitted, most/2), min(limits.Strangers, most/8)
	}
	return limits
}

// admit lets an authenticated caller keep its connection, and returns its account.
func (s *Server) admit(ctx context.Context, b *Backend, conn *ingress.Conn) (quota.Account, *api.Error) {
	caller, account := callerOf(ctx), conn.Address
	if key := b.Host.View().APIKeyHashed(caller.KeyHash); key != nil {
		account = quota.OfKey(key.Id)
	}
	valid := func() bool {
		_, refusal := caller.Rights(b.Host.View())
		return refusal == nil
	}
	if conn.Stranger() && !conn.Admit(account, valid) {
		return 0, overloaded("this caller has its share of the node's connections")
	}
	return account, nil
}

// isStranger is for calls that need no credentials. Without TLS there are none to wait for, so it admits the caller if it can.
func (s *Server) isStranger(conn *ingress.Conn) bool {
	return conn.Stranger() && (s.TLS != nil || !conn.Admit(conn.Address, func() bool { return true }))
}

// Held returns what all clients together hold of the node.
func (s *Server) Held() (connections, bytes int) { return s.connections.Admitted(), s.Memory.Used() }

// sweep runs until the context ends.
func (s *Server) sweep(ctx context.Context) {
	every(ctx, sweepInterval, func() {
		s.connections.CloseInvalid()
		s.throttle.tick(time.Now())
	})
}

type reservationKey struct{}

// begin charges an HTTP or gRPC call to an account. Whoever begins a call releases reservationOf it.
func (s *Server) begin(ctx context.Context, account quota.Account) (context.Context, error) {
	memory := new(s.Memory.For(account))
	if !memory.Grow(callBytes) {
		return nil, noMemory()
	}
	return context.WithValue(quota.NewContext(ctx, account), reservationKey{}, memory), nil
}

// reservationOf returns a call's memory. Other nodes' calls are not charged, and nor are strangers', which ingress bounds.
func reservationOf(ctx context.Context) *quota.Reservation {
	if memory, ok := ctx.Value(reservationKey{}).(*quota.Reservation); ok {
		return memory
	}
	return &quota.Reservation{}
}

// reserveReply returns the reply to a call that changed nothing, if the caller has room for it.
func reserveReply[Reply message](ctx context.Context, reply Reply) (none Reply, _ error) {
	if !reservationOf(ctx).Grow(copies * reply.SizeVT()) {
		return none, noMemory()
	}
	return reply, nil
}

func noMemory() *api.Error {
	return overloaded("this caller's requests and unread replies have taken its share of the node's memory")
}

// lend releases a reservation when gRPC is done with a buffer, which is not before the client reads.
// If a stream or its connection breaks, gRPC may drop the buffer without a word.
func lend(conn *ingress.Conn, buffer *[]byte, memory *quota.Reservation) grpcutil.Lent {
	stop := context.AfterFunc(conn.Life, memory.Release)
	release := func(stop func() bool) {
		stop()
		memory.Release()
	}
	dropped := runtime.AddCleanup(buffer, release, stop)
	return grpcutil.Lent{Buffer: buffer, Returned: func() {
		dropped.Stop()
		release(stop)
	}}
}
