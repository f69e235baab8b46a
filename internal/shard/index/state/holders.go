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

// applyClaim believes the leader if it says that the value has no entry, which spares a follower the read.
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
	if len(claim.Giver) > 0 {
		m.transfers++
		m.saved.HasTransfers = true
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

// suspectTransfers is called when a source begins an era. The source may have lost its part of a transaction that gave
// a value to a record of another shard. Both records then have the value, although each entry came with its claim.
func (m *Machine) suspectTransfers() {
	if m.saved.HasTransfers {
		m.saved.Suspicions++
	}
}

// Suspicions returns how many such entries and eras have come that no walk over the entries has cleared.
func (s *State) Suspicions() uint64 { return s.saved.Suspicions }

// Permitted lists the sources whose claims a leader of 0.2.0 may have granted without logging them (unique/permits.go).
func (s *State) Permitted() []api.ShardID { return s.saved.Permitted }

func (m *Machine) unpermit(source api.ShardID) {
	m.saved.Permitted = slices.DeleteFunc(m.saved.Permitted, func(id api.ShardID) bool { return id == source })
}

// ClaimOn returns the claim on a value, or nil.
func (s *State) ClaimOn(value []byte) *wire.Intent { return s.claims.In(value) }

// Claims returns how many claims there are.
func (s *State) Claims() int { return s.claims.Count() }

// HasClaimsBelow reports whether a source's resolved watermark would end any claim.
func (s *State) HasClaimsBelow(source int, resolved *wire.Attempt) bool {
	return slices.ContainsFunc(s.claims.bySource[source], func(i *wire.Intent) bool { return i.Attempt.Before(resolved) })
}

// Holders returns the holders of a unique value, those with entries first.
func (s *State) Holders(value []byte) []Holder { return s.AppendHolders(nil, value) }

// AppendHolders is Holders for a caller that has an empty list to put them in.
func (s *State) AppendHolders(holders []Holder, value []byte) []Holder {
	for _, e := range s.appendEntriesOf(make([]Entry, 0, 1), value) {
		holders = append(holders, Holder{Entry: e})
	}
	claim := s.ClaimOn(value)
	if claim != nil && !slices.ContainsFunc(holders, func(h Holder) bool { return bytes.Equal(h.Key, claim.Key) }) {
		holders = append(holders, Holder{Entry: Entry{Key: claim.Key, RecordAt: len(value)}, Claim: true})
	}
	return holders
}

// Watch returns a function, to be called once in this term, that gives those of some holders whose entries have been there ever since.
func (s *State) Watch(holders []Holder) (stayed func() []Holder) {
	left := slices.DeleteFunc(slices.Clone(holders), func(h Holder) bool { return h.Claim })
	s.watched = append(s.watched, &left)
	return func() []Holder {
		s.watched = slices.DeleteFunc(s.watched, func(w *[]Holder) bool { return w == &left })
		return left
	}
}

// Rivals returns the holders that stand in a claim's way. A record never collides with itself,
// nor with one that lets the value go in the same transaction.
func (s *State) Rivals(claim *wire.Intent) []Holder {
	value := claim.Key[:claim.RecordAt]
	holders := s.Holders(value)
	for i, h := range holders {
		// A value has room for one claim, so an earlier one of the giver must end first, though its entry is no rival.
		if bytes.Equal(h.Key, claim.Giver) {
			holders[i].Claim = bytes.Equal(h.Key, s.ClaimOn(value).GetKey())
		}
	}
	return slices.DeleteFunc(holders, func(h Holder) bool {
		return bytes.Equal(h.Key, claim.Key) || !h.Claim && bytes.Equal(h.Key, claim.Giver)
	})
}

// Transfers counts the claims that this replica has granted beside a giver's entry. It is not replicated.
func (s *State) Transfers() uint64 { return s.transfers }

// EntriesOf returns the entries of a unique value.
func (s *State) EntriesOf(value []byte) []Entry { return s.appendEntriesOf(nil, value) }

func (s *State) appendEntriesOf(dst []Entry, value []byte) []Entry {
	if owner, known := s.knownOwner(value); known {
		if owner.Key == nil {
			return dst
		}
		return append(dst, owner)
	}
	entries := s.readEntriesOf(value)
	switch len(entries) {
	case 0:
		s.owners.Set(value, nil)
		s.presence.misses++
	case 1:
		s.setOwner(entries[0])
	}
	return entries
}

// SetLeading must be called at the start of a term, and again if this replica comes to lead it.
func (s *State) SetLeading(leads bool) {
	s.leads, s.watched, s.forgetCopies = leads, nil, nil
	s.presence.walking = false // A step that an earlier term began will never end.
}

// ownersBytes leaves most of the memory to leaders, since followers are seldom asked.
func (s *State) ownersBytes() int {
	const followerShare = 4
	if s.leads {
		return s.cacheBytes.Bytes()
	}
	return s.cacheBytes.Bytes() / followerShare
}

// knownOwner tells from memory, if it can, the only entry of a value. The entry has no key if the value has none.
func (s *State) knownOwner(value []byte) (_ Entry, known bool) {
	owner, cached := s.owners.Get(value)
	if len(owner) == 0 {
		return Entry{}, cached || s.presence.surelyVacant(value)
	}
	version, n := binary.Uvarint(owner)
	key, k := protowire.ConsumeBytes(owner[n:])
	return Entry{Key: key, RecordAt: len(value), Version: api.LSN(version), Fields: owner[n+k:]}, true
}

func (s *State) setOwner(e Entry) {
	s.scratch = protowire.AppendBytes(binary.AppendUvarint(s.scratch[:0], uint64(e.Version)), e.Key)
	s.scratch = append(s.scratch, e.Fields...)
	s.owners.Set(e.Key[:e.RecordAt], s.scratch)
}

// followOwner applies a mutation to what is known of its value. A login often follows a write to its account, and a
// follower may be the next leader, so every replica keeps the new entry if it can tell that this is the only one.
func (m *Machine) followOwner(change *wire.Mutation, version api.LSN) {
	value := change.Key[:change.RecordAt]
	switch owner, known := m.knownOwner(value); {
	case !known, owner.Key != nil && !bytes.Equal(owner.Key, change.Key):
		m.owners.Forget(value)
	case change.Op == wire.Mutation_PUT:
		e := EntryOf(change)
		e.Version = version
		m.setOwner(e)
	default:
		m.owners.Set(value, nil)
	}
	if change.Op == wire.Mutation_PUT {
		m.notePresent(value)
		return
	}
	for _, w := range m.watched {
		*w = slices.DeleteFunc(*w, func(h Holder) bool { return bytes.Equal(h.Key, change.Key) })
	}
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
	if _, known := s.knownOwner(value); known {
		return nil
	}
	return PrefetchScan(value, keys.PrefixEnd(value), false, maxHoldersListed)
}
