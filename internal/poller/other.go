//go:build !linux

package poller

import (
	"context"
	"net"
	"syscall"
)

// Poller only tells its owner when something has been read.
type Poller struct{ readable chan struct{} }

// Conn is read by its own goroutine.
type Conn struct {
	net.Conn
	readable chan<- struct{} // nil until served
}

// New makes a poller.
func New() (*Poller, error) { return &Poller{make(chan struct{}, 1)}, nil }

// Close does nothing.
func (*Poller) Close() {}

// Poll does nothing.
func (*Poller) Poll() {}

// Readable returns a channel that is signalled once what was read has been handled.
func (p *Poller) Readable() <-chan struct{} { return p.readable }

// Wrap prepares a connection for Serve.
func Wrap(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// Serve calls read, whose reads block, until it fails.
func (p *Poller) Serve(_ context.Context, c *Conn, read func() error) error {
	c.readable = p.readable
	return read()
}

// Read first wakes the loop, since the last read's frames may have left answers to flush.
func (c *Conn) Read(into []byte) (int, error) {
	select {
	case c.readable <- struct{}{}:
	default:
	}
	return c.Conn.Read(into)
}

// WriteSome writes without waiting, and returns how much the kernel took.
func WriteSome(fd uintptr, data []byte) int {
	n, _ := syscall.Write(int(fd), data)
	return max(n, 0)
}
