package audit

import (
	"os"

	"golang.org/x/sys/unix"
)

// reserve sets room aside after a file's end, where the file system can, so that the changes which free a full disk are recorded.
func reserve(file *os.File) {
	const spareBytes = 64 << 10
	if info, err := file.Stat(); err == nil {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, info.Size(), spareBytes)
	}
}
