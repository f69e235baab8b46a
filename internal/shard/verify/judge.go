package verify

import (
	"bytes"
	"context"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxLooks bounds the tries to catch a suspect's record standing still.
const maxLooks = 8

// reading is some records of one base shard, at one LSN.
type reading struct {
	lsn     api.LSN
	records map[string]*wire.Expected
}

func newReading(reply *wire.ExpectReply) reading {
	r := reading{lsn: reply.Lsn, records: map[string]*wire.Expected{}}
	for _, record := range reply.Records {
		r.records[string(record.Key)] = record
	}
	return r
}

func (s *step) readRecords(ctx context.Context, source api.ShardID, entries []*wire.Digest) (reading, error) {
	ask := &wire.Expect{}
	for _, e := range entries {
		ask.Keys = append(ask.Keys, recordKey(e))
		if s.index.Definition.GetEach() != "" { // Each record may have hundreds of others, which no reply could hold.
			ask.OnlyEntries = append(ask.OnlyEntries, e.Key)
		}
	}
	slices.SortFunc(ask.OnlyEntries, bytes.Compare)
	slices.SortFunc(ask.Keys, bytes.Compare)
	ask.Keys = slices.CompactFunc(ask.Keys, bytes.Equal)
	reply, err := s.expect(ctx, source, ask)
	if err != nil {
		return reading{}, err
	}
	return newReading(reply), nil
}

func (r reading) version(e *wire.Digest) api.LSN { return r.records[string(recordKey(e))].Version }

// expected returns the entry that should be in e's place, or nil.
func (r reading) expected(e *wire.Digest) *wire.Digest {
	for _, want := range r.records[string(recordKey(e))].Entries() {
		if want.Shard == e.Shard && bytes.Equal(want.Key, e.Key) {
			return want
		}
	}
	return nil
}

// difference compares what should be in a place with what is. Either may be nil.
func difference(want, have *wire.Digest) (_ api.Drift_Kind, differs bool) {
	switch {
	case want == nil:
		return api.Drift_EXTRA, have != nil
	case have == nil:
		return api.Drift_MISSING, true
	}
	return api.Drift_WRONG_FIELDS, want.Fields != have.Fields
}

// judge reports those of one source's suspects that are drift, of the kinds sought.
// First is the first of the package comment's three steps.
func (s *step) judge(ctx context.Context, source api.ShardID, suspects []*wire.Digest, first reading, sought func(api.Drift_Kind) bool) error {
	return eachGroup(ctx, suspects, (*wire.Digest).GetShard, func(ctx context.Context, shard api.ShardID, suspects []*wire.Digest) (err error) {
		for look, before := 0, first; look < maxLooks && len(suspects) > 0; look++ {
			if suspects, before, err = s.look(ctx, source, shard, suspects, before, sought); err != nil {
				return err
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.reply.Unsettled += uint32(len(suspects))
		return nil
	})
}

// look takes the other two steps. It returns the suspects whose records moved, with their new reading.
func (s *step) look(ctx context.Context, source, shard api.ShardID, suspects []*wire.Digest, before reading, sought func(api.Drift_Kind) bool) (moved []*wire.Digest, after reading, err error) {
	ask := &wire.Inspect{Source: source, Lsn: before.lsn}
	for _, e := range suspects {
		ask.Keys = append(ask.Keys, e.Key)
	}
	found, err := s.inspect(ctx, shard, ask)
	if err != nil {
		return nil, after, err
	}
	have := map[string]*wire.Digest{}
	for _, e := range found.Entries {
		have[string(e.Key)] = e
	}
	var differing []*wire.Digest
	for _, e := range suspects {
		if kind, differs := difference(before.expected(e), have[string(e.Key)]); differs && sought(kind) {
			differing = append(differing, e)
		}
	}
	if len(differing) == 0 {
		return nil, after, nil
	}
	if after, err = s.readRecords(ctx, source, differing); err != nil {
		return nil, after, err
	}
	for _, e := range differing {
		entry := have[string(e.Key)]
		kind, _ := difference(before.expected(e), entry)
		if after.version(e) != before.version(e) || before.version(e) == 0 && entry.GetVersion() > before.lsn {
			moved = append(moved, e)
		} else if err := s.report(ctx, source, e, kind); err != nil {
			return nil, after, err
		}
	}
	return moved, after, nil
}
