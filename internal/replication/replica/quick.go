package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/sys/trial"
)

// A round needs only a majority, and each further follower costs two packets, which is more than the lookup itself does.
// So a leader asks all of them only now and then. If a majority answers that round quickly, it asks only those until
// the next time, or until they keep a round waiting. Across a slow network it always asks all.
//
// This decides only who is asked. What a round must hear is in barrier.go. journal/speed/packets-of-a-busy-lane.md has
// the measurements.

const (
	// Followers count as quick if they answer within quickAnswer, and no longer once they have taken slowAnswer.
	quickAnswer = 400 * time.Microsecond
	slowAnswer  = 2 * quickAnswer
)

type quickFollowers struct {
	// allAskedAt is when a round last went to all. The others' clocks must be read too, to stay fresh.
	allAskedAt time.Duration
	// The first answers to the round `contest`, which began at contestAt, choose the quick followers. It is 0 once they have.
	contest   uint64
	contestAt time.Duration
	// watched is the round that the timer will look at, or 0 if that is not set.
	watched uint64
	// onTimer is made once, since it would otherwise be an allocation for each round.
	onTimer func()
}

// chooseAsked is called as a round begins, and reports whether that goes to all voters.
func (t *term) chooseAsked(now time.Duration) (all bool) {
	q, round := &t.rounds.quick, t.rounds.round
	isQuick := func(id api.ReplicaID) bool { return id == t.r.id || t.follower(id).quick }
	if now-q.allAskedAt < peerclock.Interval && !t.isAlone() && t.majority(isQuick) {
		t.watchRound()
		cNarrow.Add(1)
		return false
	}
	t.forgetQuick()
	if q.allAskedAt = now; q.contest == 0 || now-q.contestAt > kQuick.Micros() {
		q.contest, q.contestAt = round, now
	}
	cAll.Add(1)
	return true
}

func (t *term) forgetQuick() {
	for _, f := range t.followers {
		f.quick = false
	}
}

// noteQuick is called when a barrier's round has heard enough.
func (t *term) noteQuick() {
	q := &t.rounds.quick
	if q.contest == 0 || !t.confirmedByMajority(q.contest) {
		return
	}
	if t.Now()-q.contestAt <= kQuick.Micros() {
		for _, f := range t.followers {
			f.quick = f.confirmed >= q.contest
		}
	}
	q.contest = 0
}

// watchRound sets the timer for the latest round, unless it is set for an earlier one.
func (t *term) watchRound() {
	q := &t.rounds.quick
	if q.watched != 0 {
		return
	}
	if q.onTimer == nil {
		q.onTimer = t.checkWatched
	}
	q.watched = t.rounds.round
	t.r.set.Lane.After(t.rounds.sentAt+2*kQuick.Micros()-t.Now(), q.onTimer)
}

func (t *term) checkWatched() {
	c, q := &t.rounds, &t.rounds.quick
	watched := q.watched
	q.watched = 0
	switch {
	case !t.current() || q.contest != 0: // All have been asked since.
	case !t.confirmedByMajority(watched), len(c.waiting) > 0 && c.waiting[0].round <= watched:
		t.forgetQuick()
		t.wantRound()
		cHedge.Add(1)
	case c.round > watched:
		t.watchRound()
	}
}

var kQuick, cAll, cNarrow, cHedge = trial.New("quick", 400), trial.NewCounter("all"), trial.NewCounter("narrow"), trial.NewCounter("hedge")
