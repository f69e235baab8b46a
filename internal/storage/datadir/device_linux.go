package datadir

import "golang.org/x/sys/unix"

func deviceOf(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // The directory is open.
	return stat.Dev
}
