package poller

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// quiet reads and writes a socket that the runtime watches, by quiet calls, and allocates nothing.
// It has one reader and one writer at a time.
type quiet struct {
	raw     syscall.RawConn
	in, out transfer
	// These are made once, since a function that is passed to raw escapes.
	readStep  func(fd uintptr) bool
	writeStep func(fd uintptr)
}

type transfer struct {
	data  []byte
	n     int
	errno unix.Errno
}

func newQuiet(conn *net.TCPConn) *quiet {
	q := &quiet{}
	q.raw, _ = conn.SyscallConn() // It fails only for a nil connection.
	q.readStep = func(fd uintptr) bool {
		q.in.n, q.in.errno = quietCall(unix.SYS_RECVFROM, fd, q.in.data)
		return q.in.errno != unix.EAGAIN
	}
	q.writeStep = func(fd uintptr) { q.out.n, q.out.errno = quietCall(unix.SYS_SENDTO, fd, q.out.data) }
	return q
}

func (q *quiet) read(into []byte) (int, error) {
	q.in.data = into
	err := q.raw.Read(q.readStep)
	q.in.data = nil
	orderForRaceDetector()
	switch {
	case err != nil:
		return 0, err
	case q.in.errno != 0:
		return 0, os.NewSyscallError("read", q.in.errno)
	case q.in.n == 0 && len(into) > 0:
		return 0, io.EOF
	}
	return q.in.n, nil
}

func (q *quiet) tryWrite(data []byte) (int, error) {
	orderForRaceDetector()
	q.out.data = data
	err := q.raw.Control(q.writeStep)
	q.out.data = nil
	switch {
	case err != nil:
		return 0, err
	case q.out.errno != 0 && q.out.errno != unix.EAGAIN:
		return 0, os.NewSyscallError("write", q.out.errno)
	}
	return q.out.n, nil
}

// HasUnread reports whether the kernel has bytes for Read. It knows that only of a bare socket, or one that is served.
func (c *Conn) HasUnread() bool { return c.queued(unix.SIOCINQ) > 0 }

// Unacknowledged returns how many bytes the kernel has taken and not yet delivered, as far as HasUnread would know.
func (c *Conn) Unacknowledged() int { return c.queued(unix.SIOCOUTQ) }

func (c *Conn) queued(queue uint) (bytes int) {
	c.control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), queue) })
	return bytes
}

// LimitUnsent has the kernel take little more than it can send at once. It would otherwise hold megabytes
// for a slow link, where nobody sees them wait. What is in flight does not count, so a distant link loses nothing.
func (c *Conn) LimitUnsent() {
	const unsentBytes = 128 << 10
	c.control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// BreakAfter has the kernel end the connection once data has waited so long for the far end to take any of it.
func (c *Conn) BreakAfter(stall time.Duration) {
	c.control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stall.Milliseconds()))
	})
}

func (c *Conn) control(ask func(fd uintptr)) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.fd >= 0 && !c.closed {
		ask(uintptr(c.fd))
	} else if c.quiet != nil {
		_ = c.quiet.raw.Control(ask)
	}
}
