package base

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// addAllMutations works out entries only for the indexes that have a field which the write changes.
func (l *leader) addAllMutations(w *write, old *wire.Stored) *api.Error {
	c := w.commit
	if err := l.addLocalRows(c, old.Record); err != nil {
		return err
	}
	replaces := c.Op == wire.Commit_REPLACE && len(l.builds) > 0
	changed := make([][]byte, 0, 8)
	if replaces {
		changed = patch.Changed(changed, old.Record, c.Record)
	}
	concerns := func(b *build) bool {
		return !replaces || b.schema.Carries(old.Record) || b.schema.Carries(c.Record) || slices.ContainsFunc(changed, b.schema.Uses)
	}
	if err := l.foreseeRoom(w, concerns); err != nil {
		return err
	}
	size := 0
	for _, b := range l.builds {
		if concerns(b) {
			before := len(c.Mutations)
			if err := l.addMutations(w, b, old); err != nil {
				return err
			}
			// An index that is being resharded has two builds, and counts once. Otherwise a write would be invalid only meanwhile.
			if b.Replaces != 0 || b.Superseded {
				continue
			}
			for _, e := range c.Mutations[before:] {
				size += len(e.Key) + len(e.Fields)
			}
			if size > maxEntriesBytes {
				return entriesTooLarge()
			}
			continue
		}
		for _, width := range old.Widths {
			if width.Build == b.Build {
				c.Widths = append(c.Widths, width)
			}
		}
	}
	return nil
}

// addMutations adds what a write does to one index, and notes the intents that this needs.
func (l *leader) addMutations(w *write, b *build, old *wire.Stored) *api.Error {
	c := w.commit
	if err := b.schema.CheckTypes(old.Record, c.Record); err != nil {
		return shard.AsError(err)
	}
	// No write makes a record unindexable, so a scan meets every one that stays so. One from
	// before the build has no entry. It may be mended or deleted, and an index that
	// promises nothing yet is no reason to refuse its other writes.
	arena := (*[]byte)(&w.slot.arena)
	before, oldErr := b.schema.AppendEntries(make([]schema.Entry, 0, 1), arena, old.Record, w.key)
	after, err := b.schema.AppendEntries(make([]schema.Entry, 0, 1), arena, c.Record, w.key)
	if err != nil && (oldErr == nil || b.State == api.Index_READY) {
		return shard.AsError(err)
	}
	for _, e := range before {
		if next := entryUnder(after, valueOf(e)).Key; !bytes.Equal(e.Key, next) {
			leave := b.fill(w.slot.parts.Mutations.Next(), wire.Mutation_DELETE, e, b.widthOf(old, valueOf(e)))
			leave.Moves = len(after) > 0 && b.schema.Moves(e, after[0]) && l.mayUse(version.MovedRows)
			leave.Reorders = next != nil && l.mayUse(version.MovedRows)
			leave.Amounts = b.amountsOf(e)
			c.Mutations = append(c.Mutations, leave)
			l.needMark(w, b, leave)
		}
	}
	earlier := len(w.claims)
	for _, e := range after {
		l.addPut(w, b, old, entryUnder(before, valueOf(e)), e)
	}
	// The entries are in the order of their values, and so each shard's claims will be.
	slices.SortStableFunc(w.claims[earlier:], func(x, y *wire.Mutation) int { return cmp.Compare(x.Shard, y.Shard) })
	return nil
}

// entryUnder returns the one of a record's entries that has a value. If there is none, the result has no key.
func entryUnder(entries []schema.Entry, value []byte) schema.Entry {
	at, found := sort.Find(len(entries), func(i int) int { return bytes.Compare(value, valueOf(entries[i])) })
	if !found {
		return schema.Entry{}
	}
	return entries[at]
}

