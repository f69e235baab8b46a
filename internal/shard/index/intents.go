package index

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// intents are a shard's claims, or its leader's leave marks. An intent is never dropped
// for its age: only its source's log can say that its attempt is decided. They
// live for milliseconds, so they are kept in memory. Claims are saved with the State.
type intents struct {
	unique bool
	// A claim's slot is its value, since a value has at most one. A mark's is its entry's key.
	bySlot   map[string]*wire.Intent
	bySource [][]*wire.Intent
}

func newIntents(sources int, unique bool) intents {
	return intents{unique: unique, bySlot: map[string]*wire.Intent{}, bySource: make([][]*wire.Intent, sources)}
}

func (in *intents) slot(key []byte, recordAt uint32) []byte {
	if in.unique {
		return key[:recordAt]
	}
	return key
}

// in returns the intent in a slot, or nil.
func (in *intents) in(slot []byte) *wire.Intent { return in.bySlot[string(slot)] }

func (in *intents) count() int { return len(in.bySlot) }

// place keeps the highest attempt, so that an earlier one's end does not end it.
func (in *intents) place(source int, intent *wire.Intent) {
	slot := in.slot(intent.Key, intent.RecordAt)
	if old := in.in(slot); old == nil {
		own := &wire.Intent{Key: bytes.Clone(intent.Key), RecordAt: intent.RecordAt, Attempt: intent.Attempt}
		in.bySlot[string(slot)] = own
		in.bySource[source] = append(in.bySource[source], own)
	} else if old.Attempt.Before(intent.Attempt) {
		old.Attempt = intent.Attempt
	}
}

// end removes the intent on a mutation's entry, unless a later attempt placed it.
func (in *intents) end(source int, e *wire.Mutation) {
	in.remove(source, func(i *wire.Intent) bool { return bytes.Equal(i.Key, e.Key) && !e.Attempt.Before(i.Attempt) })
}

func (in *intents) endBelow(source int, resolved *wire.Attempt) {
	in.remove(source, func(i *wire.Intent) bool { return i.Attempt.Before(resolved) })
}

func (in *intents) anyBelow(source int, resolved *wire.Attempt) bool {
	return slices.ContainsFunc(in.bySource[source], func(i *wire.Intent) bool { return i.Attempt.Before(resolved) })
}

func (in *intents) remove(source int, ended func(*wire.Intent) bool) {
	in.bySource[source] = slices.DeleteFunc(in.bySource[source], func(i *wire.Intent) bool {
		if !ended(i) {
			return false
		}
		delete(in.bySlot, string(in.slot(i.Key, i.RecordAt)))
		return true
	})
}

func (in *intents) all() (all []*wire.IndexCommand) {
	for source, intents := range in.bySource {
		for _, i := range intents {
			all = append(all, &wire.IndexCommand{Source: uint32(source), Intent: i})
		}
	}
	return all
}

// verdict is what became of an intent.
type verdict int

const (
	placed verdict = iota
	// Its attempt is below the resolved watermark, so it was decided long ago.
	stale
	// Another record has an entry or a claim for the value.
	blocked
)

func (m *machine) applyIntent(source int, intent *wire.Intent) verdict {
	if intent.Attempt.Before(m.resolved(source)) {
		return stale
	}
	if len(m.rivals(intent)) > 0 {
		return blocked
	}
	m.intents.place(source, intent)
	return placed
}

// holder is a record that has an entry or a claim for a unique value.
type holder struct {
	entry
	claim bool
}

func (m *machine) holders(value []byte) (holders []holder) {
	for _, e := range m.entriesOf(value) {
		holders = append(holders, holder{entry: e})
	}
	claim := m.intents.in(value)
	if claim != nil && !slices.ContainsFunc(holders, func(h holder) bool { return bytes.Equal(h.key, claim.Key) }) {
		holders = append(holders, holder{entry: entry{key: claim.Key, recordAt: len(value)}, claim: true})
	}
	return holders
}

// rivals returns the holders that stand in a claim's way. A record never collides with itself.
func (m *machine) rivals(claim *wire.Intent) []holder {
	return slices.DeleteFunc(m.holders(claim.Key[:claim.RecordAt]), func(h holder) bool { return bytes.Equal(h.key, claim.Key) })
}
