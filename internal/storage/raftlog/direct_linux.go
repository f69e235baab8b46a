package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns O_DIRECT on, and reports whether the file system agrees.
func bypassCache(file vfs.File) bool {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
