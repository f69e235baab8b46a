package host

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// After a start a damaged segment is kept for this long, since another node may lack the entries that it still has.
const keepDamagedFor = time.Minute

// compact drops the log's oldest segments. An entry may go only when the state
// that it led to is durable: save, flush the engine, move what is still needed
// out of the segments, sync that, and only then delete them. It waits, within
// a bound, for the followers that are catching up from them.
func (c *control) compact() {
	cfg := &c.host.cfg
	segment, excess := cfg.Logs.Excess()
	// If the engine began its own flush just before, ours would wait for that and then follow it at once. Each flush
	// deepens level 0, and the log would meanwhile outgrow its spare files. So one flush serves both.
	if !excess && cfg.FlushIsNear != nil && cfg.FlushIsNear() {
		segment, excess = cfg.Logs.NearExcess()
		shortcut.TookIf(excess && !c.compacting, shortcut.SharedFlush)
	}
	if !excess && c.Now() > keepDamagedFor && c.host.Stats().Damaged == 0 {
		segment, excess = cfg.Logs.DamagedSegment()
	}
	if !excess || c.compacting {
		return
	}
	c.compacting = true
	evacuate := make([]func(uint64), len(c.host.workers))
	drop := func() {
		c.Offload(func() {
			if err := cfg.Logs.DropThrough(segment); err != nil {
				cfg.Fatal(err)
			}
		}, func() { c.compacting = false })
	}
	move := func() {
		c.onWorkers(func(i int, w *worker, done func()) {
			evacuate[i](segment)
			w.replicas.AfterSync(done)
		}, func() {
			c.log.Evacuate(segment, 0)
			c.sync(drop)
		})
	}
	save := func() {
		c.onWorkers(func(i int, w *worker, done func()) {
			evacuate[i] = w.replicas.Save()
			done()
		}, func() { c.Offload(cfg.Engine.Flush, move) })
	}
	needed := make([]bool, len(c.host.workers))
	c.onWorkers(func(i int, w *worker, done func()) {
		needed[i] = w.replicas.NeedsLog(segment)
		done()
	}, func() {
		c.compacting = !slices.Contains(needed, true) || cfg.Logs.Overfull()
		if c.compacting {
			save()
		}
	})
}

// onWorkers runs step on every worker's lane, and then next on this one.
func (c *control) onWorkers(step func(i int, w *worker, done func()), next func()) {
	left := len(c.host.workers)
	done := func() {
		c.lane.Post(func() {
			left--
			if left == 0 {
				next()
			}
		})
	}
	for i, w := range c.host.workers {
		w.lane.Post(func() { step(i, w, done) })
	}
}
