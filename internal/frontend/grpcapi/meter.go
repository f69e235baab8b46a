package grpcapi

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// An interceptor sees too little to count what gRPC holds for a caller. gRPC keeps a stream's headers and data before
// any handler runs, answers some calls by itself, and queues every answer until the caller reads. So a meter stands
// between the connection and gRPC, and follows each stream from its first frame in to its last frame out (frames.go).
//
// What a stream holds beyond its call's reservation is its intake. That is charged before gRPC gets the frame: to a
// stranger's allowance, or to the connection's account in a pool of its own. Without room, the connection is not read.
// Intake drains without more input, since it is calls about to be let in or refused, and answers about to be written.

const (
	// MaxHeaderBytes bounds a call's headers, as HTTP/2 counts them.
	MaxHeaderBytes = 16 << 10
	// streamBytes is a stream with its goroutine and the longest error.
	streamBytes = 12 << 10
	// gRPC holds headers up to so many times over, since its errors quote and escape them.
	headerCopies = 5
	// It keeps each frame of data in a buffer up to so many times as large, and a small one with this overhead.
	dataCopies, scrapBytes = 4, 64

	// A stranger's further calls wait a little for one of the first to admit it, or a burst would use up its allowance.
	promptCalls, admissionWait = 4, 250 * time.Millisecond
	// A connection is closed once it has waited so long for room, or for its caller to read.
	roomTimeout, writeTimeout = 10 * time.Second, time.Minute
	// resetLinger is time for gRPC's writer to drop what it has queued for a stream that its caller has reset.
	resetLinger = 25 * time.Millisecond
	// peekTimeout is how long a refused write has to show whether it is a retry.
	peekTimeout = 2 * time.Second
)

type meter struct {
	net.Conn
	ingress *ingress.Conn
	pool    *quota.Pool
	// changed wakes a reader that waits for room.
	changed chan struct{}
	writing atomic.Bool
	// maxTrailers is the limit that the caller has announced for lists of headers, or 0.
	maxTrailers atomic.Uint32

	// These are the reader's. It has let through a frame of which `left` bytes are unread.
	in      *bufio.Reader
	left    int
	decoder *hpack.Decoder
	newest  *stream
	// decoded is the size of the newest stream's headers, and continued says that there are more.
	decoded   int
	continued bool

	// These are the writer's: the start of a frame's header, and what is unwritten of the frame before.
	partial   []byte
	unwritten int

	mu      sync.Mutex
	streams map[uint32]*stream
	peeks   map[*stream]struct{}
	control *stream
	// intake is the sum of the streams'. widest is the most that headers have cost, since gRPC's buffers do not shrink.
	intake, widest int
	// memory is nil for a stranger, and holds `charged`.
	memory  *quota.Reservation
	charged int
	waiting bool
}

// stream is under its meter's lock.
type stream struct {
	meter *meter
	id    uint32
	// cancel ends a read of the stream.
	cancel context.CancelFunc

	headers int
	// received is its data, of which the call has room for `expected`. Scraps are its small frames.
	received, expected, scraps int
	entered, reset, closed     bool
}

// Meter wraps a connection of package ingress, after any TLS handshake. Its server must have Tap.
func Meter(conn net.Conn, intake *quota.Pool) net.Conn {
	m := &meter{
		Conn: conn, ingress: ingress.Of(conn.RemoteAddr()), pool: intake, changed: make(chan struct{}, 1),
		in: bufio.NewReaderSize(conn, frameHeaderBytes+maxFrameBytes), left: prefaceBytes,
		streams: map[uint32]*stream{}, peeks: map[*stream]struct{}{},
	}
	m.newest, m.control = &stream{meter: m, closed: true}, &stream{meter: m, closed: true, entered: true}
	m.decoder = hpack.NewDecoder(headerTableBytes, func(f hpack.HeaderField) { m.decoded += int(f.Size()) })
	m.decoder.SetMaxStringLength(MaxHeaderBytes)
	return m
}

type meteredAddress struct {
	net.Addr
	meter *meter
}

// LocalAddr is how Tap finds the meter.
func (m *meter) LocalAddr() net.Addr { return meteredAddress{m.Conn.LocalAddr(), m} }

type streamKey struct{}

// Tap joins a call to its stream. gRPC calls it between two reads, and no read goes beyond a frame, so that is the newest.
func Tap(ctx context.Context, _ *tap.Info) (context.Context, error) {
	p, _ := grpcpeer.FromContext(ctx)
	s := p.LocalAddr.(meteredAddress).meter.newest
	ctx, s.cancel = context.WithCancel(ctx)
	return context.WithValue(ctx, streamKey{}, s), nil
}

