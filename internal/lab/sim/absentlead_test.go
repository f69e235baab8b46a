package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Of the catalog's five members one is demoted, one dies, and two are paused for long. The fifth has stayed up, so it alone can count the votes
// of those two. A paused leader refuses it, having logged entries as it woke. The wait is the expected failure. That the dead machine is named, and that
// a give-up ends the wait, is demanded as usual.
func TestACatalogServesThoughTheVoterThatStayedUpIsBehind(t *testing.T) {
	t.Parallel()
	waitsIf := func(leaderPauses bool) error {
		const long = shard.DefaultAbsentAfter + 2*time.Second
		w := plainWorld(t, 1, func(s *settings) { s.aim, s.awayAfter = aimAt(5), time.Hour })
		w.setReplicas("", 5)
		w.rest()
		leader := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(leader)
		paused, stayed, demoted, dead := []*machine{leader, others[0]}, others[1], others[2], others[3]
		if !leaderPauses {
			paused[0], stayed = stayed, leader
		}

		mend := w.cutOffTogether([]*machine{demoted})
		w.await("the demotion", func() bool {
			_, group, _ := stayed.process.stored(api.CatalogShard)
			return membership.Find(group.Voters, group.Demoted).GetNode() == demoted.disk.node
		})
		w.sleep(time.Second)
		switchOff(dead)
		for _, m := range paused {
			m.process.freeze(long)
		}
		w.sleep(time.Second)
		mend()

		if w.sleep(2 * long); w.leadsAndAnswers(api.CatalogShard, w.machines...) {
			return nil
		}
		if !slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return slices.Equal(r.WaitingFor, []api.NodeID{dead.disk.node}) }) {
			w.fail("the reports do not show the wait: %v", w.reports())
		}
		if w.giveUp(dead); !w.leadsAndAnswers(api.CatalogShard, w.machines...) {
			w.fail("a give-up does not end the wait")
		}
		return errors.New("four of five run, and wait for the dead machine")
	}
	if err := waitsIf(false); err != nil {
		t.Fatalf("if the leader stays up: %v", err)
	}
	xfail.Known(t, "a catalog waits if its only voter that stayed up is behind", waitsIf(true))
}
