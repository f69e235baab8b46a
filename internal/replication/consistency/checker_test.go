package consistency

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// besideAStall is a leader whose one other voter counts as down.
type besideAStall struct {
	Leader
	stalled *api.Member
}

func (besideAStall) CanHash(id api.ReplicaID) bool  { return id != 2 }
func (besideAStall) AskChecksum(api.NodeID, uint64) {}
func (l besideAStall) Applied() *wire.Applied {
	return &wire.Applied{Group: &wire.Group{Voters: []*api.Member{{Replica: 1}, l.stalled}}}
}

func TestAnOperatorsCheckWaitsOutAShortStall(t *testing.T) {
	leader := besideAStall{stalled: &api.Member{Replica: 2}}
	k, c := &Checker{leader: leader}, &comparison{index: 1, awaited: leader.Applied().Group.Voters}
	if k.gather(c, time.Second); len(c.awaited) != 2 {
		t.Error("it is left out after a second")
	}
	if k.gather(c, hiccup); len(c.awaited) != 1 {
		t.Error("it is awaited for longer")
	}
}