// addPut puts one of the new record's entries, unless the old record's entry under that value is just the same.
func (l *leader) addPut(w *write, b *build, old *wire.Stored, before, after schema.Entry) {
	c, value := w.commit, valueOf(after)
	// An entry stays in its bucket for as long as its value does.
	var width uint32
	if before.Key != nil {
		width = b.widthOf(old, value)
	} else {
		width = l.spreader.chooseWidth(c, b, after)
	}
	if width != b.frozenWidth(value) {
		c.Widths = append(c.Widths, &wire.Width{Build: b.Build, Width: width, Value: bytes.Clone(b.widthName(value))})
	}

	stays := bytes.Equal(before.Key, after.Key)
	// An entry that carries its record is outdated by any write, if only in its version.
	carried := b.Definition.Unique && len(before.Fields) > 0
	if stays && !carried && bytes.Equal(before.Fields, after.Fields) {
		return
	}
	put := b.fill(w.slot.parts.Mutations.Next(), wire.Mutation_PUT, after, width)
	if b.Definition.Unique && len(put.Fields) > 0 {
		put.Fields, put.Carries = nil, true
	}
	if !b.Definition.Unique && l.mayUse(version.CountedEntrants) {
		put.Enters, put.Remains = before.Key == nil, before.Key != nil
	}
	if put.Amounts = b.amountsOf(schema.Entry{}); stays {
		put.Amounts = b.amountsOf(before)
	}
	c.Mutations = append(c.Mutations, put)
	if put.Large() {
		l.feeder.feedOf(b, put.Shard) // Its index shard may have yet to find this leader.
	}
	if stays && carried {
		l.needMark(w, b, put)
	} else if !stays && b.Definition.Unique {
		put.Claimed = true
		w.claims = append(w.claims, put)
	}
}

// amountsOf saves an index shard that keeps totals from reading the entry that a mutation deletes or replaces. Until the build
// is ready, a chunk may have overtaken the mutation or have yet to come, so only that shard knows what is there.
func (b *build) amountsOf(e schema.Entry) []byte {
	if !b.schema.KeepsTotals() || b.State != api.Index_READY {
		return nil
	}
	if amounts := b.schema.Amounts(e.Fields); len(amounts) <= maxAmountsBytes {
		return amounts
	}
	return nil
}

// needMark notes that a mutation outdates an entry which its index shard may be trusting.
func (l *leader) needMark(w *write, b *build, m *wire.Mutation) {
	if b.usesMarks() {
		w.leaves = append(w.leaves, leaving{m, l.feeder.feedOf(b, m.Shard)})
	}
}

// carry gives a mutation its record, as it is about to be sent. The logs leave that out, which would double what they hold.
// If the record has been written again, the entry goes without it. It is then only slower to read, until the later change arrives.
func carry(e *wire.Mutation, read func(key []byte) *wire.Stored) {
	if !e.Carries {
		return
	}
	e.Carries = false
	if stored := read(e.Key[e.RecordAt:]); stored.Version == e.Version {
		e.Fields = stored.Record
	}
}

func valueOf(e schema.Entry) []byte { return e.Key[:e.SortAt] }

func (b *build) frozenWidth(value []byte) uint32 { return max(b.frozen[string(value)], 1) }

// widthOf returns the spread that a record's entry was written under.
func (b *build) widthOf(stored *wire.Stored, value []byte) uint32 {
	for _, w := range stored.Widths {
		if w.Build == b.Build && bytes.Equal(w.Value, b.widthName(value)) {
			return w.Width
		}
	}
	return b.frozenWidth(value)
}

// widthName returns what tells a stored width from the record's others in this build. Most builds need nothing.
func (b *build) widthName(value []byte) []byte {
	if b.Definition.Each == "" {
		return nil
	}
	return value
}

// putsFor returns the mutations that put a stored record's entries where they belong.
// The error says why the record is unindexable.
func (b *build) putsFor(key []byte, stored *wire.Stored) (puts []*wire.Mutation, _ *api.Error) {
	entries, err := b.schema.Entries(bytes.Clone(stored.Record), key)
	if err != nil {
		return nil, shard.AsError(err)
	}
	for _, e := range entries {
		puts = append(puts, b.mutation(wire.Mutation_PUT, e, b.widthOf(stored, valueOf(e))))
	}
	return puts, nil
}

// shardFor routes an entry to its bucket.
func (b *build) shardFor(e schema.Entry, width uint32) api.ShardID {
	bucket := 0
	if width > 1 { // The hash's high bits chose the base shard, so its low bits choose the bucket.
		bucket = int(schema.Hash(e.Key[e.RecordAt:]) % uint64(width))
	}
	return schema.BucketShard(b.Ranges, valueOf(e), bucket)
}

func (b *build) mutation(op wire.Mutation_Op, e schema.Entry, width uint32) *wire.Mutation {
	return b.fill(&wire.Mutation{}, op, e, width)
}

// fill takes an empty mutation, and returns it.
func (b *build) fill(mutation *wire.Mutation, op wire.Mutation_Op, e schema.Entry, width uint32) *wire.Mutation {
	mutation.Op, mutation.Shard, mutation.Key = op, b.shardFor(e, width), e.Key
	mutation.SortAt, mutation.RecordAt = uint32(e.SortAt), uint32(e.RecordAt)
	if op == wire.Mutation_PUT {
		mutation.Fields = e.Fields
	}
	return mutation
}
