package marker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// sweepAbove is how many markers may pile up. A directory that seems gone may only be unmounted, or
	// mounted in another container, so a machine with no more than that loses none.
	sweepAbove = 256
	// sweptPerOpen is how many other markers each start looks at.
	sweptPerOpen = 16
)

var errShared = errors.New("other users may write to it")

// prepare returns a directory in memory in which no other user can put a marker. A volume that is mounted into a
// container is often open to all, or belongs to root. The markers then go into a directory of the user's within it.
func prepare(dir string) (string, error) {
	dir = absolute(cmp.Or(dir, DefaultDir()))
	err := checkPrivate(dir)
	if errors.Is(err, errShared) {
		dir = filepath.Join(dir, ownDirName())
		err = checkPrivate(dir)
	}
	return dir, err
}

func checkPrivate(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var (
		owner  unix.Stat_t
		system unix.Statfs_t
	)
	if err := errors.Join(unix.Lstat(dir, &owner), unix.Statfs(dir, &system)); err != nil {
		return err
	}
	switch {
	case system.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on a tmpfs", dir)
	case owner.Mode&unix.S_IFMT != unix.S_IFDIR:
		return fmt.Errorf("%s is a link", dir)
	case int(owner.Uid) != os.Getuid() || owner.Mode&0o022 != 0:
		return fmt.Errorf("%s: %w", dir, errShared)
	}
	return nil
}

// whyFleeting returns an error if a directory will be lost with this process, which is so if that is a container's
// first, and the directory is in the container's own memory.
func whyFleeting(dir string) error {
	if os.Getpid() != 1 {
		return nil
	}
	if mounts, _ := procfs.GetMounts(); !isContainersOwn(dir, mounts) {
		return nil
	}
	return fmt.Errorf("%s is lost with the container", dir)
}

// isContainersOwn tells a file system that was made for a container from a part of one of the host's.
// A mistake costs a wait or a note in the status, and never an answer.
func isContainersOwn(dir string, mounts []*procfs.MountInfo) bool {
	nearest := &procfs.MountInfo{}
	for _, m := range mounts {
		if strings.HasPrefix(dir+"/", m.MountPoint+"/") && len(m.MountPoint) >= len(nearest.MountPoint) {
			nearest = m
		}
	}
	// Runtimes call the /dev/shm that they make "shm". Under another name it is the host's, mounted whole.
	return nearest.Root == "/" && (nearest.MountPoint != "/dev/shm" || nearest.Source == "shm")
}

// sweep deletes some of the markers whose data directories are gone, if there are more than so many markers.
func sweep(dir string, above int) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= above {
		return
	}
	for _, i := range rand.Perm(len(entries))[:min(len(entries), sweptPerOpen)] {
		path := filepath.Join(dir, entries[i].Name())
		content, _ := os.ReadFile(path)
		dataDir := string(content[min(len(content), markerBytes):])
		if !strings.HasPrefix(path, pathOf(dir, dataDir)) {
			continue // Another release wrote it, in another layout.
		}
		if _, err := os.Stat(dataDir); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if file, err := lock(path, 0); err == nil {
			_ = os.Remove(path)
			_ = file.Close()
		}
	}
}
