package bench

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// Calls by HTTP run on the generator's loops as those of the Go client do, so that the two are timed alike.
// The code that makes a call is the same as for a goroutine. Only its socket differs, which suspends the task.

// Deadlines are looked at only this often.
const deadlineGap = 50 * time.Millisecond

// loopSockets are the connections by HTTP of one loop, and belong to its goroutine.
type loopSockets struct {
	poller    *poller.Poller
	open      map[*loopSocket]struct{}
	checkedAt time.Time
	// resuming is the last list of ready tasks, kept for its memory.
	resuming []*traffic.Task

	mu    sync.Mutex
	ready []*traffic.Task
}

// resumeSoon may be called by any goroutine.
func (l *loopSockets) resumeSoon(task *traffic.Task) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ready = append(l.ready, task)
}

// resume follows each poll, and runs the tasks that need wait no longer.
func (l *loopSockets) resume() {
	if now := time.Now(); now.Sub(l.checkedAt) > deadlineGap {
		l.checkedAt = now
		for s := range l.open {
			if s.waiting && now.After(s.deadline) {
				s.expired = true
				s.wake()
			}
		}
	}
	for {
		l.mu.Lock()
		l.resuming, l.ready = l.ready, l.resuming[:0]
		l.mu.Unlock()
		if len(l.resuming) == 0 {
			return
		}
		for _, task := range l.resuming {
			task.Resume()
		}
	}
}

// dial suspends the task while a goroutine dials.
func (l *loopSockets) dial(task *traffic.Task, dial func() (net.Conn, error)) (s *loopSocket, err error) {
	var conn net.Conn
	go func() {
		conn, err = dial()
		l.resumeSoon(task)
		l.poller.Interrupt()
	}()
	if task.Suspend(); err != nil {
		return nil, err
	}
	s = &loopSocket{Conn: poller.Wrap(conn), loop: l}
	if s.served, err = l.poller.Serve(s.Conn, s.readable); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	l.open[s] = struct{}{}
	return s, nil
}

// loopSocket is a net.Conn that suspends its task where another would block.
type loopSocket struct {
	*poller.Conn
	loop   *loopSockets
	served func(context.Context) error

	// task is the one that uses the connection.
	task             *traffic.Task
	deadline         time.Time
	waiting, expired bool
	// stray says that something came unasked. As a rule the node has then closed the connection.
	stray bool
}

func (s *loopSocket) readable() error {
	if s.stray = !s.waiting; s.stray {
		return net.ErrClosed
	}
	s.wake()
	return poller.ErrDrained
}

func (s *loopSocket) wake() {
	s.waiting = false
	s.loop.resumeSoon(s.task)
}

func (s *loopSocket) Read(into []byte) (int, error) {
	for !s.expired {
		if n, err := s.Conn.Read(into); !errors.Is(err, poller.ErrDrained) {
			return n, err
		}
		s.waiting = true
		s.task.Suspend()
	}
	return 0, os.ErrDeadlineExceeded
}

// Write holds the loop up if the socket is full, which only a very large record makes it.
func (s *loopSocket) Write(data []byte) (written int, _ error) {
	for {
		n, err := s.TryWrite(data[written:])
		if written += n; err != nil || written == len(data) {
			return written, err
		}
		if s.AwaitRoom(); time.Now().After(s.deadline) {
			return written, os.ErrDeadlineExceeded
		}
	}
}

func (s *loopSocket) SetDeadline(at time.Time) error {
	s.deadline = at
	return nil
}

func (s *loopSocket) Close() error {
	delete(s.loop.open, s)
	ended, end := context.WithCancel(context.Background())
	end()
	_ = s.served(ended) // This has the poller close the socket.
	return nil
}
