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

const harms = unix.IN_DELETE | unix.IN_MOVE | unix.IN_MOVE_SELF | unix.IN_CLOSE_WRITE

// Watch has a fingerprint renewed as soon as anyone opens it. A backup's fingerprint therefore stops fitting before the
// node acknowledges another write, and a node that nobody copies pays only for one system call at each sync.
type Watch struct {
	renew    func()
	suspect  func(name string)
	events   *os.File
	watching sync.WaitGroup

	// mu is held from taking an event until the renewal is durable, so that Settle does not return in between.
	mu     sync.Mutex
	fd     int // that of events, or -1 once the watch is closed
	buffer [4096]byte
}

// Watch calls renew whenever the fingerprint has been opened, until Close. The kernel tells only of programs on this
// machine, and not of those that read a snapshot of the volume. It calls suspect whenever a file in the fingerprint's
// directory or the one above has been deleted, renamed, or closed by a writer. The name is empty if it may be any.
func (f *File) Watch(renew func(), suspect func(name string)) (*Watch, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	w := &Watch{renew: renew, suspect: suspect, fd: fd, events: os.NewFile(uintptr(fd), "inotify")}
	// Each renewal makes a new file, so it is the directory that is watched.
	dir := filepath.Dir(f.path)
	for path, mask := range map[string]uint32{dir: unix.IN_OPEN | harms, filepath.Dir(dir): harms} {
		if _, err := unix.InotifyAddWatch(fd, path, mask); err != nil {
			return nil, errors.Join(os.NewSyscallError("inotify_add_watch", err), w.events.Close())
		}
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
		opened = w.take(w.buffer[:n]) || opened
	}
	if opened {
		w.renew()
	}
}

// take reports whether some inotify events show that the fingerprint was opened. If events were dropped, anything may have happened.
func (w *Watch) take(events []byte) (opened bool) {
	for len(events) > 0 {
		var event unix.InotifyEvent
		size, _ := binary.Decode(events, binary.NativeEndian, &event) // The kernel returns only whole events.
		end := size + int(event.Len)
		name, dropped := string(bytes.TrimRight(events[size:end], "\x00")), event.Mask&unix.IN_Q_OVERFLOW != 0
		opened = opened || dropped || event.Mask&unix.IN_OPEN != 0 && (name == Name || name == SpareName)
		if dropped || event.Mask&harms != 0 {
			w.suspect(name)
		}
		events = events[end:]
	}
	return opened
}

// Close ends the watch. Settle then does nothing.
func (w *Watch) Close() error {
	w.mu.Lock()
	w.fd = -1
	w.mu.Unlock()
	defer w.watching.Wait()
	return w.events.Close()
}
