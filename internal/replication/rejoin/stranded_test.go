package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Replicas 1 and 2 are learners, and the only voter is given up.
func TestWhichReplicaWithoutAVoteGoesOnAlone(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*rig, *wire.RejoinAnswer)
		leads  bool
	}{
		"the other has yet to join": {func(*rig, *wire.RejoinAnswer) {}, true},
		"another member is left":    {func(r *rig, _ *wire.RejoinAnswer) { r.listing().Joining = nil }, false},
		"its view may be old":       {func(r *rig, _ *wire.RejoinAnswer) { r.fake.standing.Confirmed = false }, false},
		"the other has more":        {func(_ *rig, a *wire.RejoinAnswer) { a.Unled.Index++ }, false},
		"the other knows a voter": {func(_ *rig, a *wire.RejoinAnswer) {
			a.Group, a.Unled = &wire.Group{Voters: members("bc"), Index: 2}, nil
		}, false},
	} {
		r := newRig(&api.Shard{Members: members("abc"), Founders: members("c"), Joining: []api.ReplicaID{2}})
		r.fake.standing.Confirmed, r.fake.watched = true, true
		r.giveUpEach(members("c"))
		r.RecoverAgain()
		group := r.fake.applied.Group
		answer := &wire.RejoinAnswer{
			From: 2, To: r.self, Vector: r.vector, Current: true, Group: group, Unled: &wire.LogEnd{Term: 1, Index: 1},
		}
		c.change(r, answer)
		if r.ReceiveAnswer(2, answer); contains(r.VotersOf(group), r.self) != c.leads {
			t.Errorf("if %s, it goes on alone: %t", name, !c.leads)
		}
	}
}

// The replica's group is of replicas 1 to 3.
func TestWhenAReplicaWithoutALeaderRecoversAgain(t *testing.T) {
	for name, c := range map[string]struct {
		listed     string
		down       api.NodeID
		recoveries int
	}{
		"the catalog has dropped both other voters": {"ade", 0, 1},
		"it has dropped only one":                   {"abe", 0, 0},
		"a member is down":                          {"ade", 5, 0},
	} {
		r := newRig(&api.Shard{Members: members(c.listed), Founders: members("abc")})
		r.fake.down = c.down
		recoveries := 0
		for ; r.fake.now < 5*strandedFor; r.fake.now += strandedFor / 10 {
			if r.RecoverIfStranded() {
				recoveries++
			}
			if recoveries > 0 && r.fake.now < strandedFor {
				t.Fatalf("if %s, it does not wait for a leader", name)
			}
		}
		if recoveries != c.recoveries {
			t.Errorf("if %s, it recovers %d times", name, recoveries)
		}
	}
}
