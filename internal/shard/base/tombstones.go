package base

import (
	"bytes"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A delete's undo record is the whole record, and a full disk has no room for that second copy. So there the
// record's rows stay where they are, and stand in for the undo record. A third row, the tombstone, hides them from all but
// retries. A write that creates the record again adds data anyway, so it leaves the undo record that the delete did not.
// Otherwise the leader purges the three rows, once no result that is kept can lead to them.
//
// Scans must step over hidden rows, which is why a disk with room gets the undo record instead.

const (
	// The leader looks at so many tombstones in a tick, and rests after the last one.
	purgeRows = 256
	purgeRest = time.Second
	// A hidden row counts as so many bytes of a reply, which thus ends after about a thousand.
	hiddenRowBytes = 1 << 10
)

// purger is a leader's way through the tombstones.
type purger struct {
	leader   *leader
	from     []byte
	dueAt    time.Duration
	proposed bool
}

// hasTombstone reads by way of the space, or of the leader's cache.
func (m *machine) hasTombstone(key []byte, get func(rowKey []byte) []byte) bool {
	return m.state.Tombstones > 0 && len(get(m.rowKey(tombstonePrefix, key))) > 0
}

// replaceTombstone makes a commit that creates a record take the place of a hidden one.
func (l *leader) replaceTombstone(c *wire.Commit) {
	// The tombstone says for how long the record is needed, since its delete may have answered with it too.
	var t wire.Tombstone
	wire.MustReread(&t, l.load(l.rowKey(tombstonePrefix, c.Key)))
	hidden := &wire.Stored{}
	c.HadTombstone, c.HadPatch = true, l.readRows(hidden, c.Key) != nil
	if hidden.UndoBeforeEpoch = t.UndoBeforeEpoch; l.needsUndo(hidden) {
		c.Undo = &wire.Undo{Version: hidden.Version, Record: hidden.Record}
	}
}

// tick holds each key's latch until its purge is applied, as a write does, so the two never cross.
func (p *purger) tick(now time.Duration) {
	l := p.leader
	// A purge has no LSN, so a parent could not note it in its dirty log. The children purge instead.
	if l.state.Tombstones == 0 || l.state.Dirty != nil || p.proposed || now < p.dueAt {
		return
	}
	var (
		purge   wire.BaseCommand
		holders []*locks.Guard
		next    []byte
		seen    int
	)
	l.space.Scan(append([]byte{tombstonePrefix}, p.from...), []byte{tombstonePrefix + 1}, false, func(row, value []byte) bool {
		key := bytes.Clone(row[1:])
		if seen++; seen > purgeRows {
			next = key
			return false
		}
		var t wire.Tombstone
		wire.MustReread(&t, value)
		// Epochs stand still while no result is kept.
		needed := l.idempotencyRecords() > 0 && t.UndoBeforeEpoch > l.state.Epochs[0].Number
		if holder := (&locks.Guard{Key: key}); !needed && l.locks.TryAcquire(holder) {
			holders = append(holders, holder)
			purge.Purge = append(purge.Purge, key)
		}
		return true
	})
	if p.from = next; next == nil {
		p.dueAt = now + purgeRest
	}
	if holders == nil {
		return
	}
	p.proposed = true
	l.propose(&purge, func(any) {
		p.proposed = false
		for _, holder := range holders {
			l.removeRows(holder.Key, true, l.records.Forget)
			l.locks.Release(holder)
		}
	})
}

// purge never touches a record that has no tombstone.
func (m *machine) purge(keys [][]byte) {
	if m.state.Dirty != nil {
		return
	}
	for _, key := range keys {
		row := m.space.Get(m.rowKey(tombstonePrefix, key))
		if row == nil {
			continue
		}
		var t wire.Tombstone
		wire.MustReread(&t, row)
		m.state.Tombstones--
		if t.HasPatch {
			m.state.Patches--
		}
		m.removeRows(key, t.HasPatch, m.space.Delete)
	}
}

func (m *machine) removeRows(key []byte, patched bool, remove func(key []byte)) {
	remove(m.rowKey(recordPrefix, key))
	remove(m.rowKey(tombstonePrefix, key))
	if patched {
		remove(m.rowKey(patchPrefix, key))
	}
}
