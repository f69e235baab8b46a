//go:build !linux

package poller

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// Poller only tells its owner when something has been read.
type Poller struct{ readable chan struct{} }

// Conn is read by its own goroutine.
type Conn struct {
	net.Conn
	// ReadsPerPoll and Parts mean nothing here.
	ReadsPerPoll int
	Parts        warm.List
	readable     chan<- struct{} // nil until served
}

// New makes a poller.
func New() (*Poller, error) { return &Poller{make(chan struct{}, 1)}, nil }

// Close does nothing.
func (*Poller) Close() {}

// Poll does nothing.
func (*Poller) Poll() {}

// Readable returns a channel that is signalled once what was read has been handled.
func (p *Poller) Readable() <-chan struct{} { return p.readable }

// Await returns once Readable is signalled, or Interrupt has been called, or after a timeout.
func (p *Poller) Await(timeout time.Duration) {
	select {
	case <-p.readable:
	case <-time.After(timeout):
	}
}

// Interrupt ends the present Await, or else the next.
func (p *Poller) Interrupt() {
	select {
	case p.readable <- struct{}{}:
	default:
	}
}

// Wrap prepares a connection for Serve.
func Wrap(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// Serve returns a function that calls read, whose reads block, until it fails.
func (p *Poller) Serve(c *Conn, read func() error) (wait func(context.Context) error, err error) {
	c.readable = p.readable
	return func(ctx context.Context) error {
		defer c.Close()
		defer context.AfterFunc(ctx, func() { _ = c.Close() })()
		for {
			err := read()
			pause, ok := errors.AsType[Pause](err)
			if !ok {
				return err
			}
			time.Sleep(time.Duration(pause))
		}
	}, nil
}

// Borrow always fails here.
func (*Poller) Borrow(*Conn, func() error) (stop func(), err error) {
	return nil, errors.ErrUnsupported
}

// Restore always fails here.
func (*Conn) Restore() (net.Conn, error) { return nil, errors.ErrUnsupported }

// Read first wakes the loop, since the last read's frames may have left answers to flush.
func (c *Conn) Read(into []byte) (int, error) {
	select {
	case c.readable <- struct{}{}:
	default:
	}
	return c.Conn.Read(into)
}

// TryWrite writes without waiting, and returns how much the kernel took.
func (c *Conn) TryWrite(data []byte) (int, error) {
	return tryWrite(c.Conn, data, func(fd uintptr, data []byte) (int, error) {
		n, err := syscall.Write(int(fd), data)
		if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
			err = nil
		}
		return max(n, 0), err
	})
}

// HasUnread knows nothing here.
func (*Conn) HasUnread() bool { return false }

// Unacknowledged knows nothing here.
func (*Conn) Unacknowledged() int { return 0 }

// LimitUnsent does nothing.
func (*Conn) LimitUnsent() {}

// BreakAfter does nothing.
func (*Conn) BreakAfter(time.Duration) {}

// AwaitRoom returns when TryWrite is worth another try.
func (*Conn) AwaitRoom() { time.Sleep(time.Millisecond) }

// Segments knows nothing here.
func (c *Conn) Segments() Segments { return Segments{} }

// Distant knows nothing here.
func (*Conn) Distant() bool { return false }

// HangUps cannot be had here.
type HangUps struct{}

// NewHangUps always fails here.
func NewHangUps() (*HangUps, error) { return nil, errors.ErrUnsupported }

// Close does nothing.
func (*HangUps) Close() {}

// Watch always fails here.
func (*HangUps) Watch(syscall.Conn, func()) (stop func(), err error) {
	return nil, errors.ErrUnsupported
}
