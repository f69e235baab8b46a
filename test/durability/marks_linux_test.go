package durability

import (
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/crashfs"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// mountDisk returns a directory, and a power cut that takes from it all that was not synced.
func mountDisk(t *testing.T, fault crashfs.Fault) (dir string, cut func()) {
	dir, disk := t.TempDir(), crashfs.New(fault)
	unmount, err := disk.Mount(dir)
	needs.Met(t, "/dev/fuse and the right to mount", err)
	t.Cleanup(func() { must(t, unmount()) })
	return dir, func() {
		must(t, unmount())
		disk.PowerOn(rand.New(rand.NewPCG(1, 1)), 0)
		again, err := disk.Mount(dir)
		must(t, err)
		unmount = again
	}
}

func TestADoubtThatHasEndedStaysSoAfterAPowerCut(t *testing.T) {
	dir, cut := mountDisk(t, func(string) syscall.Errno { return 0 })
	must(t, certs.Doubt(dir))
	must(t, certs.EndDoubt(dir))
	if cut(); certs.InDoubt(dir) {
		t.Error("the directory is in doubt again")
	}
}

func TestAStoreOnAFullDiskCanBeDisowned(t *testing.T) {
	var full atomic.Bool
	dir, cut := mountDisk(t, func(call string) syscall.Errno {
		if full.Load() && (strings.HasPrefix(call, "create") || strings.HasPrefix(call, "write")) {
			return syscall.ENOSPC
		}
		return 0
	})
	store, err := datadir.Open(dir, "a")
	must(t, err)
	_, err = store.OpenBirthmark()
	store.Close()
	must(t, err)
	full.Store(true)
	_, err = datadir.Disown(dir)
	must(t, err)
	if cut(); !datadir.IsCopy(dir) {
		t.Fatal("it still passes for the node's own")
	}
	full.Store(false)
	if _, err = datadir.Adopt(dir); err != nil || datadir.IsCopy(dir) {
		t.Errorf("it cannot be adopted again: %v", err)
	}
}

// A copy can keep all the times that such a file system has, so only the machine's memory or an operator can vouch for a store.
func TestAStoreWithOnlyWriteTimesNeedsAdoptingAfterEachPowerCut(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3)
	for _, disk := range h.disks {
		disk.KeepWriteTimes()
	}
	h.open()
	h.write(10)
	h.restart(h.all...)
	h.verify()
	for range 2 {
		h.write(10)
		h.cut(h.all...)
		for _, dir := range h.dirs {
			if !datadir.IsCopy(dir) {
				t.Fatal("a store passes for its node's own, though an old copy would look the same")
			}
			_, err := datadir.Adopt(dir)
			must(t, err)
		}
		h.restart(h.all...)
		h.verify()
	}
	for _, n := range h.Nodes() {
		log, err := os.ReadFile(n.Log)
		if must(t, err); strings.Contains(string(log), "this directory is a copy") {
			t.Errorf("%s took itself for a copy after a mere restart, or after it was adopted", n.Name)
		}
	}
}
