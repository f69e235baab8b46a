//go:build !linux

package poller

import (
	"context"
	"net"
	"syscall"
)

// Poller has nothing to do here.
type Poller struct{}

// Conn is read by its own goroutine.
type Conn struct{ net.Conn }

// New makes a poller.
func New() (*Poller, error) { return &Poller{}, nil }

// Close does nothing.
func (*Poller) Close() {}

// Poll does nothing.
func (*Poller) Poll() {}

// Readable is never signalled.
func (*Poller) Readable() <-chan struct{} { return nil }

// Wrap prepares a connection for Serve.
func Wrap(conn net.Conn) *Conn { return &Conn{conn} }

// Serve calls read, whose reads block, until it fails.
func (*Poller) Serve(_ context.Context, _ *Conn, read func() error) error { return read() }

// WriteSome writes without waiting, and returns how much the kernel took.
func WriteSome(fd uintptr, data []byte) int {
	n, _ := syscall.Write(int(fd), data)
	return max(n, 0)
}
