package delivery

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// unread is 0 if the reader has read all that was written.
func (p *pipe) unread() (int, error) {
	fd, request := p.file.Fd(), uint(unix.TIOCINQ)
	if p.socket {
		request = unix.TIOCOUTQ
	}
	left, err := unix.IoctlGetUint32(int(fd), request)
	// This comes second, since a socket's bytes also go when its reader does.
	state := []unix.PollFd{{Fd: int32(fd)}}
	if n, _ := unix.Poll(state, 0); n > 0 {
		return 0, errReaderGone
	}
	return int(left), err
}

// makeRoom reports whether the empty pipe takes so many bytes without a wait.
func (p *pipe) makeRoom(size int) bool {
	fd := p.file.Fd()
	if p.socket { // Half of its buffer is for the system's own use.
		buffer, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
		return err == nil && size <= buffer/2
	}
	room, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0)
	if room < size {
		room, err = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, size)
	}
	return err == nil && size <= room
}

func nameOf(info os.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(stat.Dev, ":", stat.Ino)
}
