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
	for _, f := range d.LowerFloors {
		if f.Trimmed = trimmedBelow(f); d.Trimmed == nil {
			f.Trimmed = nil // A rank that is not raised must not be kept.
		}
	}
	space.Scan([]byte{Prefix}, KeyAt(d.LimitUs+1), false, func(key, value []byte) bool {
		at := timeOfRow(key)
		if at != d.DropThroughUs && (d.DroppedBytes >= MaxDropBytes || at > d.ThroughUs && d.DroppedBytes >= d.Excess) {
			return false
		}
		d.DropFromUs, d.DropThroughUs = cmp.Or(d.DropFromUs, at), at
		d.DroppedBytes += uint64(len(key) + len(value))
		if f := d.floorAt(hashOfRow(key)); f != nil {
			f.TimeUs = max(f.TimeUs, at)
		}
		return true
	})
	if d.DropThroughUs == 0 {
		d.LowerFloors, d.Trimmed = nil, nil
	} else if d.Trimmed != nil {
		d.raiseTrimmed(space)
	}
}

// floorAt returns the lower floor of a hash, or nil.
func (d *Drop) floorAt(hash uint64) *wire.Floor {
	at, _ := slices.BinarySearchFunc(d.LowerFloors, hash, func(f *wire.Floor, hash uint64) int {
		return cmp.Compare(f.Span.Last, hash)
	})
	if at < len(d.LowerFloors) && d.LowerFloors[at].Span.First <= hash {
		return d.LowerFloors[at]
	}
	return nil
}

// raiseTrimmed goes backwards through the changes that are dropped, so that it decodes only the last ones of each floor.
// No floor's rank is above the shard's.
func (d *Drop) raiseTrimmed(space kv.Reader) {
	r := Reader{table: d.Table}
	space.Scan(KeyAt(d.DropFromUs), KeyAt(d.DropThroughUs+1), true, func(key, value []byte) bool {
		f := d.floorAt(hashOfRow(key))
		if timeOfRow(key) < cmp.Or(f.GetTrimmed(), d.Trimmed).TimeUs {
			return len(d.LowerFloors) > 0
		}
		if c := r.decode(key, value); !changefeed.ChangesNothing(c) {
			rank := changefeed.RankOf(c)
			if d.Trimmed = changefeed.Higher(d.Trimmed, rank); f != nil {
				f.Trimmed = changefeed.Higher(f.Trimmed, rank)
			}
		}
		return true
	})
}
