//go:build !linux

package delivery

import (
	"errors"
	"os"
)

func (*pipe) unread() (int, error) {
	return 0, errors.New("this system cannot tell how far a pipe has been read; write to a file, or use --exec")
}

func (*pipe) makeRoom(int) bool { return false }

func nameOf(info os.FileInfo) string { return info.Name() }
