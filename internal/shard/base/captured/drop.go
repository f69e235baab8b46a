package captured

import (
	"cmp"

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
		return true
	})
}
