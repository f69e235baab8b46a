package base

import (
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write's memory is used again for a later write, of any shard, as soon as it has left its key's line. That covers its
// key, its commit, and the commit's mutations with their bytes. So whatever outlasts the write must be a copy: an
// answer, a message to another shard, a timer. Records are not part of that memory, since answers often have them.

// slot is what a write keeps from one use to the next. The zero value is ready.
type slot struct {
	command wire.BaseCommand
	parts   wire.CommitSlot
	arena   arena
	// The write's callbacks are made once, since each would otherwise be an allocation.
	onTurn, onRevealed func()
	onApplied          func(result any)
}

// arenaBytes is enough for the key and the entries of most writes.
const arenaBytes = 512

var spareWrites sync.Pool

func newWrite(req *shard.Request, op *api.WriteRequest) *write {
	w, _ := spareWrites.Get().(*write)
	if w == nil {
		w = &write{}
		w.slot = slot{arena: make(arena, 0, arenaBytes), onTurn: w.takeTurn, onRevealed: w.revealed, onApplied: w.applied}
	}
	w.req, w.WriteRequest = req, op
	return w
}

// recycle gives a write's memory back, unless something may still point to it.
func (w *write) recycle() {
	if w.pinned {
		return
	}
	if invariant.On { // Whoever has kept some of these bytes then fails in tests, and not only under load.
		for i := range w.slot.arena {
			w.slot.arena[i] = 0xDB
		}
	}
	w.slot.parts.Reset()
	w.slot.arena = wire.Emptied(w.slot.arena)
	w.resetAttempt()
	w.call = call{}
	spareWrites.Put(w)
}

// resetAttempt forgets the last attempt, but keeps the memory of its lists.
func (w *write) resetAttempt() {
	clear(w.leaves[:cap(w.leaves)]) // These point into a leader, which a spare write must not keep alive.
	clear(w.elsewhere[:cap(w.elsewhere)])
	clear(w.removals)
	w.attempt = attempt{
		intended: w.intended[:0], leaves: w.leaves[:0], removals: w.removals[:0], elsewhere: w.elsewhere[:0],
	}
}

// arena holds a write's short strings of bytes, one after another. If it grows, the earlier ones stay where they were.
type arena []byte

// keep takes the arena with something appended, and returns what was appended.
func (a *arena) keep(extended []byte) []byte {
	added := slices.Clip(extended[len(*a):])
	*a = extended
	return added
}
