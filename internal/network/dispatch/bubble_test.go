package dispatch

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
)

// emptyPools keeps the channel of a pooled call from passing into or out of another test's synctest bubble.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

// inBubble runs a test whose time passes only while all its goroutines wait. No other test may run beside it, since they share the pools.
func inBubble(t *testing.T, test func(*testing.T)) {
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

// bubbleConn is a socket whose reader waits on a channel. If it waited in the kernel, time in its bubble would stand still.
// A link writes to the socket itself, so net.Pipe will not do. The messages must fit the kernel's buffer.
type bubbleConn struct {
	net.Conn
	peer *bubbleConn
	bell chan struct{}

	mu sync.Mutex
	fd int
}

func bubblePair() (near, far *bubbleConn, _ error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	near, far = &bubbleConn{fd: fds[0], bell: make(chan struct{}, 1)}, &bubbleConn{fd: fds[1], bell: make(chan struct{}, 1)}
	near.peer, far.peer = far, near
	return near, far, errors.Join(syscall.SetNonblock(near.fd, true), syscall.SetNonblock(far.fd, true))
}

func (c *bubbleConn) use(f func(fd int)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	f(c.fd)
	return nil
}

func (c *bubbleConn) ring() {
	select {
	case c.bell <- struct{}{}:
	default:
	}
}

func (c *bubbleConn) Read(into []byte) (n int, err error) {
	for ; c.use(func(fd int) { n, err = syscall.Read(fd, into) }) == nil; <-c.bell {
		if n > 0 {
			return n, nil
		} else if !errors.Is(err, syscall.EAGAIN) {
			return 0, io.EOF
		}
	}
	return 0, net.ErrClosed
}

func (c *bubbleConn) Write(data []byte) (n int, err error) {
	defer c.peer.ring()
	closed := c.use(func(fd int) { n, err = syscall.Write(fd, data) })
	return max(n, 0), errors.Join(closed, err)
}

func (c *bubbleConn) Close() error {
	defer c.ring()
	defer c.peer.ring()
	return c.use(func(fd int) { _, c.fd = syscall.Close(fd), -1 })
}

func (c *bubbleConn) SyscallConn() (syscall.RawConn, error) { return bubbleRaw{conn: c}, nil }

type bubbleRaw struct {
	syscall.RawConn
	conn *bubbleConn
}

func (r bubbleRaw) Control(f func(fd uintptr)) error {
	defer r.conn.peer.ring()
	return r.conn.use(func(fd int) { f(uintptr(fd)) })
}
