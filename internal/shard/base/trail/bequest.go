package trail

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Bequeath adds a child's share of some more bytes of its parent's trail to the answer to a pull.
//
// Each entry goes to just one child, that of its first key here. A comparison that met it twice would take it for another
// transaction, which the other shards lack. A step waits for one whole trail at most, so one that grows faster than it is
// copied loses entries, and never keeps the step from ending. Behind the seal writes wait for the copy, so
// that waits for no trail at all. The child's report says from when on it is complete.
func (r Rows) Bequeath(space kv.Reader, pulled *wire.Pulled, bytes int, sealed bool, isChilds func(key []byte) bool) {
	to := pulled.To
	page, size := r.read(space, to.TrailNext, bytes), 0
	for _, entry := range page.Entries {
		size += entry.SizeVT()
		entry.Ancestor = cmp.Or(entry.Ancestor, to.Parent)
		first := slices.IndexFunc(entry.Writes, func(w *api.TrailWrite) bool { return w.Shard == entry.Ancestor })
		if isChilds(entry.Writes[first].Key) {
			pulled.Trail = append(pulled.Trail, entry)
		}
	}
	to.TrailNext, to.TrailRead = page.Next, to.TrailRead+uint64(size)
	pulled.More = pulled.More || !sealed && size >= bytes && to.TrailRead < keptBytes+2*trimBytes
}
