package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestTheLagOfAStandbysIndexIsNeverUnderstatedNorFarOverstated(t *testing.T) {
	const every, behind = 500 * time.Millisecond, 300 * time.Millisecond
	now, f := time.Unix(1e9, 0), &api.Following{}
	for range 20_000 {
		now = now.Add(every)
		f.Cuts = withCut(f.Cuts, &api.ReachedCut{CutUs: now.Add(-behind).UnixMicro(), ReachedUs: now.UnixMicro()})
	}
	role := &api.Role{Following: f}
	for own := time.Millisecond; own < time.Hour; own = own * 5 / 4 {
		if lag, _ := topology.StandbyLag(role, now, own); lag < own+behind || lag > 4*(own+every) || len(f.Cuts) > maxCuts {
			t.Errorf("an index that is %v behind its table reports %v, by %d cuts", own, lag, len(f.Cuts))
		}
	}

	t.Log("The tables have just caught up by an hour, and the index has not.")
	f.Cuts = withCut(f.Cuts, &api.ReachedCut{CutUs: now.Add(time.Hour).UnixMicro(), ReachedUs: now.Add(time.Hour).UnixMicro()})
	if lag, _ := topology.StandbyLag(role, now.Add(time.Hour), time.Second); lag < time.Hour {
		t.Errorf("it reports %v", lag)
	}
}
