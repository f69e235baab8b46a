package poller

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Borrow is Serve for a connection that the runtime is to get back. Poll calls read until that returns an error which
// is not ErrDrained, a Pause or a Move, or until stop has returned. The connection can be written until Restore.
func (p *Poller) Borrow(c *Conn, read func() error) (stop func(), err error) {
	c.borrowed = true
	return c.stop, p.add(c, read)
}

// handOver is called by Poll. A socket that neither poller can watch is shut down, which looks like a hang-up.
func (p *Poller) handOver(c *Conn, to *Poller) {
	if p.remove(c); to.receive(c, unix.EPOLLIN) != nil && p.receive(c, unix.EPOLLIN) != nil {
		_ = unix.Shutdown(c.fd, unix.SHUT_RDWR)
	}
}

// Restore follows the stop of a borrowed connection. It closes that, and returns an ordinary one with the same socket.
func (c *Conn) Restore() (net.Conn, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.closed = true
	file := os.NewFile(uintptr(c.fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}
