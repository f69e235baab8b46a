// Package sample holds the definition of an index against some of its table's records, before anything enforces it.
package sample

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/record"
)

// Budget bounds a sample. Reading ends at whichever is reached first.
type Budget struct {
	Records uint64
	Time    time.Duration
}

// The budgets before each creation of an index, and for a caller who asks for the sample itself.
var (
	Quick    = Budget{Records: 2_000, Time: 3 * time.Second}
	Thorough = Budget{Records: 100_000, Time: 20 * time.Second}
)

const (
	pageRecords = 1000
	// pageTimeout leaves time for other shards when one is down.
	pageTimeout = 2 * time.Second
	// examplesInRefusal fit in the message of an error.
	examplesInRefusal = 3
)

// Source is a table, and the way to read it.
type Source struct {
	Table *api.Table
	// Records is about how many it has, or 0 if that is not known.
	Records uint64
	Scan    func(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Now     func() time.Time
}

// Take reads whole segments of the table's hashes, so that old and new records are met alike. It passes over a segment
// that cannot be read, and fails only if it has then seen no record. The definition must have passed CheckIndex.
func Take(ctx context.Context, from Source, def *api.IndexDefinition, budget Budget) (*api.IndexSample, error) {
	t := &tally{table: from.Table, index: schema.NewIndex(from.Table, def), sample: &api.IndexSample{}}
	if def.Unique {
		t.values = map[uint64]bool{}
	}
	shards := uint64(max(len(from.Table.Ranges), 1))
	// A segment is a part of one shard, and is to hold half the budget, so that the first is seldom cut short.
	perShard := min(2*from.Records/shards/budget.Records+1, schema.MaxSegments/shards)
	segments, deadline := uint32(shards*perShard), from.Now().Add(budget.Time)
	spent := func() bool { return t.sample.Records >= budget.Records || from.Now().After(deadline) }

	var failure error
	var whole uint32
	for segment := uint32(0); segment < segments && !spent(); segment++ {
		ended, err := t.read(ctx, from, &api.ScanRequest{Table: from.Table.Name, Limit: pageRecords, Segment: segment, Segments: segments}, spent)
		switch {
		case err != nil:
			failure = err
			segment += uint32(perShard) - 1 // on to the next shard
		case ended:
			whole++
		}
	}
	s := t.sample
	if failure != nil && s.Records == 0 {
		return nil, failure
	}
	s.Whole, s.Even, s.TableRecords = whole == segments, whole > 0, max(from.Records, s.Records)
	if s.Whole {
		s.TableRecords = s.Records
	} else if from.Records == 0 { // The sample's own size says nothing of the table's.
		s.TableRecords = 0
	}
	return s, nil
}

// Refusal returns nil if the index may be built. A few unindexable records do not stop it, since they make the build
// fail, which lists them all and ends its refusals. An index with a wrong type becomes ready, and refuses writes for good.
func Refusal(s *api.IndexSample) *api.Error {
	if s.Mistyped == 0 && s.Unindexable <= api.MaxListed {
		return nil
	}
	var examples []string
	for _, misfit := range s.Misfits[:min(len(s.Misfits), examplesInRefusal)] {
		examples = append(examples, fmt.Sprintf("%.200s: %.200s", record.Doc(misfit.Key).String(), misfit.Reason))
	}
	const text = "%d of %d sampled records do not fit this index, so it would refuse writes of such records, and was not made. " +
		"Mend its definition or those records; to make it all the same, add --skip-sample or \"skip_sample\". For example, %s"
	return api.Errorf(api.Error_INVALID, text, s.Mistyped+s.Unindexable, s.Records, strings.Join(examples, "; "))
}

type tally struct {
	table  *api.Table
	index  *schema.Index
	sample *api.IndexSample
	// values has the hashes of a unique index's values.
	values map[uint64]bool
}

// maxValues bounds that map, where each record has a long list.
const maxValues = 1 << 20

// read reports whether it has come to the end of the segment.
func (t *tally) read(ctx context.Context, from Source, req *api.ScanRequest, spent func() bool) (ended bool, _ error) {
	for !spent() {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := from.Scan(pageCtx, req)
		cancel()
		if err != nil {
			return false, err
		}
		for _, doc := range page.Records {
			if err := t.add(doc); err != nil {
				return false, err
			}
		}
		if len(page.Cursor) == 0 {
			return true, nil
		}
		req.Cursor = page.Cursor
	}
	return false, nil
}

func (t *tally) add(doc record.Doc) error {
	key, err := schema.Key(t.table, doc)
	if err != nil {
		return err
	}
	s := t.sample
	s.Records++
	if err := t.index.CheckTypes(nil, doc); err != nil {
		s.Mistyped++
		t.note(key, err)
		return nil //nolint:nilerr // A misfit is what the sample looks for.
	}
	entries, err := t.index.Entries(doc, key)
	if err != nil {
		s.Unindexable++
		t.note(key, err)
	}
	for _, e := range entries {
		s.Entries++
		s.EntryBytes += uint64(len(e.Key) + len(e.Fields))
		if value := schema.Hash(e.Key[:e.SortAt]); t.values[value] {
			s.Duplicates++
		} else if t.values != nil && len(t.values) < maxValues {
			t.values[value] = true
		}
	}
	return nil
}

func (t *tally) note(key []byte, why error) {
	if len(t.sample.Misfits) < api.MaxListed {
		t.sample.Misfits = append(t.sample.Misfits, &api.Unindexable{Key: keys.Document(t.table.Key, key), Reason: shard.AsError(why).Message})
	}
}
