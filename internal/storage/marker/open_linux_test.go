package marker

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func inMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "marker-test")
	if err != nil {
		t.Skip("no file system in memory:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func mustOpen(t *testing.T, dir, dataDir string) (*Marker, func()) {
	t.Helper()
	m, release, err := Open(dir, dataDir)
	if err != nil {
		t.Fatal(err)
	}
	return m, release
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
	if _, _, err := Open(dir, data); err == nil {
		t.Error("a second run opened it")
	}
}

func TestAPlaceThatCannotBeTrustedIsRefused(t *testing.T) {
	shared, link := inMemory(t), filepath.Join(inMemory(t), "link")
	if err := os.Chmod(shared, 0o777); err != nil { //nolint:gosec // That is the mistake under test.
		t.Fatal(err)
	}
	if err := os.Symlink(inMemory(t), link); err != nil {
		t.Fatal(err)
	}
	places := map[string]string{"a directory that others may write to": shared, "a link": link}
	var system unix.Statfs_t
	if disk := t.TempDir(); unix.Statfs(disk, &system) == nil && system.Type != unix.TMPFS_MAGIC {
		places["a disk, which a backup may restore"] = disk
	}
	for what, dir := range places {
		if _, _, err := Open(dir, t.TempDir()); err == nil {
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
