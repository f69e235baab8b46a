package durability

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/crashfs"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// mountDisk returns a directory without times, and a power cut that takes from it all that was not synced.
func mountDisk(t *testing.T, fault crashfs.Fault) (dir string, cut func()) {
	dir, disk := t.TempDir(), crashfs.New(fault)
	disk.Keep(crashfs.NoTimes)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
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
	_, err = store.OpenFingerprint()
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
		disk.Keep(crashfs.WriteTimes)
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

func TestACopyIsNoticedWithoutAnyTimes(t *testing.T) {
	disk, cut := mountDisk(t, func(string) syscall.Errno { return 0 })
	dir, backup := filepath.Join(disk, "log"), filepath.Join(disk, "backup")
	demand := func(what, dir string, want fingerprint.Origin) *fingerprint.File {
		t.Helper()
		mark, err := fingerprint.Open(dir, fingerprint.Required)
		if must(t, err); mark.Origin() != want {
			t.Fatalf("the origin of %s is %d, not %d", what, mark.Origin(), want)
		}
		return mark
	}
	must(t, errors.Join(os.Mkdir(dir, 0o700), durable.SyncDir(disk)))
	first, err := fingerprint.Open(dir, fingerprint.Required)
	if !errors.Is(err, fingerprint.ErrLost) || first.Origin() != fingerprint.Copied {
		t.Fatalf("a store without a fingerprint is not taken for a copy: %v", err)
	}
	must(t, first.SetOrigin(fingerprint.Own))
	cut()
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	demand("a copy", backup, fingerprint.Copied)
	must(t, demand("a store that has lost power", dir, fingerprint.Own).Renew())
	must(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)))
	must(t, demand("a copy in its original's place", dir, fingerprint.Copied).Adopt())

	t.Setenv("XDG_STATE_HOME", filepath.Join(disk, "state"))
	must(t, demand("an adopted copy on another machine", dir, fingerprint.Own).Renew())
	demand("a store on a machine that has no times anywhere", dir, fingerprint.Copied)
}
