package fingerprint

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// watched counts the renewals that a watch asks for.
func watched(t *testing.T, f *File) (*Watch, *atomic.Int32) {
	t.Helper()
	var renewals atomic.Int32
	w, err := f.Watch(func() {
		letClockTick()
		if err := f.Renew(); err != nil {
			t.Error(err)
		}
		renewals.Add(1)
	}, func(string) {})
	must(t, err)
	t.Cleanup(func() { must(t, w.Close()) })
	return w, &renewals
}

func TestNoBackupFitsOnceTheWatchHasSettled(t *testing.T) {
	dir, f, _ := marked(t)
	w, _ := watched(t, f)
	backup, err := os.ReadFile(f.path)
	must(t, err)
	w.Settle()
	stored, _ := decode(backup)
	actual, err := identify(filepath.Join(dir, Name))
	if must(t, err); stored.Identity.fits(actual) {
		t.Error("the backup would pass for the node's own disk if it were restored in place")
	}
}

func TestAFingerprintIsRenewedOnceForEachOpeningAndForNothingElse(t *testing.T) {
	dir, f, _ := marked(t)
	w, renewals := watched(t, f)
	_, err := os.ReadFile(f.path)
	must(t, err)
	for deadline := time.Now().Add(time.Minute); renewals.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the renewal waits for a sync")
		}
	}
	must(t, f.Renew())
	must(t, os.WriteFile(filepath.Join(dir, "0000000002.log"), nil, 0o600))
	if w.Settle(); renewals.Load() != 1 {
		t.Errorf("one opening has caused %d renewals", renewals.Load())
	}
}
