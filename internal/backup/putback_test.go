package backup

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

func TestAManifestIsJudgedByTheCutsOfItsOwnBackupAndOfItsSite(t *testing.T) {
	place, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	here := place.Site()
	for name, c := range map[string]struct {
		cluster uint64
		note    *api.Progress
		putBack bool
	}{
		"its own last cut":               {7, &api.Progress{Backup: 1, Site: here, ThroughMs: 1000}, false},
		"its own later cut":              {7, &api.Progress{Backup: 1, Site: here + 1, ThroughMs: 2000}, true},
		"a later backup here":            {7, &api.Progress{Backup: 3, Site: here, ThroughMs: 2000}, true},
		"an earlier backup here":         {7, &api.Progress{Backup: 3, Site: here, ThroughMs: 500}, false},
		"a later backup elsewhere":       {7, &api.Progress{Backup: 3, Site: here + 1, ThroughMs: 2000}, false},
		"another cluster's later backup": {8, &api.Progress{Backup: 3, Site: here, ThroughMs: 2000}, false},
		"a note of data format 6":        {7, &api.Progress{ThroughMs: 2000}, false},
	} {
		err := LastCut{c.cluster, []*api.Progress{c.note}}.Check(&archive.Manifest{ID: 1, Cluster: 7, ThroughUs: 1_000_000}, place)
		if (err != nil) != c.putBack {
			t.Errorf("beside %s: %v", name, err)
		}
	}
}