func streamOf(ctx context.Context) *stream { return ctx.Value(streamKey{}).(*stream) }

func (s *stream) intake() int {
	if s.closed {
		return 0
	}
	data := dataCopies*max(s.received-s.expected, 0) + scrapBytes*s.scraps
	if s.entered {
		return data
	}
	return streamBytes + headerCopies*s.headers + data
}

// change is called with the lock held.
func (s *stream) change(do func()) {
	before := s.intake()
	do()
	s.meter.intake += s.intake() - before
}

// update makes a change that cannot wait for room.
func (s *stream) update(do func()) {
	m := s.meter
	m.mu.Lock()
	s.change(do)
	if s.closed {
		delete(m.streams, s.id)
	}
	// What a stranger has brought along is all that an account can gain without a check.
	brought := m.openAccount()
	fits := true
	if due := m.due(); m.memory != nil && due != 0 && (due < 0 || !m.waiting) {
		fits = m.memory.Overdraw(due)
		m.charged += due
	}
	if m.waiting {
		select {
		case m.changed <- struct{}{}:
		default:
		}
	}
	m.mu.Unlock()
	if brought && !fits {
		_ = m.ingress.Close()
	}
}

// openAccount reports whether the connection has been admitted since it was last called.
func (m *meter) openAccount() bool {
	if m.memory != nil || m.ingress.Stranger() {
		return false
	}
	m.memory = new(m.pool.For(m.ingress.Account()))
	context.AfterFunc(m.ingress.Life, m.memory.Release)
	return true
}

// due returns what the account has yet to be charged.
func (m *meter) due() int {
	return max(m.intake-limits.FreeIntake, 0) + max(m.widest-limits.FreeIntake, 0) - m.charged
}

// receive makes the change that a frame will cause, and returns once that is charged.
func (s *stream) receive(do func()) error {
	m := s.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.intake
	s.change(do)
	m.widest = max(m.widest, headerCopies*s.headers)
	if m.intake <= before {
		return nil
	}
	paid := m.await(roomTimeout, func() bool {
		m.openAccount()
		due := m.due()
		if m.memory == nil || due <= 0 {
			return true
		} else if !m.memory.Grow(due) {
			return false
		}
		m.charged += due
		return true
	})
	if !paid {
		return errNoRoom
	}
	return nil
}

// await is called by the reader with the lock held, and reports whether something came to hold in time.
func (m *meter) await(timeout time.Duration, holds func() bool) bool {
	if holds() {
		return true
	}
	m.waiting = true
	defer func() { m.waiting = false }()
	for s := range m.peeks {
		s.cancel() // What they wait for cannot arrive now.
	}
	for deadline := time.Now().Add(timeout); m.ingress.Life.Err() == nil && time.Now().Before(deadline); {
		m.mu.Unlock()
		select {
		case <-m.changed:
		case <-time.After(roomPoll): // Another of the account's connections may have made room.
		}
		m.mu.Lock()
		if holds() {
			return true
		}
	}
	return false
}

// enter hands a stream over to its call's reservation, if that has room for headers beyond the usual.
// The call's flat charge covers a first frame of data, which says how much more is to come.
func (s *stream) enter(memory *quota.Reservation) bool {
	if cost := headerCopies * s.headers; cost > limits.FreeIntake && !memory.Grow(cost) {
		return false
	}
	s.update(func() { s.entered, s.expected = true, s.expected+maxFrameBytes })
	return true
}

// expect says that the call has room for a message, if it has a reservation.
func (s *stream) expect(size int) {
	s.update(func() {
		if s.entered {
			s.expected += size
		}
	})
}

// taken says that a message has been read, and its frames freed.
func (s *stream) taken() { s.update(func() { s.scraps = 0 }) }

// leave says that the call has no reservation, or no longer.
func (s *stream) leave() { s.update(func() { s.entered = false }) }

func (s *stream) close() { s.update(func() { s.closed = true }) }

// linger closes a stream that its caller has reset. A writer that is stuck may still have its answer.
func (s *stream) linger() {
	time.AfterFunc(resetLinger, func() {
		if s.meter.writing.Load() {
			s.linger()
		} else {
			s.close()
		}
	})
}

// peek runs a read that no call has room for, and cuts it short if the caller is slow or the meter has to wait.
func (s *stream) peek(read func()) {
	m := s.meter
	defer time.AfterFunc(peekTimeout, s.cancel).Stop()
	m.mu.Lock()
	m.peeks[s] = struct{}{}
	if m.waiting {
		s.cancel()
	}
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.peeks, s)
	}()
	read()
}
