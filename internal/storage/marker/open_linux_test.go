package marker

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

func inMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "marker-test")
	needs.Met(t, "a file system in memory", err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func mustOpen(t *testing.T, dir, dataDir string) (*Marker, func()) {
	t.Helper()
	f, err := Open(dir, dataDir, 1)
	if err != nil {
		t.Fatal(err)
	}
	return f.Marker, f.Close
}

// leave does what a run does that ends with its log at position 200.
func leave(t *testing.T, dir, dataDir string) {
	t.Helper()
	m, release := mustOpen(t, dir, dataDir)
	defer release()
	m.Begin(7, 100)
	m.Advance(200)
}

func vouches(t *testing.T, dir, dataDir string, position uint64) bool {
	t.Helper()
	m, release := mustOpen(t, dir, dataDir)
	defer release()
	return m.Vouches(7, position)
}

func TestAMarkerOutlivesItsRunButNotAReboot(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	leave(t, dir, data)
	if !vouches(t, dir, data, 200) || vouches(t, dir, data, 100) {
		t.Error("the next run does not find the last position")
	}
	Remove(dir, data)
	if vouches(t, dir, data, 200) {
		t.Error("a marker that was removed vouches")
	}
}

func TestACopyInAnotherDirectoryHasNoMarker(t *testing.T) {
	dir := inMemory(t)
	leave(t, dir, t.TempDir())
	if vouches(t, dir, t.TempDir(), 200) {
		t.Error("one directory's marker vouches for another")
	}
}

func TestAMarkerThatWasRestoredSaysNothing(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	leave(t, dir, data)
	backup, err := os.ReadFile(pathOf(dir, data))
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(20 * time.Millisecond) // Change times may be as coarse as the kernel's tick.
	if err := os.WriteFile(pathOf(dir, data), backup, 0o600); err != nil {
		t.Fatal(err)
	}
	if vouches(t, dir, data, 200) {
		t.Error("a copy of a marker vouches for the copy of its log")
	}
}

func TestOnlyOneRunHoldsAMarker(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	_, release := mustOpen(t, dir, data)
	defer release()
	if _, err := Open(dir, data, 1); err == nil {
		t.Error("a second run opened it")
	}
}

func TestAPlaceThatCannotBeTrustedIsRefused(t *testing.T) {
	shared, link := inMemory(t), filepath.Join(inMemory(t), "link")
	openToAll(t, shared)
	openToAll(t, filepath.Join(shared, ownDirName()))
	if err := os.Symlink(inMemory(t), link); err != nil {
		t.Fatal(err)
	}
	places := map[string]string{"a directory that others may write to": shared, "a link": link}
	var system unix.Statfs_t
	if disk := t.TempDir(); unix.Statfs(disk, &system) == nil && system.Type != unix.TMPFS_MAGIC {
		places["a disk, which a backup may restore"] = disk
	}
	for what, dir := range places {
		if _, err := Open(dir, t.TempDir(), 1); err == nil {
			t.Errorf("a marker was opened in %s", what)
		}
	}
}

func TestOnlyIdleMarkersOfDeletedDirectoriesAreSwept(t *testing.T) {
	dir, kept := inMemory(t), t.TempDir()
	deleted, running := filepath.Join(kept, "deleted"), filepath.Join(kept, "running")
	_, release := mustOpen(t, dir, running)
	defer release()
	leave(t, dir, kept)
	leave(t, dir, deleted)
	sweep(dir, 2)
	for data, want := range map[string]bool{kept: true, running: true, deleted: false} {
		if _, err := os.Stat(pathOf(dir, data)); (err == nil) != want {
			t.Errorf("the marker of %s: %v", data, err)
		}
	}
}

func TestAMarkerOutlastsTheAbsenceOfItsVolume(t *testing.T) {
	dir, unmounted := inMemory(t), filepath.Join(t.TempDir(), "unmounted")
	leave(t, dir, unmounted)
	leave(t, dir, t.TempDir())
	if !vouches(t, dir, unmounted, 200) {
		t.Error("another node's start swept the marker")
	}
}

func TestAMarkerOfAnotherLayoutIsNotSwept(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	if err := os.WriteFile(pathOf(dir, data), append(make([]byte, markerBytes-8), data...), 0o600); err != nil {
		t.Fatal(err)
	}
	sweep(dir, 0)
	if _, err := os.Stat(pathOf(dir, data)); err != nil {
		t.Error(err)
	}
}

func TestMarkersDoNotPileUp(t *testing.T) {
	dir, parent := inMemory(t), t.TempDir()
	for i := range 2 * sweepAbove {
		leave(t, dir, filepath.Join(parent, strconv.Itoa(i)))
	}
	if entries, _ := os.ReadDir(dir); len(entries) > sweepAbove {
		t.Errorf("%d markers are left", len(entries))
	}
}

// The release of data format 3 knows only the first 24 bytes, and writes the directory's path after them.
func TestAMarkerOfTheLastReleaseVouchesForItsLogButNamesNoTime(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	m, release := mustOpen(t, dir, data)
	m.Begin(6, 50)
	m.SetPresentAt(time.Minute, false)
	release()
	m, release = mustOpen(t, dir, data)
	if at, _, known := m.PresentAt(); !known || at != time.Minute {
		t.Errorf("the next run finds %v, %v", at, known)
	}
	m.Begin(7, 100)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(m)), markerBytes)[24:], data)
	release()

	m, release = mustOpen(t, dir, data)
	defer release()
	if _, _, known := m.PresentAt(); known || !m.Vouches(7, 100) {
		t.Errorf("it names a time: %v; it vouches: %v", known, m.Vouches(7, 100))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openToAll(t *testing.T, dir string) {
	t.Helper()
	check(t, os.MkdirAll(dir, 0o700))
	check(t, os.Chmod(dir, 0o777)) //nolint:gosec // That is how a container's volume comes.
}

func TestAVolumeThatIsOpenToAllGetsAPrivateDirectory(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	openToAll(t, dir)
	leave(t, dir, data)
	if _, err := os.Stat(pathOf(filepath.Join(dir, ownDirName()), data)); err != nil || !vouches(t, dir, data, 200) {
		t.Errorf("the next run finds no marker in a directory of its own: %v", err)
	}
}

func TestStoresOfTheSamePathKeepTheirOwnMarkers(t *testing.T) {
	for _, together := range []bool{false, true} {
		dir, data := inMemory(t), t.TempDir()
		leave(t, dir, data)
		release := func() {}
		if together {
			_, release = mustOpen(t, dir, data)
		}
		other, err := Open(dir, data, 2)
		check(t, err)
		other.Begin(8, 10)
		other.Close()
		release()
		other, err = Open(dir, data, 2)
		check(t, err)
		if !other.Vouches(8, 10) || !vouches(t, dir, data, 200) {
			t.Errorf("one store has cost the other its marker; they ran together: %v", together)
		}
		other.Close()
	}
}

func TestAMarkerOutlastsAChownButNotAWriteInPlace(t *testing.T) {
	dir, data := inMemory(t), t.TempDir()
	path := pathOf(dir, data)
	m, release := mustOpen(t, dir, data)
	m.Begin(7, 100)
	backup, err := os.ReadFile(path)
	check(t, err)
	m.Advance(200)
	release()
	time.Sleep(20 * time.Millisecond) // Change times may be as coarse as the kernel's tick.
	if check(t, os.Chown(path, os.Getuid(), os.Getgid())); !vouches(t, dir, data, 200) {
		t.Error("a chown has voided the marker")
	}

	time.Sleep(20 * time.Millisecond)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	_, err = file.Write(backup)
	check(t, err)
	if check(t, file.Close()); vouches(t, dir, data, 100) {
		t.Error("a marker that was rolled back in place vouches for the old log")
	}
}

func TestAMarkerThatIsDeletedWhileItsNodeRunsIsLeftAgain(t *testing.T) {
	dir, data := filepath.Join(inMemory(t), "user"), t.TempDir()
	f, err := Open(dir, data, 1)
	check(t, err)
	f.Begin(7, 100)
	check(t, f.Check())
	if check(t, os.RemoveAll(dir)); f.Check() == nil {
		t.Error("the deletion goes unnoticed")
	}
	f.Advance(200)
	if f.Close(); !vouches(t, dir, data, 200) || vouches(t, dir, data, 100) {
		t.Error("the next run does not find the last position")
	}
}

func TestAContainersOwnMemoryIsToldFromTheHosts(t *testing.T) {
	for _, c := range []struct {
		mount procfs.MountInfo
		own   bool
	}{
		{procfs.MountInfo{MountPoint: "/dev/shm", Root: "/", Source: "shm"}, true},
		{procfs.MountInfo{MountPoint: "/dev/shm", Root: "/", Source: "tmpfs"}, false},
		{procfs.MountInfo{MountPoint: "/markers", Root: "/", Source: "tmpfs"}, true},
		{procfs.MountInfo{MountPoint: "/markers", Root: "/ledgerline", Source: "tmpfs"}, false},
	} {
		mounts := []*procfs.MountInfo{&c.mount, {MountPoint: "/dev", Root: "/", Source: "tmpfs"}}
		if isContainersOwn(c.mount.MountPoint+"/ledgerline-0", mounts) != c.own {
			t.Errorf("%+v is the container's own: want %v", c.mount, c.own)
		}
	}
}
