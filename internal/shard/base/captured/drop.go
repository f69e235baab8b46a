package captured

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// MaxDropBytes is about how much one step drops at most.
const MaxDropBytes = 4 << 20

// Drop finds the oldest changes, off the lane: those up to a time, and further ones until it has an excess of bytes.
type Drop struct {
	// No change after LimitUs is dropped, whatever the excess.
	ThroughUs, LimitUs int64
	Excess             uint64
	Table              *api.Table
	// The Advance begins with copies of the shard's lower floors, and with its trimmed rank if that is to be kept.
	wire.Advance
}

// Read fills in the part of the Advance that says what to drop.
func (d *Drop) Read(space kv.Reader) {
	space.Scan([]byte{Prefix}, KeyAt(d.LimitUs+1), false, func(key, value []byte) bool {
		at := timeOfRow(key)
		if at != d.DropThroughUs && (d.DroppedBytes >= MaxDropBytes || at > d.ThroughUs && d.DroppedBytes >= d.Excess) {
			return false
		}
		d.DropFromUs, d.DropThroughUs = cmp.Or(d.DropFromUs, at), at
		d.DroppedBytes += uint64(len(key) + len(value))
		d.raiseFloor(hashOfRow(key), at)
		return true
	})
	if d.DropThroughUs == 0 {
		d.LowerFloors, d.Trimmed = nil, nil
	} else if d.Trimmed != nil {
		d.raiseTrimmed(space)
	}
}

func (d *Drop) raiseFloor(hash uint64, timeUs int64) {
	at, _ := slices.BinarySearchFunc(d.LowerFloors, hash, func(f *wire.Floor, hash uint64) int {
		return cmp.Compare(f.Span.Last, hash)
	})
	if at < len(d.LowerFloors) && d.LowerFloors[at].Span.First <= hash {
		d.LowerFloors[at].TimeUs = max(d.LowerFloors[at].TimeUs, timeUs)
	}
}

// raiseTrimmed goes back through the changes that are dropped, as far as the last time at which a record changed.
func (d *Drop) raiseTrimmed(space kv.Reader) {
	r := Reader{table: d.Table}
	space.Scan(KeyAt(d.DropFromUs), KeyAt(d.DropThroughUs+1), true, func(key, value []byte) bool {
		if timeOfRow(key) < d.Trimmed.TimeUs {
			return false
		}
		if c := r.decode(key, value); !changefeed.ChangesNothing(c) {
			d.Trimmed = changefeed.Higher(d.Trimmed, changefeed.RankOf(c))
		}
		return true
	})
}
