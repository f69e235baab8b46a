package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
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
		} else if at := slices.IndexFunc(old.Widths, func(w *wire.Width) bool { return w.Build == b.Build }); at >= 0 {
			c.Widths = append(c.Widths, old.Widths[at])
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
	before, had, oldErr := w.entry(b, old.Record)
	after, has, err := w.entry(b, c.Record)
	if err != nil && (oldErr == nil || b.State == api.Index_READY) {
		return shard.AsError(err)
	}

	stays := had && has && bytes.Equal(before.Key, after.Key)
	// An entry that carries its record is outdated by any write, if only in its version.
	carried := b.Definition.Unique && len(before.Fields) > 0
	mark := func(m *wire.Mutation) {
		if b.usesMarks() {
			w.leaves = append(w.leaves, leaving{m, l.feedOf(b, m.Shard)})
		}
	}

	var width uint32
	if had {
		width = b.widthOf(old, valueOf(before))
	}
	if had && !stays {
		leave := b.fill(w.slot.parts.Mutations.Next(), wire.Mutation_DELETE, before, width)
		c.Mutations = append(c.Mutations, leave)
		mark(leave)
	}
	if !has {
		return nil
	}

	// An entry stays in its bucket for as long as its value does.
	value := valueOf(after)
	if !had || !bytes.Equal(valueOf(before), value) {
		width = l.chooseWidth(c, b, after)
	}
	if width != b.frozenWidth(value) {
		c.Widths = append(c.Widths, &wire.Width{Build: b.Build, Width: width})
	}
	if stays && !carried && bytes.Equal(before.Fields, after.Fields) {
		return nil
	}
	put := b.fill(w.slot.parts.Mutations.Next(), wire.Mutation_PUT, after, width)
	if b.Definition.Unique && len(put.Fields) > 0 {
		put.Fields, put.Carries = nil, true
	}
	c.Mutations = append(c.Mutations, put)
	if put.Large() {
		l.feedOf(b, put.Shard) // Its index shard may have yet to find this leader.
	}
	if stays && carried {
		mark(put)
	} else if !stays && b.Definition.Unique {
		put.Claimed = true
		w.claims = append(w.claims, put)
	}
	return nil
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

func (b *build) entry(doc, key []byte) (schema.Entry, bool, error) {
	if len(doc) == 0 {
		return schema.Entry{}, false, nil
	}
	return b.schema.Entry(doc, key)
}

// entry returns the entry of a record with the write's key. It points into the write's arena, and into the record.
func (w *write) entry(b *build, doc []byte) (schema.Entry, bool, error) {
	if len(doc) == 0 {
		return schema.Entry{}, false, nil
	}
	return b.schema.EntryIn((*[]byte)(&w.slot.arena), doc, w.key)
}

func valueOf(e schema.Entry) []byte { return e.Key[:e.SortAt] }

func (b *build) frozenWidth(value []byte) uint32 { return max(b.frozen[string(value)], 1) }

// widthOf returns the spread that a record's entry was written under.
func (b *build) widthOf(stored *wire.Stored, value []byte) uint32 {
	for _, w := range stored.Widths {
		if w.Build == b.Build {
			return w.Width
		}
	}
	return b.frozenWidth(value)
}

// putFor returns the mutation that puts a stored record's entry where it belongs, or nil if it has none.
// The error says why the record is unindexable.
func (b *build) putFor(key []byte, stored *wire.Stored) (*wire.Mutation, *api.Error) {
	entry, ok, err := b.entry(stored.Record, key)
	switch {
	case err != nil:
		return nil, shard.AsError(err)
	case !ok:
		return nil, nil
	}
	return b.mutation(wire.Mutation_PUT, entry, b.widthOf(stored, valueOf(entry))), nil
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
