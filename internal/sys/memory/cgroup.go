package memory

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// throttledAbove returns the lowest memory.high of the process's cgroup and its ancestors, given the root directory.
// Systemd's MemoryHigh= sets that, and package memlimit reads only memory.max.
func throttledAbove(root fs.FS) uint64 {
	const mount = "sys/fs/cgroup"
	lowest := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Without these files there is no such limit.
	for line := range strings.Lines(string(groups)) {
		group, isVersion2 := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for dir := path.Join(mount, group); isVersion2 && strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
			text, _ := fs.ReadFile(root, path.Join(dir, "memory.high"))
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}
