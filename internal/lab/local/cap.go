package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// Cap holds each node to a size of memory, its page cache included. It needs Linux.
type Cap struct {
	// Bytes is 0 for no cap.
	Bytes int64
	// Cgroup is the directory of a memory cgroup, of either version, in which each node gets one of its own.
	// Without it no privilege is needed, and the cluster evicts the node's pages itself: see evict_linux.go.
	Cgroup string
}

// confine makes a node's cgroup, and has its argv enter that before anything is read.
func (c Cap) confine(n *Node) error {
	if c.Cgroup == "" {
		return nil
	}
	dir := filepath.Join(c.Cgroup, n.Name)
	if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
		if limit := filepath.Join(dir, name); exists(limit) {
			n.Argv = append([]string{"/bin/sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(dir, "cgroup.procs")}, n.Argv...)
			return os.WriteFile(limit, strconv.AppendInt(nil, c.Bytes, 10), 0o644)
		}
	}
	c.release(*n)
	return fmt.Errorf("%s is not a cgroup that lets its children limit their memory", c.Cgroup)
}

// release removes the cgroup of a node that has ended. One that stays does no harm.
func (c Cap) release(n Node) {
	if c.Cgroup != "" {
		_ = os.Remove(filepath.Join(c.Cgroup, n.Name))
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
