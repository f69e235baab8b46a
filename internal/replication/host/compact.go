package host

import (
	"slices"
	"time"
)

// After a start a damaged segment is kept for this long, since another node may lack the entries that it still has.
const keepDamagedFor = time.Minute

// compact drops the log's oldest segments. An entry may go only when the state
// that it led to is durable: save, flush the engine, move what is still needed
// out of the segments, sync that, and only then delete them. It waits, within
// a bound, for the followers that are catching up from them.
func (k *keeper) compact() {
	cfg := &k.host.cfg
	segment, excess := cfg.Logs.Excess()
	if !excess && k.Now() > keepDamagedFor && k.host.Stats().Damaged == 0 {
		segment, excess = cfg.Logs.DamagedSegment()
	}
	if !excess || k.compacting {
		return
	}
	k.compacting = true
	evacuate := make([]func(uint64), len(k.host.workers))
	drop := func() {
		k.Offload(func() {
			if err := cfg.Logs.DropThrough(segment); err != nil {
				cfg.Fatal(err)
			}
		}, func() { k.compacting = false })
	}
	move := func() {
		k.onWorkers(func(i int, w *worker, done func()) {
			evacuate[i](segment)
			w.replicas.AfterSync(done)
		}, func() {
			k.log.Evacuate(segment, 0)
			k.sync(drop)
		})
	}
	save := func() {
		k.onWorkers(func(i int, w *worker, done func()) {
			evacuate[i] = w.replicas.Save()
			done()
		}, func() { k.Offload(cfg.Engine.Flush, move) })
	}
	needed := make([]bool, len(k.host.workers))
	k.onWorkers(func(i int, w *worker, done func()) {
		needed[i] = w.replicas.NeedsLog(segment)
		done()
	}, func() {
		if k.compacting = !slices.Contains(needed, true) || cfg.Logs.Overfull(); k.compacting {
			save()
		}
	})
}

// onWorkers runs step on every worker's lane, and then next on this one.
func (k *keeper) onWorkers(step func(i int, w *worker, done func()), next func()) {
	left := len(k.host.workers)
	done := func() {
		k.lane.Post(func() {
			if left--; left == 0 {
				next()
			}
		})
	}
	for i, w := range k.host.workers {
		w.lane.Post(func() { step(i, w, done) })
	}
}
