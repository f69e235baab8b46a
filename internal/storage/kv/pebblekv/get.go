package pebblekv

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// Pebble's Get takes it that a key exists, and so does not look at the Bloom filters of the last level. Each insert
// under a random key would then read a block from the disk only to learn that the key is new. An iterator does use
// those filters, which are small enough to stay in memory, but it opens every level even if the first has the key.
// So a family of keys is read by an iterator for as long as its gets keep finding nothing.

// One absent key in so many gets makes the filters worth reading.
const getsPerAbsentKey = 4

// absences tells how often a family's gets have lately found nothing. Its updates may race, since it is only a hint.
type absences struct{ score atomic.Int32 }

func (a *absences) frequent() bool { return a.score.Load() > 0 }

func (a *absences) note(absent bool) {
	if score := a.score.Load(); absent {
		a.score.Store(min(score+getsPerAbsentKey, 8*getsPerAbsentKey))
	} else if score > 0 {
		a.score.Store(score - 1)
	}
}

// get returns a copy of the value that was last committed under a stored key, or nil.
func (v *view) get(key []byte, a *attempt) (value []byte) {
	runs := v.buffer.runs()
	for i := len(runs) - 1; i >= 0; i-- {
		if value, decided := runs[i].get(key); decided {
			return bytes.Clone(value)
		}
	}
	if value, err := v.engine.resident.Get(key, v.listing, a.source()); !errors.Is(err, resident.ErrNotResident) {
		shortcut.Took(shortcut.ResidentGet)
		v.engine.mustRead(err)
		return value
	}
	if a != nil {
		a.outcome = kv.MustWait
		return nil
	}
	absences := &v.absences[int(familyOf(key)[prefixBytes])%len(v.absences)]
	if absences.frequent() {
		value = v.getFiltered(key)
	} else {
		value = v.getStored(key)
	}
	absences.note(value == nil)
	return value
}

func (v *view) getStored(key []byte) []byte {
	value, closer, err := v.base.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	v.engine.must(err)
	value = bytes.Clone(value)
	v.engine.must(closer.Close())
	return value
}

func (v *view) getFiltered(key []byte) (value []byte) {
	it, err := v.base.NewIter(&pebble.IterOptions{UseL6Filters: true})
	v.engine.must(err)
	if it.SeekPrefixGE(key) { // To our comparer a key's prefix is all of it.
		value, err = it.ValueAndErr()
		value = bytes.Clone(value)
	}
	v.engine.must(errors.Join(err, it.Close()))
	return value
}
