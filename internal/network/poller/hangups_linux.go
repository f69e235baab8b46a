package poller

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// HangUps tells when the other end of a socket has closed it. The usual way to learn that is to
// have a goroutine read the socket, which the runtime then wakes for all else that comes too.
type HangUps struct {
	set     *os.File
	raw     syscall.RawConn
	watcher sync.WaitGroup

	mu      sync.Mutex
	watched map[int32]func()
	lastID  int32
}

// NewHangUps fails with errors.ErrUnsupported except on Linux.
func NewHangUps() (*HangUps, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	h := &HangUps{set: os.NewFile(uintptr(fd), "epoll"), watched: map[int32]func(){}}
	h.raw, _ = h.set.SyscallConn() // It fails only for a nil file.
	h.watcher.Go(h.watch)
	return h, nil
}

// Close ends all watches.
func (h *HangUps) Close() {
	_ = h.set.Close()
	h.watcher.Wait()
}

// Watch calls hungUp, which must not block, once the other end has closed the socket or it has failed.
// That is so even if it happened earlier, or if there is data left to read. Whoever closes the socket must call stop.
func (h *HangUps) Watch(socket syscall.Conn, hungUp func()) (stop func(), err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.lastID++; h.watched[h.lastID] != nil; {
		h.lastID++
	}
	id := h.lastID
	var closed error
	ended := h.raw.Control(func(set uintptr) {
		closed = raw.Control(func(fd uintptr) {
			err = unix.EpollCtl(int(set), unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: id})
		})
	})
	if err := errors.Join(ended, closed, err); err != nil {
		return nil, err
	}
	h.watched[id] = hungUp
	return func() { // The kernel takes a closed socket out of the set.
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.watched, id)
	}, nil
}

func (h *HangUps) watch() {
	var events [16]unix.EpollEvent
	_ = h.raw.Read(func(set uintptr) bool {
		for n := len(events); n == len(events); {
			n = ready(set, events[:])
			for _, event := range events[:n] {
				h.mu.Lock()
				hungUp := h.watched[event.Fd]
				h.mu.Unlock()
				if hungUp != nil {
					hungUp()
				}
			}
		}
		return false // Go on until the file is closed.
	})
}
