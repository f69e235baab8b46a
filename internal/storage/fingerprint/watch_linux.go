package fingerprint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// Watch has a fingerprint renewed as soon as anyone opens it. A backup's fingerprint therefore stops fitting before the
// node acknowledges another write, and a node that nobody copies pays only for one system call at each sync.
type Watch struct {
	renew    func()
	events   *os.File
	watching sync.WaitGroup

	// mu is held from taking an event until the renewal is durable, so that Settle does not return in between.
	mu     sync.Mutex
	fd     int // that of events, or -1 once the watch is closed
	buffer [4096]byte
}

// Watch calls renew whenever the fingerprint has been opened, until Close. The kernel tells only of programs on this
// machine, and not of those that read a snapshot of the volume.
func (f *File) Watch(renew func()) (*Watch, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	w := &Watch{renew: renew, fd: fd, events: os.NewFile(uintptr(fd), "inotify")}
	// Each renewal makes a new file, so it is the directory that is watched.
	if _, err := unix.InotifyAddWatch(fd, filepath.Dir(f.path), unix.IN_OPEN); err != nil {
		return nil, errors.Join(os.NewSyscallError("inotify_add_watch", err), w.events.Close())
	}
	conn, err := w.events.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, w.events.Close())
	}
	// A backup may have read the log before its last sync, and the fingerprint after it. So the renewal does not wait
	// for the next sync.
	w.watching.Go(func() {
		_ = conn.Read(func(uintptr) (done bool) { // This ends only when the file is closed.
			w.Settle()
			return false
		})
	})
	return w, nil
}

// Settle returns once every fingerprint that had been opened before the call has been renewed.
// The node calls it between syncing a write and acknowledging it.
func (w *Watch) Settle() {
	w.mu.Lock()
	defer w.mu.Unlock()
	opened := false
	for {
		n, err := unix.Read(w.fd, w.buffer[:])
		if err != nil { // No event is left, or the watch is closed.
			break
		}
		opened = opened || mayNameFingerprint(w.buffer[:n])
	}
	if opened {
		w.renew()
	}
}

// mayNameFingerprint reports whether one of some inotify events is of the fingerprint, or says that events were dropped.
func mayNameFingerprint(events []byte) bool {
	for len(events) > 0 {
		var event unix.InotifyEvent
		size, _ := binary.Decode(events, binary.NativeEndian, &event) // The kernel returns only whole events.
		end := size + int(event.Len)
		name := string(bytes.TrimRight(events[size:end], "\x00"))
		if event.Mask&unix.IN_Q_OVERFLOW != 0 || name == Name || name == SpareName {
			return true
		}
		events = events[end:]
	}
	return false
}

// Close ends the watch. Settle then does nothing.
func (w *Watch) Close() error {
	w.mu.Lock()
	w.fd = -1
	w.mu.Unlock()
	defer w.watching.Wait()
	return w.events.Close()
}
