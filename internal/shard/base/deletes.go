package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const deletePlaces = 1024

// lastDeletes tells an import that is resumed late whether an absent record may have been written and deleted (cli/bulk/forgotten.go).
// Keys share its places by their hashes. It is not replicated, and takes no memory until a replica has applied a delete.
type lastDeletes struct{ places *[deletePlaces]api.LSN }

func (d *lastDeletes) note(key []byte, at api.LSN) {
	if d.places == nil {
		d.places = new([deletePlaces]api.LSN)
	}
	d.places[schema.Hash(key)%deletePlaces] = at
}

// of returns an LSN after which no delete of a key has been noted.
func (d *lastDeletes) of(key []byte) api.LSN {
	if d.places == nil {
		return 0
	}
	return d.places[schema.Hash(key)%deletePlaces]
}
