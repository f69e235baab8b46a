package crashfs

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
)

func sound(string) syscall.Errno { return 0 }

// withFile returns a disk with one durable file, of a page of a's.
func withFile() (*Disk, *inode) {
	d, file := New(sound), newFile()
	d.relink("create", link{d.root, "file", file})
	d.write(file, 0, pageOf('a'))
	d.sync(file)
	d.syncDirectory(d.root)
	return d, file
}

func pageOf(b byte) []byte { return bytes.Repeat([]byte{b}, pageBytes) }

func crash(d *Disk, keep float64) { d.PowerOn(rand.New(rand.NewPCG(1, 2)), keep) }

func TestACrashKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	for keep, want := range map[float64][2]int{0: {0, 0}, 0.5: {sectorBytes, pageBytes - sectorBytes}, 1: {pageBytes, pageBytes}} {
		d, file := withFile()
		d.write(file, 0, pageOf('b'))
		crash(d, keep)
		if kept := bytes.Count(file.data, []byte("b")); kept < want[0] || kept > want[1] || kept%sectorBytes != 0 || bytes.Count(file.data, []byte("a")) != pageBytes-kept {
			t.Errorf("with a chance of %v it kept %d new bytes", keep, kept)
		}
	}
}

func TestANameLastsOnlyOnceItsDirectoryIsSynced(t *testing.T) {
	for _, synced := range []bool{false, true} {
		d, file := withFile()
		d.relink("rename", link{d.root, "file", nil}, link{d.root, "new", file})
		if d.sync(file); synced {
			d.syncDirectory(d.root)
		}
		crash(d, 0)
		if len(d.root.names) != 1 || (d.root.names["new"] != nil) != synced {
			t.Errorf("synced is %v, and the names are %v", synced, d.root.names)
		}
	}
}

func TestNoLaterSyncWritesWhatAFailedOneHeld(t *testing.T) {
	d, file := withFile()
	d.write(file, 0, pageOf('b'))
	d.fault = func(string) syscall.Errno { return syscall.EIO }
	d.sync(file)
	d.fault = sound
	if d.sync(file) != 0 || !bytes.Equal(file.data, pageOf('b')) {
		t.Error("the failure shows before a crash")
	}
	if crash(d, 1); !bytes.Equal(file.data, pageOf('a')) {
		t.Error("the page was written")
	}
}

func TestADiskWithoutPowerTakesNothing(t *testing.T) {
	d, file := withFile()
	d.write(file, 0, pageOf('b'))
	d.fault = func(string) syscall.Errno { d.PowerOff(); return 0 }
	if d.sync(file) == 0 || d.write(file, 0, pageOf('c')) == 0 {
		t.Error("a call succeeded")
	}
	if crash(d, 0); !bytes.Equal(file.data, pageOf('a')) {
		t.Error("the page was written")
	}
}
