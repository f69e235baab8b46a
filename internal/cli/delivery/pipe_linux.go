package delivery

import "golang.org/x/sys/unix"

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
