package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that takes itself for a learner reports no log to one that recovers, so no commit may rest on it.
// The third voter is parted from the shard, so the change stays undecided while the replica that it concerns is back.
func TestAReplicaIsSentNothingWhileItsVoteIsBeingChanged(t *testing.T) {
	for _, kind := range []membership.Change{membership.Demote, membership.Promote} {
		w, _ := worldWithTables(t, 1, 3)
		w.sleep(5 * time.Second) // Leaderships have settled.
		id, leader, followers := w.baseShardWith()
		absent, third := followers[0], followers[1]
		absent.crash(false)
		if w.sleep(time.Second); kind == membership.Promote {
			w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		}
		third.parted = id
		if kind == membership.Demote {
			w.sleep(shard.DefaultAbsentAfter)
		}
		absent.boot()
		w.sleep(time.Second)
		if _, _, pending := leader.process.stored(id); !slices.ContainsFunc(pending, func(c *wire.GroupChange) bool { return kindOf(c) == kind }) {
			t.Errorf("the leader does not hold change %d undecided, but %v", kind, pending)
		}
		if _, group, pending := absent.process.stored(id); group.GetIndex() > 1 || len(pending) > 0 {
			t.Errorf("the replica was sent entries while change %d of its vote was undecided", kind)
		}
		third.parted = 0
		w.serves("with all three")
	}
}
