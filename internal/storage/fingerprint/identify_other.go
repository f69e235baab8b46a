//go:build !linux

package fingerprint

import (
	"os"
	"syscall"
	"time"
)

// identify goes by the inode alone. APFS never uses a number twice, while a copy there may keep the birth time.
func identify(path string) (identity, error) {
	info, err := os.Stat(path)
	if err != nil {
		return identity{}, err
	}
	return identity{Inode: info.Sys().(*syscall.Stat_t).Ino}, nil
}

// DatesChanges reports whether a directory's file system is known to take change times from this machine's clock.
func DatesChanges(string) bool { return false }

// Times returns only when a file was last changed.
func Times(path string) (born, modified, changed time.Time, err error) {
	changed, err = ChangeTime(path)
	return born, modified, changed, err
}
