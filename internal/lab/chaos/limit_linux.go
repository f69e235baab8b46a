package chaos

import "golang.org/x/sys/unix"

// limitFiles makes a running process's writes fail beyond an offset in any file.
func limitFiles(pid int, bytes uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: bytes}, nil)
}
