package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// expectRows is how many records or entries one answer covers. They are read without a break, at one LSN.
const expectRows = 512

// expect says which entries some records should have.
func (r *reads) expect(req *shard.Request, ask *wire.Expect) {
	b, err := r.readyBuild(ask.Build)
	if err != nil {
		req.Fail(err)
		return
	}
	reply, rows, size := &wire.ExpectReply{Lsn: r.state.Lsn}, 0, 0
	add := func(key []byte, stored *wire.Stored) {
		puts, unindexable := b.putsFor(key, stored)
		expected := &wire.Expected{Key: bytes.Clone(key), Version: stored.Version, Unindexable: unindexable.GetMessage()}
		for _, e := range puts {
			_, listed := slices.BinarySearchFunc(ask.OnlyEntries, e.Key, bytes.Compare)
			if !listed && len(ask.OnlyEntries) > 0 {
				continue
			}
			fields := b.schema.Digest(e.Fields, stored.Version)
			expected.Add(&wire.Digest{Shard: e.Shard, Key: e.Key, RecordAt: e.RecordAt, Fields: fields})
		}
		reply.Records = append(reply.Records, expected)
		size += max(len(stored.Record), expected.SizeVT())
		rows += max(len(puts), 1)
	}
	for _, key := range ask.Keys {
		add(key, r.read(key))
	}
	if len(ask.Keys) == 0 {
		r.scanRecords(ask.From, func(key []byte, stored *wire.Stored) bool {
			if rows >= expectRows || size > maxReplyBytes {
				reply.Next = bytes.Clone(key)
				return false
			}
			if stored.Version == 0 {
				size += hiddenRowBytes
			} else {
				add(key, stored)
			}
			return true
		})
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Expect{Expect: reply}})
}

// repair goes the way of any write, so its change takes its place among the
// record's others, and cannot undo a newer one.
func (l *leader) repair(req *shard.Request, repair *wire.Repair) {
	w := newWrite(req, &api.WriteRequest{})
	w.key, w.repair = repair.Entry.Key[repair.Entry.RecordAt:], repair
	l.latch(w)
}

// addRepair goes by the record as it is now, not as the verifier saw it.
func (l *leader) addRepair(w *write, now *wire.Stored) *api.Error {
	b, err := l.readyBuild(w.repair.Build)
	if err != nil {
		return err
	}
	entry := w.repair.Entry
	puts, _ := b.putsFor(w.key, now) // An unindexable record keeps no entry.
	var mutation *wire.Mutation
	for _, put := range puts {
		if put.Shard == entry.Shard && bytes.Equal(put.Key, entry.Key) {
			mutation = put
		}
	}
	if mutation == nil {
		mutation = &wire.Mutation{Op: wire.Mutation_DELETE, Shard: entry.Shard, Key: entry.Key, RecordAt: entry.RecordAt}
	} else if b.Definition.Unique {
		// While the entry was missing, another record may have taken the value.
		w.claims = append(w.claims, mutation)
		mutation.RecordVersion = now.Version
	}
	w.commit.Mutations = append(w.commit.Mutations, mutation)
	return nil
}

// readyBuild needs only this shard's scan to be done. The index shards know if the others are.
// A leader may have failed between delivering the scan's end and logging it, and a ready build is not scanned again.
func (m *machine) readyBuild(id api.BuildID) (*build, *api.Error) {
	if b := m.build(id); b != nil && (b.scan.Done || b.State == api.Index_READY) {
		return b, nil
	}
	return nil, api.Errorf(api.Error_INDEX_NOT_READY, "the index is being built, or has been dropped")
}
