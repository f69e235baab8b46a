package bubble

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// conn is a socket whose users wait on channels. If they waited in the kernel, time in their bubble would stand still.
// Framed connections write to the socket itself, so net.Pipe will not do. It ignores deadlines.
type conn struct {
	address        net.Addr
	peer           *conn
	readable, room bell

	mu sync.Mutex
	fd int
}

type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func pair(address net.Addr) (near, far *conn, _ error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	end := func(fd int) *conn {
		return &conn{address: address, fd: fd, readable: make(bell, 1), room: make(bell, 1)}
	}
	near, far = end(fds[0]), end(fds[1])
	near.peer, far.peer = far, near
	return near, far, errors.Join(syscall.SetNonblock(near.fd, true), syscall.SetNonblock(far.fd, true))
}

// use makes a system call, unless the socket is closed.
func (c *conn) use(call func(fd int) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	return call(c.fd)
}

func (c *conn) Read(into []byte) (n int, err error) {
	for ; ; <-c.readable {
		err := c.use(func(fd int) (err error) { n, err = syscall.Read(fd, into); return err })
		switch {
		case errors.Is(err, syscall.EAGAIN):
		case err != nil:
			return 0, err
		case n == 0 && len(into) > 0:
			return 0, io.EOF
		default:
			c.peer.room.ring()
			return n, nil
		}
	}
}

func (c *conn) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		var n int
		err := c.use(func(fd int) (err error) { n, err = syscall.Write(fd, data[written:]); return err })
		switch {
		case errors.Is(err, syscall.EAGAIN):
			<-c.room
		case err != nil:
			return written, err
		default:
			written += n
			c.peer.readable.ring()
		}
	}
	return written, nil
}

func (c *conn) Close() error {
	err := c.use(func(fd int) error { c.fd = -1; return syscall.Close(fd) })
	for _, b := range []bell{c.readable, c.room, c.peer.readable, c.peer.room} {
		b.ring()
	}
	return err
}

func (c *conn) LocalAddr() net.Addr            { return c.address }
func (c *conn) RemoteAddr() net.Addr           { return c.address }
func (*conn) SetDeadline(time.Time) error      { return nil }
func (*conn) SetReadDeadline(time.Time) error  { return nil }
func (*conn) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) SyscallConn() (syscall.RawConn, error) { return raw{c}, nil }

type raw struct{ conn *conn }

// Control wakes the peer, since f may have written.
func (r raw) Control(f func(fd uintptr)) error {
	defer r.conn.peer.readable.ring()
	return r.conn.use(func(fd int) error { f(uintptr(fd)); return nil })
}

func (raw) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (raw) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
