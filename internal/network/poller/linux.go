//go:build linux

package poller

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// One socket is read at most so often in one poll, so that it cannot hold up the rest.
const readsPerPoll = 64

// Poller watches sockets.
//
// They are in one epoll set, which the runtime knows nothing of. That set is in
// a second one, which the runtime does watch, but is armed there only by Readable.
type Poller struct {
	sockets  int
	bell     int // an eventfd among the sockets, which ends an Await. Each write is an edge, so it is never read.
	outerFD  int
	outer    *os.File
	readable chan struct{}
	watcher  sync.WaitGroup

	// arriving holds the connections, by descriptor, that are not yet in conns. Whoever adds one thus needs no lock
	// of the poller's, and cannot keep it from polling by losing its CPU.
	arriving sync.Map

	mu     sync.Mutex // held while polling, so no socket is closed under a read
	conns  map[int32]*Conn
	events [128]unix.EpollEvent
	// found is the part of events that the last Await has left for the next poll, unless changes has risen
	// beyond foundAt. That counts the polls and the sockets that leave the set, after which an event may be out of date.
	found   []unix.EpollEvent
	foundAt uint64
	changes atomic.Uint64
}

// Conn is an ordinary connection until it is served.
type Conn struct {
	net.Conn
	// ReadsPerPoll may be lowered before Serve.
	ReadsPerPoll int
	// Parts may list, before Serve, the memory that the reader needs. It is fetched before each read.
	Parts warm.List
	// quiet is nil unless the connection is a bare socket.
	quiet *quiet
	// fd is -1 until served. It is closed under this lock and the poller's, so either keeps it open.
	fd      int
	writing sync.Mutex
	closed  bool
	// borrowed says that the socket stays open when the poller lets go of it.
	borrowed bool

	// poller is the one that serves it. It changes under this lock, together with the places that list the connection.
	moving sync.Mutex
	poller *Poller

	reads int // left in this poll
	read  func() error
	ended chan error
	// resuming is set from the end of a pause until the next read.
	resuming bool
}

// New makes a poller.
func New() (_ *Poller, err error) {
	p := &Poller{conns: map[int32]*Conn{}, readable: make(chan struct{}, 1)}
	if p.sockets, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.outerFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(p.sockets))
	}
	p.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err = errors.Join(err, unix.SetNonblock(p.outerFD, true), unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_ADD, p.sockets, &unix.EpollEvent{}))
	err = errors.Join(err, unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, p.bell, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.bell)}))
	p.outer = os.NewFile(uintptr(p.outerFD), "epoll")
	if err != nil {
		p.Close()
		return nil, err
	}
	p.watcher.Go(p.watch)
	return p, nil
}

// Close must follow the last call of any other method.
func (p *Poller) Close() {
	_ = p.outer.Close()
	p.watcher.Wait()
	_ = unix.Close(p.sockets)
	_ = unix.Close(p.bell)
}

func (p *Poller) watch() {
	raw, _ := p.outer.SyscallConn() // It fails only for a nil file.
	var event [1]unix.EpollEvent
	_ = raw.Read(func(fd uintptr) bool {
		if ready(fd, event[:]) > 0 {
			select {
			case p.readable <- struct{}{}:
			default:
			}
		}
		return false // Go on until the file is closed.
	})
}

// Readable returns a channel that is signalled once Poll has something to do.
func (p *Poller) Readable() <-chan struct{} {
	_ = unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	return p.readable
}

// Await returns once Poll has something to do, or Interrupt has been called, or after a timeout, or sooner.
//
// The kernel wakes the caller's own thread, where Readable takes two threads and the scheduler. In return that thread
// keeps its processor meanwhile, so the timeout should be short. A signal, as for the garbage collector, ends the wait.
// The next Poll reads only the sockets that it has found, and so should follow at once.
func (p *Poller) Await(timeout time.Duration) {
	var events [16]unix.EpollEvent
	before, limit := p.changes.Load(), unix.NsecToTimespec(int64(timeout))
	n, errno := uintptr(0), unix.ENOSYS
	if hasPwait2() {
		n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.sockets), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), uintptr(unsafe.Pointer(&limit)), 0, 0)
	}
	switch {
	case errno != 0 && errno != unix.EINTR: // This way costs a third more.
		set := unix.PollFd{Fd: int32(p.sockets), Events: unix.POLLIN}
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&set)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	case errno == 0 && int(n) < len(events) && p.mu.TryLock():
		p.found, p.foundAt = append(p.events[:0], events[:n]...), before
		p.mu.Unlock()
	}
}

