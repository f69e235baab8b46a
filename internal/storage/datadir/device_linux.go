package datadir

import "golang.org/x/sys/unix"

func deviceOf(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // Without an answer it is 0, which is no device.
	return stat.Dev
}
