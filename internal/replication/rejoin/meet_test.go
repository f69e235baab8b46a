package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The others have applied a restart at entry 3, in term 2. It names no incarnation of this replica, which had not
// rebooted.
func TestWhoseUncommittedEntriesHavePassedARestart(t *testing.T) {
	restart := &wire.Restart{Id: 9, Term: 2, Index: 3}
	for name, c := range map[string]struct {
		// The term of its entries 2 and 3, and what the latter holds.
		term            api.Term
		third           *wire.GroupChange
		current, passed bool
	}{
		"a rebooted disk with other entries there": {3, nil, false, true},
		"a current one, of a deposed leader":       {3, nil, true, false},
		"a rebooted one that has logged it":        {2, &wire.GroupChange{Restart: restart}, false, false},
	} {
		r := ofThree()
		r.logs(c.term, nil)
		r.logs(c.term, c.third)
		if !c.current {
			r.meta.NormalIn = 0
		}
		if shares := r.heedsSecond(&wire.Lineage{Restarts: []*wire.Restart{restart}, Trusted: true}); shares == c.passed {
			t.Errorf("%s shares their history: %t", name, shares)
		}
	}
}

// The hole may have swallowed the restart by which it would find the other stale.
func TestADamagedReplicaRefusesADiskThatWentOnFromAnotherCopyOfIt(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.meta.Damaged, r.meta.Nonces = true, []uint64{5}
	for nonce, want := range map[uint64]bool{5: true, 6: false} {
		restart := &wire.Restart{Id: 9, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: nonce}}}
		if r.heedsSecond(&wire.Lineage{Restarts: []*wire.Restart{restart}}) != want {
			t.Errorf("it has lived through incarnation 5, and heeds a disk that names %d: %t", nonce, !want)
		}
	}
}

// The catalog has dropped this replica, and its shard has been restored without it. Its machine has not rebooted, and
// its view still lists it.
func TestACurrentReplicaThatHasCommittedPastARestartTakesNothingFromThatHistory(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.logs(2, nil)
	r.fake.commit = 3
	for index, want := range map[uint64]bool{3: false, 5: true} {
		if r.heedsSecond(&wire.Lineage{Restarts: []*wire.Restart{{Id: 9, Term: 2, Index: index}}, Trusted: true}) != want {
			t.Errorf("it has committed three entries, and heeds a replica with a restart at %d: %t", index, !want)
		}
	}
}

// A later plan may list members that have the shard.
func TestAShardBeginsAnewOnlyByTheLatestPlan(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		r := newRig(&api.Shard{Members: members("a")})
		r.record.Kind, r.fake.standing.Confirmed = api.Shard_INDEX, confirmed
		r.RecoverAgain()
		if r.foundAnew(); r.fake.founded != confirmed {
			t.Errorf("its plan is confirmed: %t, and it has founded the shard: %t", confirmed, !confirmed)
		}
	}
}

// Each side of a partition has given the other up. Neither merges the other's vector, so their exchange would never
// end.
func TestAVectorOfAReplicaThatWasGivenUpGetsNoAnswer(t *testing.T) {
	r := ofThree()
	r.markGivenUp(2, 1)
	for from, want := range map[api.ReplicaID]int{2: 0, 3: 1} {
		r.fake.sent = nil
		r.ReceiveVector(api.NodeID(from), &wire.CrashVector{From: from, To: r.self, Lineage: &wire.Lineage{Trusted: true}}, 0)
		if len(r.fake.sent) != want {
			t.Errorf("replica %d got %d answers", from, len(r.fake.sent))
		}
	}
}

// It was told of a history that has been abandoned since. The present one's voters are no longer listed, so they do not
// pass for harmless.
func TestAnEmptyReplicaTakesTheHistoryThatFollowsItsPlan(t *testing.T) {
	for name, c := range map[string]struct {
		behind                    uint64
		current, confirmed, taken bool
	}{
		"a current disk that follows the latest plan": {0, true, true, true},
		"one that follows an earlier plan":            {1, true, true, false},
		"a disk that may be old":                      {0, false, true, false},
		"one that follows a plan that may be old":     {0, true, false, false},
	} {
		r := newRig(&api.Shard{Members: members("ad")})
		r.fake.standing = shard.Standing{Confirmed: c.confirmed}
		r.meta.Restarts = []*wire.Restart{{Id: 5, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: 2, Number: 1, Nonce: 77}}}}
		answer := &wire.RejoinAnswer{
			From: 2, To: r.self, Current: c.current, Lineage: &wire.Lineage{}, Vector: []*wire.Incarnation{{Replica: 2, Number: 2}},
			Group: &wire.Group{Voters: members("b"), Index: 15, PlacementVersion: r.plan().Version - c.behind},
		}
		if r.ReceiveAnswer(2, answer); (r.vector.of(2) != nil) != c.taken {
			t.Errorf("it takes the vector of %s: %t", name, !c.taken)
		}
	}
}