// hasPwait2 asks for the kernel's version, and does not try the call: a filter of system calls that is as old may kill the process for it.
var hasPwait2 = sync.OnceValue(func() bool {
	var name unix.Utsname
	return unix.Uname(&name) == nil && releaseHasPwait2(unix.ByteSliceToString(name.Release[:]))
})

func releaseHasPwait2(release string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // What is not understood counts as old.
	return major > 5 || major == 5 && minor >= 11
}

// takeEvents needs the lock.
func (p *Poller) takeEvents() []unix.EpollEvent {
	events := p.found
	if p.found = nil; p.changes.Add(1) != p.foundAt+1 || events == nil {
		events = p.events[:ready(uintptr(p.sockets), p.events[:])]
	}
	return slices.DeleteFunc(events, func(e unix.EpollEvent) bool { return e.Fd == int32(p.bell) })
}

// Interrupt ends the present Await, or else the next unless a Poll comes first.
func (p *Poller) Interrupt() {
	var one [8]byte
	binary.NativeEndian.PutUint64(one[:], 1)
	_, _ = quietCall(unix.SYS_WRITE, uintptr(p.bell), one[:])
}

// Poll reads the sockets that have something. It never waits, not even for another
// Poll, whose thread may have lost its CPU. What is left unread keeps Readable signalled.
func (p *Poller) Poll() {
	if !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	events := p.takeEvents()
	for _, event := range events {
		warm.Object(p.conns[event.Fd])
	}
	for _, event := range events {
		c := p.connOf(event.Fd)
		c.Parts.Fetch()
		c.reads = c.ReadsPerPoll
		if c.resuming {
			c.resuming = false
			_ = p.watchFor(c, unix.EPOLL_CTL_MOD, unix.EPOLLIN)
		}
		err := c.read()
		if move, ok := errors.AsType[Move](err); ok {
			p.handOver(c, move.To)
		} else if pause, ok := errors.AsType[Pause](err); ok {
			p.unwatch(c)
			time.AfterFunc(time.Duration(pause), func() { p.resume(c) })
		} else if !errors.Is(err, ErrDrained) {
			p.remove(c)
			c.ended <- err
		}
	}
}

// resume also watches for room to write, which is a way to have the next poll read a socket that has nothing new.
func (p *Poller) resume(c *Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.serves(c) {
		return
	}
	c.resuming = true
	if err := p.watchFor(c, unix.EPOLL_CTL_ADD, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
		p.remove(c)
		c.ended <- err
	}
}

// watchFor can fail only when it adds a socket.
func (p *Poller) watchFor(c *Conn, op int, events uint32) error {
	return unix.EpollCtl(p.sockets, op, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)})
}

func (p *Poller) unwatch(c *Conn) {
	_ = p.watchFor(c, unix.EPOLL_CTL_DEL, 0)
	p.changes.Add(1)
}

// Wrap prepares a connection for Serve.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, ReadsPerPoll: readsPerPoll, fd: -1}
	if bare, ok := conn.(*net.TCPConn); ok {
		c.quiet = newQuiet(bare)
	}
	return c
}

// Serve has Poll call read whenever c has something. Read must go on until it gets
// an error, and return that. The caller must then call wait, which returns the
// first that is neither ErrDrained nor a Pause, and leaves c closed. No write may be under way during Serve.
func (p *Poller) Serve(c *Conn, read func() error) (wait func(context.Context) error, err error) {
	return func(ctx context.Context) error {
		select {
		case err := <-c.ended:
			return err
		case <-ctx.Done():
			c.stop()
			return ctx.Err()
		}
	}, p.add(c, read)
}

// add takes a copy of the socket, and closes the one that the runtime watches.
func (p *Poller) add(c *Conn, read func() error) error {
	raw, err := c.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	_ = c.Close()
	c.read, c.ended = read, make(chan error, 1)
	c.resuming = true // The handshake may have left the first message in a buffer.
	if err := p.receive(c, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
		c.closed = true
		return errors.Join(err, unix.Close(c.fd))
	}
	return nil
}

