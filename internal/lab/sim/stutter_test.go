package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/checker"
)

// stutter lets every process run only for turns of 30 to 60 ms, with stops of some mean length, as a starved machine does.
func (w *world) stutter(meanStop, length time.Duration) {
	end := w.now + length
	for _, p := range w.processes() {
		var stop func()
		stop = func() {
			if d := min(w.upTo(2*meanStop), end-w.now); d > 0 {
				p.freeze(d)
				w.after(d+between(w.schedule, 30*time.Millisecond, 60*time.Millisecond), stop)
			}
		}
		stop()
	}
}

// Nodes that are stopped for this long count as down, so nothing is promised meanwhile but right answers.
func TestAClusterThatWasStarvedHealsUnaided(t *testing.T) {
	t.Parallel()
	for seed, meanStop := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 550 * time.Millisecond, 700 * time.Millisecond} {
		w, load := worldWithTables(t, uint64(seed+1), 3)
		load.startClients()
		w.stutter(meanStop, time.Minute)
		w.sleep(time.Minute)
		load.stopped = true
		fed := w.now
		if w.settle("after the stops"); w.gaveUp {
			w.fail("after stops of %v the cluster needed an operator", meanStop)
		}
		t.Logf("after stops of %v it settled in %v", meanStop, w.now-fed)
		w.await("the clients to finish", func() bool { return load.running == 0 })
		if err := checker.History(&w.history, checker.Options{WholePages: w.maxChecked == 0}).Err(); err != nil {
			t.Error(err)
		}
	}
}