// The view lists no node 2, and nothing watches it.
func TestAnUnconfirmedReplicaForgetsTheGroupOfALostNodeOnceItsViewIsConfirmed(t *testing.T) {
	r := newRig(&api.Shard{Members: members("ac"), Founders: members("a")})
	r.meta.NormalIn = 0
	r.RecoverAgain()
	r.ReceiveAnswer(2, &wire.RejoinAnswer{From: 2, To: r.self, Vector: r.Vector(), Group: &wire.Group{Voters: members("b"), Index: 9}})
	for _, confirmed := range []bool{false, true} {
		r.fake.standing = shard.Standing{Confirmed: confirmed}
		if r.Advance(); (r.newestGroup(r.facts()).Index == 9) == confirmed {
			t.Errorf("its view is confirmed: %t, and it goes by the lost group: %[1]t", confirmed)
		}
	}
}

// Such an answer only repeats the question's vector, which the asker may have found stale and dropped since.
func TestAnAnswerForAnAbsentReplicaBringsNoVector(t *testing.T) {
	for _, isAbsent := range []bool{false, true} {
		r := newRig(&api.Shard{Members: members("abc")})
		r.RecoverAgain()
		r.ReceiveAnswer(2, &wire.RejoinAnswer{From: 2, To: r.self, Absent: isAbsent, Vector: []*wire.Incarnation{{Replica: 3, Number: 7}}})
		if (r.vector.of(3) != nil) == isAbsent {
			t.Errorf("the answer is for an absent replica: %t, and its vector is taken: %[1]t", isAbsent)
		}
	}
}

// The shard will not go on from that one, so this may be the best copy that is left.
func TestAReplicaDoesNotEmptyItselfForOneThatWasGivenUp(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		r := ofThree()
		r.logs(2, nil)
		r.meta.NormalIn, r.fake.standing = 0, shard.Standing{Confirmed: true}
		restart := &wire.Restart{Id: 9, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: 6}}}
		r.heedsSecond(&wire.Lineage{Restarts: []*wire.Restart{restart}, Trusted: true, GivenUp: givenUp})
		if r.fake.emptied == givenUp {
			t.Errorf("the other is given up: %t, and it empties itself: %[1]t", givenUp)
		}
	}
}

// The same where that disk may be old, and only the view says that it was given up and dropped.
func TestAReplicaDoesNotEmptyItselfForAnOldDiskThatIsWrittenOff(t *testing.T) {
	for writtenOff, empties := range map[api.ReplicaID]bool{2: false, 9: true} {
		r := newRig(&api.Shard{Members: members("ac"), Founders: members("abc"), WrittenOff: []api.ReplicaID{writtenOff}})
		r.logs(2, nil)
		r.meta.NormalIn, r.fake.standing = 0, shard.Standing{Confirmed: true}
		restart := &wire.Restart{Id: 9, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: 6}}}
		r.heedsSecond(&wire.Lineage{Restarts: []*wire.Restart{restart}})
		if r.fake.emptied != empties {
			t.Errorf("replica %d is written off, and it empties itself: %t", writtenOff, !empties)
		}
	}
}

// It may seem stale only for what it has lost. The end of a log of another history must not pass for that.
func TestADamagedReplicaThatStartsAfreshRemembersWhoseEntriesItLost(t *testing.T) {
	r := ofThree()
	r.meta.Damaged, r.meta.FormerEnd = true, &wire.LogEnd{Term: 2, Index: 9}
	r.meta.LoggedUnder = []*wire.Incarnation{{Replica: 2, Number: 1, Nonce: 7}}
	r.giveWay(nil)
	if meta := r.meta; meta.FormerEnd != nil && livedThrough(2, []uint64{8}, meta.LoggedUnder) {
		t.Error("another copy of a peer's disk may make up for what it has lost")
	}
}

func TestWhenAStaleCatalogDoesWithoutTheRestOfItsPoll(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*rig, *wire.Lineage)
		givesWay bool
	}{
		"only a dead node is unheard": {func(*rig, *wire.Lineage) {}, true},
		"the accuser was absent":      {func(_ *rig, l *wire.Lineage) { l.Present = false }, false},
		"the accuser may be old":      {func(_ *rig, l *wire.Lineage) { l.Trusted = false }, false},
		"a running node is unheard":   {func(r *rig, _ *wire.Lineage) { r.fake.down = 0 }, false},
		"the poll has just begun":     {func(r *rig, _ *wire.Lineage) { r.staleSince = r.fake.now }, false},
	} {
		r, accuser := ofThree(), &wire.Lineage{Trusted: true, Present: true}
		r.record.Shard, r.fake.now, r.staleUntil = api.CatalogShard, pollFor, 2*pollFor
		r.fake.standing.Unheard, r.fake.down, r.fake.watched = []api.NodeID{3}, 3, true
		if c.change(r, accuser); r.isKnownToStay(accuser) != c.givesWay {
			t.Errorf("if %s, it gives way: %t", name, !c.givesWay)
		}
	}
}
