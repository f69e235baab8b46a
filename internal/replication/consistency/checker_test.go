package consistency

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// besideAStall is a leader whose one other voter has counted as down since some time.
type besideAStall struct {
	Leader
	since time.Duration
}

func (besideAStall) CanHash(id api.ReplicaID) bool  { return id != 2 }
func (besideAStall) AskChecksum(api.NodeID, uint64) {}

func (l besideAStall) Peer(node api.NodeID) liveness.Peer {
	return liveness.Peer{Down: node == 2, Since: l.since}
}

func (besideAStall) Applied() *wire.Applied {
	return &wire.Applied{Group: &wire.Group{Voters: []*api.Member{{Node: 1, Replica: 1}, {Node: 2, Replica: 2}}}}
}

func TestAnOperatorsCheckWaitsOutAShortStall(t *testing.T) {
	for name, c := range map[string]struct {
		from  []byte
		since time.Duration
	}{
		"as a shard's first span begins": {},
		"in a later span":                {from: []byte{1, 2}},
		"late in a span":                 {since: spanTime},
	} {
		leader := besideAStall{since: c.since}
		k, span := &Checker{leader: leader}, &comparison{from: c.from, index: 1, awaited: leader.Applied().Group.Voters}
		if k.gather(span, c.since+time.Second); len(span.awaited) != 2 {
			t.Errorf("a node that stalls %s is left out after a second", name)
		}
		if k.gather(span, c.since+hiccup); len(span.awaited) != 1 {
			t.Errorf("a node that stalls %s is awaited for longer", name)
		}
	}
}

func TestNoCheckWaitsForANodeThatHasLongBeenDown(t *testing.T) {
	leader := besideAStall{}
	k, span := &Checker{leader: leader}, &comparison{index: 1, beganAt: time.Minute, awaited: leader.Applied().Group.Voters}
	if k.gather(span, time.Minute); len(span.awaited) != 1 {
		t.Error("it is awaited")
	}
}
