package ingress

import (
	"errors"
	"net"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// An admitted connection can be lent to a loop for a while, under whatever TLS is on top of it. Neither Read nor Write
// waits meanwhile, and deadlines mean nothing. The socket has another file descriptor each time that it changes hands,
// since that is the only way to keep the Go runtime from waking a thread for each of its packets.

// Lend is as poller.Borrow. Only read may call Read. Unless Lend fails, the caller must call stop
// and then Reclaim, at the latest when Life ends, since Close cannot close a socket that is lent.
func (c *Conn) Lend(to *poller.Poller, read func() error) (stop func(), err error) {
	quiet := c.quiet.Load()
	if _, isSocket := quiet.Conn.(*net.TCPConn); !isSocket || c.Stranger() {
		return nil, errors.ErrUnsupported
	}
	c.lent = true
	if stop, err = to.Borrow(quiet, read); err != nil {
		c.lent = false
	}
	return stop, err
}

// writeLent keeps what the kernel has no room for.
func (c *Conn) writeLent(data []byte) (n int, err error) {
	if c.Life.Err() != nil {
		return 0, net.ErrClosed
	}
	if !c.Behind() {
		if n, err = c.quiet.Load().TryWrite(data); err != nil {
			return n, err
		}
	}
	c.unsent = append(c.unsent, data[n:]...)
	return len(data), nil
}

// Behind reports whether a lent connection has kept something that only Reclaim can send. The writer must bound that.
func (c *Conn) Behind() bool { return len(c.unsent) > 0 }

// Reclaim makes the connection an ordinary one again, with a deadline for writes, and sends what has been kept.
// After an error the connection must be closed.
func (c *Conn) Reclaim(writeDeadline time.Time) error {
	unsent := c.unsent
	c.lent, c.unsent = false, nil
	restored, err := c.quiet.Load().Restore()
	if err != nil {
		return err
	}
	r := c.listener.registry
	r.mu.Lock()
	c.quiet.Store(poller.Wrap(restored))
	closed := c.closed
	r.mu.Unlock()
	if closed { // Close may have met the old socket.
		return errors.Join(net.ErrClosed, restored.Close())
	}
	if err = restored.SetWriteDeadline(writeDeadline); err == nil && len(unsent) > 0 {
		_, err = restored.Write(unsent)
	}
	return err
}

// SetDeadline is as net.Conn's.
func (c *Conn) SetDeadline(t time.Time) error { return c.quiet.Load().SetDeadline(t) }

// SetReadDeadline is as net.Conn's.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.quiet.Load().SetReadDeadline(t) }

// SetWriteDeadline is as net.Conn's.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.quiet.Load().SetWriteDeadline(t) }
