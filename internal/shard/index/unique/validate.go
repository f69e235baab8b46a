package unique

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// A new unique index is not ready while any value has two holders. Once the shard covers every source,
// claims see every holder, so no value can gain a second one. That is why one walk over the entries
// is enough, though it goes in steps and writes go on meanwhile.
//
// A step looks at the claims on the lane, and then at the entries beside it. That order matters: a claim can turn
// into an entry between the two looks, and the second then sees it. model/validation.pml checks this.

// validateStep is how many entries are walked in one job of the lane.
const validateStep = 1024

// mendingPause is how often a rebuild looks whether its duplicates are still there.
const mendingPause = 250 * time.Millisecond

type validation struct {
	state  *state.State
	env    shard.Term
	ingest Ingest
	done   func(listed []*api.Duplicate, count uint64)

	next []byte // the first value not yet walked
	// suspects are the values that the last step found, and that have yet to be examined. atEnd says that it was the last.
	suspects [][]byte
	atEnd    bool

	found []*api.Duplicate
	// shared has the value of each that was found.
	shared [][]byte
	// unlisted counts the values with two holders that came once the list was full.
	unlisted uint64
}

// Validate looks for values that two records hold, and calls done with up to api.MaxListed of them, and their number.
// A rebuild does not fail, so for that it calls done again whenever the list has changed, until it is empty.
func Validate(s *state.State, env shard.Term, ingest Ingest, done func([]*api.Duplicate, uint64)) {
	invariant.Check(s.CoversAll(), "a unique build is validated only once its claims see every holder")
	v := &validation{state: s, env: env, ingest: ingest, done: done}
	v.walk()
}

func (v *validation) walk() {
	// Only a build that is going to fail walks on to count. Any other has applications waiting for its list.
	mayFail := !v.state.Index.Rebuild && !v.state.Validated()
	switch {
	case v.atEnd && len(v.suspects) == 0 || v.listIsFull() && !mayFail:
		v.done(v.found, uint64(len(v.found))+v.unlisted)
		if len(v.found) > 0 && v.state.Index.Rebuild && !v.state.Settled() {
			v.awaitMending()
		}
	case len(v.suspects) > 0 && v.listIsFull():
		v.countSuspects()
	case len(v.suspects) > 0:
		suspect := v.suspects[0]
		v.suspects = v.suspects[1:]
		v.examine(suspect)
	default:
		v.env.Schedule(cause.Bulk, nil, v.step)
	}
}

// countSuspects judges them all after one call to each source. The build's fate is settled, so they are not worth calls of their own.
func (v *validation) countSuspects() {
	before := make([][]state.Holder, len(v.suspects))
	for i, value := range v.suspects {
		before[i] = v.state.Holders(value)
	}
	v.ingest.CatchUpWithAll(func() {
		for i, value := range v.suspects {
			stayed := slices.DeleteFunc(v.state.Holders(value), func(h state.Holder) bool {
				return h.Claim || !slices.ContainsFunc(before[i], func(b state.Holder) bool { return !b.Claim && bytes.Equal(b.Key, h.Key) })
			})
			if len(stayed) > 1 { // Otherwise the value was only changing hands.
				v.unlisted++
			}
		}
		v.suspects = nil
		v.walk()
	})
}

func (v *validation) listIsFull() bool { return len(v.found) >= api.MaxListed }

// awaitMending walks again once any of the values that were found has other entries than were listed.
func (v *validation) awaitMending() {
	v.env.After(mendingPause, func() {
		for i, value := range v.shared {
			if len(v.state.EntriesOf(value)) != len(v.found[i].Keys) {
				Validate(v.state, v.env, v.ingest, v.done)
				return
			}
		}
		v.awaitMending()
	})
}

// step walks on, at most as far as the next value whose claim has a rival.
func (v *validation) step(finish func()) {
	from, contested := v.next, v.state.FirstContested(v.next)
	var shared [][]byte
	var next []byte
	v.env.ReadAside(func(r kv.Reader) { shared, next = state.SharedValues(r, from, contested, validateStep) }, func() {
		if finish(); next == nil && contested != nil {
			shared, next = append(shared, contested), keys.PrefixEnd(contested)
		}
		v.suspects, v.next, v.atEnd = shared, next, next == nil
		v.walk()
	})
}

// examine looks at a value until it has one holder, or two that both really hold it:
// entries that were there before the shard caught up with their sources, and have stayed throughout.
// Their records may have been written meanwhile, as a busy one always has.
func (v *validation) examine(value []byte) {
	before := v.state.Holders(value)
	if len(before) < 2 {
		v.env.After(0, v.walk)
		return
	}
	stayed := v.state.Watch(before)
	v.ingest.CatchUp(nil, before, func() {
		duplicate := &api.Duplicate{Match: keys.Document(v.state.Index.Definition.Partition, value)}
		for _, h := range stayed() {
			duplicate.Keys = append(duplicate.Keys, keys.Document(v.state.Table.Key, h.RecordKey()))
		}
		if len(duplicate.Keys) < 2 {
			v.env.After(undecidedPause, func() { v.examine(value) })
			return
		}
		v.found, v.shared = append(v.found, duplicate), append(v.shared, value)
		v.walk()
	})
}
