package local

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const evictInterval = 250 * time.Millisecond

// evictBeyond leaves a node as much page cache as its own memory leaves of the cap, until it ends.
// It evicts one file after another, in a circle. The kernel would spare the pages that are used most,
// so this is harsher than a cgroup. But the node is not charged for the work, and is never killed.
func (p *process) evictBeyond(limit int64) {
	var hand string // the file that was evicted last
	for tick := time.Tick(evictInterval); ; {
		select {
		case <-p.gone:
			return
		case <-tick:
		}
		var paths []string
		cached, excess := map[string]int64{}, resident(p.PID)-limit
		_ = filepath.WalkDir(p.Dir, func(path string, entry fs.DirEntry, err error) error { // Files come and go.
			if err == nil && entry.Type().IsRegular() {
				paths, cached[path] = append(paths, path), cachedBytes(path, false)
				excess += cached[path]
			}
			return nil
		})
		slices.Sort(paths)
		at, _ := slices.BinarySearch(paths, hand+"\x00")
		for _, path := range slices.Concat(paths[at:], paths[:at]) {
			if excess > 0 && cached[path] > 0 {
				hand, excess = path, excess-cached[path]+cachedBytes(path, true)
			}
		}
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

// cachedBytes returns how much of a file is in the page cache. Before Linux 6.5 it says all of it, unless it has just evicted that.
func cachedBytes(path string, evictFirst bool) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	if evictFirst {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // What stays is counted.
	}
	var stat unix.Cachestat_t
	if unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0) == nil {
		return int64(stat.Cache) * int64(os.Getpagesize())
	}
	if info, err := file.Stat(); err == nil && !evictFirst {
		return info.Size()
	}
	return 0
}
