package state

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// Every claim, and every login with an unknown address, asks for a unique value that has no entry. No cache has that
// answer. Nor do the engine's filters, since an entry's key goes on with its record's, so the engine would have to
// seek in each of its levels. A replica therefore keeps a Bloom filter of the values that may have an entry.
//
// The filter is not replicated or stored. A leader fills it by walking over the entries, off the lane, and each read
// that it would have saved pays for a stretch of that walk. So a shard that is never asked for an absent value keeps
// no filter, and one that is spends at most about as much again as it does without.

const (
	// A walk over so many entries costs about as much as one seek.
	entriesPerMiss = 128
	maxWalkStep    = 16 << 10
	// The filter takes this part of what a leader's cache of owners may. Beyond that it lets more absent values through.
	filterShare = 4
)

// presence is the filter, and the walk that fills it.
//
// Invariant: from the start of the walk, the filter has every value that is put, and every one below next.
type presence struct {
	filter            filter
	next              []byte
	complete, walking bool
	misses            int // since the last step of the walk
}

// surelyVacant reports whether the filter shows that a value has no entry.
func (p *presence) surelyVacant(value []byte) bool {
	vacant := p.complete && !p.filter.mayHave(xxhash.Sum64(value))
	shortcut.TookIf(vacant, shortcut.VacantValue)
	return vacant
}

func (s *State) notePresent(value []byte) {
	if p := &s.presence; p.filter.stages != nil {
		p.filter.add(xxhash.Sum64(value))
	}
}

// FillFilter takes the next step of the walk, if reads have paid for one. A unique index's leader calls it each tick.
func (s *State) FillFilter(term shard.Term) {
	p := &s.presence
	if p.complete || p.walking || p.misses == 0 || !s.Validated() { // Until then, entries also come in chunks.
		return
	}
	if p.filter.stages == nil {
		p.filter.begin(func() int { return s.cacheBytes.Bytes() / filterShare })
	}
	from, count := p.next, min(p.misses*entriesPerMiss, maxWalkStep)
	p.misses, p.walking = 0, true
	term.Schedule(cause.Maintenance, nil, func(finish func()) {
		var hashes []uint64
		var next []byte
		term.ReadAside(func(r kv.Reader) { hashes, next = hashValues(r, from, count) }, func() {
			for _, hash := range hashes {
				p.filter.add(hash)
			}
			p.next, p.complete, p.walking = next, next == nil, false
			finish()
		})
	})
}

// hashValues hashes the values of some entries. It also returns the key of the one after them, or nil at the end.
func hashValues(r kv.Reader, from []byte, count int) (hashes []uint64, next []byte) {
	lo, hi := entryRange(from, nil)
	r.Scan(lo, hi, false, func(key, stored []byte) bool {
		if len(hashes) == count {
			next = bytes.Clone(key[1:])
			return false
		}
		hashes = append(hashes, xxhash.Sum64(storedValue(key, stored)))
		return true
	})
	return hashes, next
}
