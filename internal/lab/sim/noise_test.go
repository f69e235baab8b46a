package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// disturb stops every process for about a seventh of its time, as a shared host does: a little always, and half in spells.
func (w *world) disturb() {
	about := func(mean time.Duration) time.Duration { return time.Duration(w.rand.ExpFloat64() * float64(mean)) }
	for _, p := range w.processes() {
		inSpell, phaseEnd := false, w.now+w.upTo(12*time.Second)
		var stop func()
		stop = func() {
			if w.now >= phaseEnd {
				if inSpell = !inSpell; inSpell {
					phaseEnd = w.now + between(w.schedule, time.Second, 3*time.Second)
				} else {
					phaseEnd = w.now + between(w.schedule, 4*time.Second, 20*time.Second)
				}
			}
			stopped, running := about(30*time.Millisecond), about(400*time.Millisecond)
			if inSpell {
				stopped, running = about(70*time.Millisecond), about(70*time.Millisecond)
			}
			stopped = min(stopped, 300*time.Millisecond)
			p.freeze(stopped)
			w.after(stopped+running+time.Millisecond, stop)
		}
		stop()
	}
}

func (w *world) changes(causes ...cause.LeaderChange) (count uint64) {
	for _, p := range w.processes() {
		for _, c := range causes {
			count += uint64(p.host.Causes().Changed(c))
		}
	}
	return count
}

func TestWhereAllNodesStallNothingMovesButARealFaultIsStillMet(t *testing.T) {
	t.Parallel()
	moves := []cause.LeaderChange{cause.ElectedLeaderDown, cause.ElectedLeaderSick, cause.HandOverSick, cause.HandOverLaneBusy}
	w := newRush(t, 3)
	w.disturb()
	w.run(15 * time.Second) // They learn of the noise.
	before, detoured := w.changes(moves...), 0
	for range 400 {
		w.run(50 * time.Millisecond)
		for _, p := range w.processes() {
			for _, other := range w.processes() {
				if p.host.Detoured(other.node) {
					detoured++
				}
			}
		}
	}
	if moved := w.changes(moves...) - before; moved > 0 || detoured > 0 {
		t.Errorf("%d leaders moved, and a detour was seen %d times", moved, detoured)
	}

	w.truths[w.table.Indexes[0].Ranges[0].Shard].leader().machine.process.freeze(time.Minute)
	before = w.elections()
	if w.run(1200 * time.Millisecond); w.elections() == before {
		t.Error("a frozen leader was not replaced")
	}
}