// receive has the poller serve a connection that no other does.
func (p *Poller) receive(c *Conn, events uint32) error {
	c.moving.Lock()
	defer c.moving.Unlock()
	c.poller = p
	p.arriving.Store(int32(c.fd), c)
	err := p.watchFor(c, unix.EPOLL_CTL_ADD, events)
	if err != nil {
		p.arriving.Delete(int32(c.fd))
	}
	return err
}

// connOf needs the lock, and returns nil for a descriptor that is not served here.
func (p *Poller) connOf(fd int32) *Conn {
	if c := p.conns[fd]; c != nil {
		return c
	}
	if c, arrived := p.arriving.LoadAndDelete(fd); arrived {
		p.conns[fd] = c.(*Conn)
	}
	return p.conns[fd]
}

func (p *Poller) serves(c *Conn) bool { return p.connOf(int32(c.fd)) == c }

func (c *Conn) servedBy() *Poller {
	c.moving.Lock()
	defer c.moving.Unlock()
	return c.poller
}

// stop returns once no poller reads the connection. That may be moving from one to another meanwhile.
func (c *Conn) stop() {
	for stopped := false; !stopped; {
		p := c.servedBy()
		p.mu.Lock()
		if stopped = p == c.servedBy(); stopped && p.serves(c) {
			p.remove(c)
		}
		p.mu.Unlock()
	}
}

func (p *Poller) remove(c *Conn) {
	delete(p.conns, int32(c.fd))
	p.unwatch(c)
	if c.borrowed {
		return
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.closed = true
	_ = unix.Close(c.fd)
}

func (c *Conn) Read(into []byte) (int, error) {
	switch {
	case c.fd < 0 && c.quiet != nil:
		return c.quiet.read(into)
	case c.fd < 0:
		return c.Conn.Read(into)
	case c.reads == 0:
		return 0, ErrDrained
	}
	n, errno := quietCall(unix.SYS_RECVFROM, uintptr(c.fd), into)
	if c.reads--; n < len(into) {
		c.reads = 0 // That was all. If more has come since, the next poll sees it.
	}
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrDrained
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0 && len(into) > 0:
		return 0, io.EOF
	}
	return n, nil
}

// TryWrite writes without waiting, and returns how much the kernel took.
func (c *Conn) TryWrite(data []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	switch {
	case c.fd < 0 && c.quiet != nil:
		return c.quiet.tryWrite(data)
	case c.fd < 0:
		return tryWrite(c.Conn, data, write)
	case c.closed:
		return 0, net.ErrClosed
	}
	return write(uintptr(c.fd), data)
}

func write(fd uintptr, data []byte) (int, error) {
	n, errno := quietCall(unix.SYS_SENDTO, fd, data)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("write", errno)
	}
	return n, nil
}

// AwaitRoom returns when TryWrite is worth another try. If the connection has been
// closed, it may watch another for a moment, which does no harm.
func (c *Conn) AwaitRoom() {
	const timeoutMs = 50
	await := func(fd uintptr) { _, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, timeoutMs) }
	if c.fd >= 0 {
		await(uintptr(c.fd))
	} else if raw, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(await)
	}
}

// A system call that may block wakes the runtime's monitor thread, which on a
// quiet node took a quarter of all CPU. These never block, so the runtime is not told.

// quietCall reads or writes. For a socket, recvfrom and sendto are cheaper, since they skip the layer of files.
func quietCall(call, fd uintptr, data []byte) (int, unix.Errno) {
	start := unsafe.Pointer(unsafe.SliceData(data))
	for {
		n, _, errno := unix.RawSyscall6(call, fd, uintptr(start), uintptr(len(data)), 0, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func ready(set uintptr, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// Segments returns the kernel's counts, or zeros once the connection is closed.
func (c *Conn) Segments() Segments {
	info := c.tcpInfo()
	return Segments{Sent: info.Data_segs_out, Resent: info.Total_retrans}
}

// Distant reports whether even the quickest round trip so far has taken distantAfter or more.
func (c *Conn) Distant() bool {
	return time.Duration(c.tcpInfo().Min_rtt)*time.Microsecond >= distantAfter
}

// tcpInfo returns zeros once the connection is closed.
func (c *Conn) tcpInfo() (info unix.TCPInfo) {
	read := func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if bare, ok := c.Conn.(syscall.Conn); ok && c.fd < 0 {
		if raw, err := bare.SyscallConn(); err == nil {
			_ = raw.Control(read)
		}
	} else if c.fd >= 0 && !c.closed {
		read(uintptr(c.fd))
	}
	return info
}
