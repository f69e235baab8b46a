package schema

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"github.com/ledgerline/ledgerline/api"
)

// Prepared is a table's definition, with each of its indexes prepared for use. No part of it may be changed.
//
// All of a node's replicas that have logged the same definition share one. Every request reads a few dozen small parts
// of it, and one copy stays in the processor's caches, where a copy for each shard would not.
type Prepared struct {
	Table   *api.Table
	Primary *Index
	// Locals and Indexes are in the order of the table's own lists.
	Locals, Indexes []*Index
}

// prepared has a weak.Pointer to each Prepared that is in use, by the hash of its encoded table.
var prepared sync.Map

// Prepare returns the Prepared of a table. It may keep the table, which must not be changed afterwards.
// The result is shared for as long as somebody holds it.
func Prepare(table *api.Table) *Prepared {
	encoded, _ := table.MarshalVT() // It cannot fail.
	key := sha256.Sum256(encoded)
	if known, ok := prepared.Load(key); ok {
		if p := known.(weak.Pointer[Prepared]).Value(); p != nil {
			return p
		}
	}
	p := &Prepared{Table: table, Primary: Primary(table)}
	for _, x := range table.LocalIndexes {
		p.Locals = append(p.Locals, NewIndex(table, x.Definition))
	}
	for _, x := range table.Indexes {
		p.Indexes = append(p.Indexes, NewIndex(table, x.Definition))
	}
	pointer := weak.Make(p)
	prepared.Store(key, pointer) // If two lanes race to here, each has a copy of its own, which does no harm.
	runtime.AddCleanup(p, func(key [sha256.Size]byte) { prepared.CompareAndDelete(key, pointer) }, key)
	return p
}
