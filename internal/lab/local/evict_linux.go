package local

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	evictInterval = 250 * time.Millisecond
	// Files are evicted in pieces of this size, so that a store with a few huge files fares like one with many small.
	pieceBytes = 8 << 20
)

type piece struct {
	path           string
	offset, cached int64
}

func (p piece) compare(o piece) int {
	return cmp.Or(cmp.Compare(p.path, o.path), cmp.Compare(p.offset, o.offset))
}

// EvictBeyond leaves the files under a directory as much page cache as a process's own memory leaves of a limit,
// until gone is closed. It evicts one piece after another, in a circle. The kernel would spare the pages that are
// used most, so this is harsher than a cgroup. But the process is not charged for the work, and is never killed.
func EvictBeyond(limit int64, dir string, pid int, gone <-chan struct{}) {
	var hand piece // the one that was evicted last
	for pause := evictInterval; ; {
		select {
		case <-gone:
			return
		case <-time.After(pause):
		}
		began := time.Now()
		pieces, excess := cachedPieces(dir), resident(pid)-limit
		for _, p := range pieces {
			excess += p.cached
		}
		at, found := slices.BinarySearchFunc(pieces, hand, piece.compare)
		if found {
			at++
		}
		for _, p := range slices.Concat(pieces[at:], pieces[:at]) {
			if excess > 0 {
				hand, excess = p, excess-p.cached+p.evict()
			}
		}
		pause = max(evictInterval, 5*time.Since(began)) // Thousands of files must not take the generator's CPU.
	}
}

// cachedPieces returns, in order, the pieces of which the page cache has anything.
func cachedPieces(dir string) (pieces []piece) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { // Files come and go.
		if err == nil && info.Mode().IsRegular() {
			withFile(path, func(fd uintptr) {
				for offset := int64(0); offset < info.Size(); offset += pieceBytes {
					if cached := cachedBytes(fd, offset, min(info.Size()-offset, pieceBytes)); cached > 0 {
						pieces = append(pieces, piece{path, offset, cached})
					}
				}
			})
		}
		return nil
	})
	slices.SortFunc(pieces, piece.compare)
	return pieces
}

// evict returns how much of the piece stays, as dirty pages do.
func (p piece) evict() (left int64) {
	withFile(p.path, func(fd uintptr) {
		_ = unix.Fadvise(int(fd), p.offset, pieceBytes, unix.FADV_DONTNEED)
		left = cachedBytes(fd, p.offset, 0)
	})
	return left
}

func withFile(path string, use func(fd uintptr)) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		use(file.Fd())
	}
}

func resident(pid int) int64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return int64(stat.ResidentMemory())
}

// cachedBytes returns how much of a piece is in the page cache. Before Linux 6.5 it can only return the guess.
func cachedBytes(fd uintptr, offset, guess int64) int64 {
	var stat unix.Cachestat_t
	if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: pieceBytes}, &stat, 0) != nil {
		return guess
	}
	return int64(stat.Cache) * int64(os.Getpagesize())
}
