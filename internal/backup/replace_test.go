package backup

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
)

func TestATrialIsUndoneOnlyIfTheWritesAreKnownNotToHavePassedThroughIt(t *testing.T) {
	const east, west, north = 1, 2, 3
	from := func(cluster uint64, cutUs int64) archive.Promotion {
		return archive.Promotion{Cluster: cluster, CutUs: cutUs}
	}
	never := archive.Promotion{}
	for name, c := range map[string]struct {
		cluster uint64
		lineage []archive.Promotion
		trial   bool
	}{
		"east goes on": {east, nil, true},
		"east has taken over from west, whose clocks are behind": {east, []archive.Promotion{from(west, 5), from(east, 10), never}, false},
		"by way of north, whose clocks are":                      {east, []archive.Promotion{from(north, 5), from(west, 20), from(east, 10), never}, false},
		"north has taken over from east":                         {north, []archive.Promotion{from(east, 20), never}, true},
		"and has handed back":                                    {east, []archive.Promotion{from(north, 30), from(east, 20), never}, true},
		"but the way is not known":                               {east, []archive.Promotion{from(north, 30), from(east, 20)}, false},
		"east has taken over from west":                          {east, []archive.Promotion{from(west, 20), from(east, 10), never}, false},
		"by way of north":                                        {east, []archive.Promotion{from(north, 30), from(west, 20), from(east, 10), never}, false},
		"and then north once more":                               {east, []archive.Promotion{from(north, 40), from(east, 30), from(west, 20), from(east, 10), never}, false},
		"north is a stranger":                                    {north, nil, false},
	} {
		m := &archive.Manifest{Cluster: c.cluster}
		if len(c.lineage) > 0 {
			m.Promoted, m.Earlier = &c.lineage[0], c.lineage[1:]
		}
		if trial := undoesTrial(west, &api.Promotion{Cluster: east, CutUs: 10, After: &api.Promotion{}}, m); trial != c.trial || undoesTrial(west, nil, m) {
			t.Errorf("%s: it is a trial: %v", name, trial)
		}
	}

	t.Log("East had taken over from west before the trial, whatever their clocks said.")
	for _, cutUs := range []int64{5, 500} {
		own := &api.Promotion{Cluster: east, CutUs: 10, After: &api.Promotion{Cluster: west, CutUs: cutUs}}
		if !undoesTrial(west, own, &archive.Manifest{Cluster: east, Promoted: new(from(west, cutUs))}) {
			t.Errorf("after a switch at %d it is no trial", cutUs)
		}
		if undoesTrial(west, own, &archive.Manifest{Cluster: east, Promoted: new(from(west, cutUs+1))}) {
			t.Errorf("after a second switch at %d it is a trial", cutUs+1)
		}
	}
}
