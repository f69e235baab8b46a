package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxHoldersListed bounds the entries that are read for one value. Only an unfinished build or a restored one can have more than one.
const maxHoldersListed = 16

// Holder is a record that has an entry or a claim for a unique value.
// The value's owner is always among its holders, but only a holder's base shard knows whether it is the owner.
type Holder struct {
	Entry
	// Claim is set if it has only a claim.
	Claim bool
}

// Verdict is what became of a claim's command.
type Verdict int

const (
	// Granted says that the claim has been placed.
	Granted Verdict = iota
	// Stale says that its attempt is below the resolved watermark, and so has already been decided.
	Stale
	// Blocked says that another record holds the value.
	Blocked
)

// applyClaim takes the leader's word if it says that the value has no entry, which spares a follower the read.
func (m *Machine) applyClaim(source int, claim *wire.Intent, vacant bool) Verdict {
	invariant.Check(m.Unique(), "only claims are logged, never leave marks")
	if vacant {
		value := claim.Key[:claim.RecordAt]
		invariant.Check(!invariant.On || len(m.readEntriesOf(value)) == 0, "a value that a claim calls vacant has no entry")
		m.owners.Set(value, nil)
	}
	if claim.Attempt.Before(m.resolved(source)) {
		return Stale
	}
	if len(m.Rivals(claim)) > 0 {
		return Blocked
	}
	m.claims.Place(source, claim)
	return Granted
}

// suspectUnclaimed notes an entry that has no claim here, and whose value another record holds. That takes a restore of this shard.
// The other may be about to let go, in a change that has yet to come. But if its shard was restored too, it never will.
func (m *Machine) suspectUnclaimed(put *wire.Mutation) {
	if claim := m.ClaimOn(put.Key[:put.RecordAt]); claim != nil && bytes.Equal(claim.Key, put.Key) {
		return
	}
	if len(m.Rivals(&wire.Intent{Key: put.Key, RecordAt: put.RecordAt})) > 0 {
		m.saved.Suspicions++
	}
}

// Suspicions returns how many such entries have come that no walk over the entries has cleared.
func (s *State) Suspicions() uint64 { return s.saved.Suspicions }

// ClaimOn returns the claim on a value, or nil.
func (s *State) ClaimOn(value []byte) *wire.Intent { return s.claims.In(value) }

// Claims returns how many claims there are.
func (s *State) Claims() int { return s.claims.Count() }

// HasClaimsBelow reports whether a source's resolved watermark would end any claim.
func (s *State) HasClaimsBelow(source int, resolved *wire.Attempt) bool {
	return slices.ContainsFunc(s.claims.bySource[source], func(i *wire.Intent) bool { return i.Attempt.Before(resolved) })
}

// Holders returns the holders of a unique value, those with entries first.
func (s *State) Holders(value []byte) (holders []Holder) {
	for _, e := range s.EntriesOf(value) {
		holders = append(holders, Holder{Entry: e})
	}
	claim := s.ClaimOn(value)
	if claim != nil && !slices.ContainsFunc(holders, func(h Holder) bool { return bytes.Equal(h.Key, claim.Key) }) {
		holders = append(holders, Holder{Entry: Entry{Key: claim.Key, RecordAt: len(value)}, Claim: true})
	}
	return holders
}

// Rivals returns the holders that stand in a claim's way. A record never collides with itself.
func (s *State) Rivals(claim *wire.Intent) []Holder {
	return slices.DeleteFunc(s.Holders(claim.Key[:claim.RecordAt]), func(h Holder) bool { return bytes.Equal(h.Key, claim.Key) })
}

// EntriesOf returns the entries of a unique value.
func (s *State) EntriesOf(value []byte) []Entry {
	if owner, cached := s.owners.Get(value); cached {
		if len(owner) == 0 {
			return nil
		}
		version, n := binary.Uvarint(owner)
		key, k := protowire.ConsumeBytes(owner[n:])
		return []Entry{{Key: key, RecordAt: len(value), Version: api.LSN(version), Fields: owner[n+k:]}}
	}
	entries := s.readEntriesOf(value)
	switch len(entries) {
	case 0:
		s.owners.Set(value, nil)
	case 1:
		e := entries[0]
		s.scratch = append(protowire.AppendBytes(binary.AppendUvarint(s.scratch[:0], uint64(e.Version)), e.Key), e.Fields...)
		s.owners.Set(value, s.scratch)
	}
	return entries
}

func (s *State) readEntriesOf(value []byte) (entries []Entry) {
	s.Scan(value, keys.PrefixEnd(value), false, func(e Entry) bool {
		entries = append(entries, e)
		return len(entries) < maxHoldersListed
	})
	return entries
}

// PrefetchHolders returns the engine's reads for the holders of a value, or nil if they are in memory.
func (s *State) PrefetchHolders(value []byte) func(kv.Reader) {
	if _, cached := s.owners.Get(value); cached {
		return nil
	}
	return PrefetchScan(value, keys.PrefixEnd(value), false, maxHoldersListed)
}
