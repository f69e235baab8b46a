package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

func TestAStoreWithoutAFingerprintIsACopyOnlyIfItMustHaveOne(t *testing.T) {
	for name, c := range map[string]struct {
		format               uint32
		blank, noLog, copied bool
	}{
		"of data format 4":        {format: version.Format4, copied: true},
		"crashed while it joined": {format: version.Format4, blank: true},
		"has lost its log":        {format: version.Format4, noLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			f, err := Open(dir, "a")
			must(t, err)
			defer f.Close()
			makeLog := func() {
				logs, err := raftlog.Open(raftlog.Config{Dir: f.LogDir()})
				must(t, err)
				must(t, logs.Close())
			}
			demand := func(when string, want bool) {
				t.Helper()
				if IsCopy(dir) != want {
					t.Fatalf("%s, whether it is a copy should be %v", when, want)
				}
			}
			must(t, f.SaveView(&api.Delta{Cluster: 7, Version: 3, Format: c.format}))
			if !c.noLog {
				makeLog()
			}
			if !c.blank {
				must(t, f.Join(7, 2))
			}
			demand("at first", c.copied)

			must(t, os.MkdirAll(f.LogDir(), 0o700))
			must(t, os.WriteFile(filepath.Join(f.LogDir(), fingerprint.Name+".tmp"), nil, 0o600))
			demand("after a crash while it made its fingerprint", c.copied)

			_, err = f.OpenFingerprint()
			if must(t, err); (len(f.Damage) > 0) != c.copied {
				t.Errorf("it reports as damage %v", f.Damage)
			}
			makeLog()
			must(t, f.Join(7, 2))
			must(t, f.SaveView(&api.Delta{Cluster: 7, Version: 4, Format: version.Format4}))
			demand("after a start", c.copied)

			f.Close()
			must(t, os.RemoveAll(filepath.Join(f.LogDir(), fingerprint.Name)))
			demand("after losing its fingerprint", true)
			_, err = Adopt(dir)
			must(t, err)
			demand("once adopted", false)
		})
	}
}
