package poller

import (
	"net"
	"os"
)

// Borrow is Serve for a connection that the runtime is to get back. Poll calls read until that returns an error which
// is neither ErrDrained nor a Pause, or until stop has returned. The connection can be written until Restore.
func (p *Poller) Borrow(c *Conn, read func() error) (stop func(), err error) {
	c.borrowed = true
	return func() { p.stop(c) }, p.add(c, read)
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
