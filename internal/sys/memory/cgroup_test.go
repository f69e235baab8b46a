package memory

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLowestMemoryHighAboveTheProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"sys/fs/cgroup/a/memory.high":     {Data: []byte("2000\n")},
		"sys/fs/cgroup/a/b/memory.high":   {Data: []byte("max\n")},
		"sys/fs/cgroup/a/b/c/memory.high": {Data: []byte("3000\n")},
	}
	for groups, want := range map[string]uint64{"1:cpu:/\n0::/a/b/c\n": 2000, "0::/\n": math.MaxUint64, "4:memory:/a\n": math.MaxUint64} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(groups)}
		if got := throttledAbove(root); got != want {
			t.Errorf("in %q the limit is %d, want %d", groups, got, want)
		}
	}
}
