// Package sample holds the definition of an index against some of its table's records, before anything enforces it.
package sample

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// ValueBytes is the memory for the values of a unique index. With 0, duplicates are not counted.
	ValueBytes int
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

// Scan reads one page.
type Scan func(context.Context, *api.ScanRequest) (*api.ScanReply, error)

// Query reads one page of a partition.
type Query func(context.Context, *api.QueryRequest) (*api.QueryReply, error)

// Source is a table, and the way to read it.
type Source struct {
	Table *api.Table
	// Records is about how many it has, or 0 if that is not known.
	Records uint64
	Scan    Scan
	// Query is asked only if the table has partitions.
	Query Query
	Now   func() time.Time
}

// Take reads whole segments of the table's hashes, so that old and new records are met alike. A segment has whole
// partitions, so of a large one it reads only the two ends. It passes over a segment
// that cannot be read, and fails only if it has then seen no record. The definition must have passed CheckIndex.
func Take(ctx context.Context, from Source, def *api.IndexDefinition, budget Budget) (*api.IndexSample, error) {
	t := &tally{table: from.Table, index: schema.NewIndex(from.Table, def), sample: &api.IndexSample{}, perEnd: max(budget.Records/4, 1)}
	if def.Unique {
		t.values = make([]uint64, 0, budget.ValueBytes/hashBytes)
	}
	shards := uint64(max(len(from.Table.Ranges), 1))
	// A segment is a part of one shard, and is to hold two fifths of the budget, so that two are read whole.
	perShard := min(5*from.Records/shards/(2*budget.Records)+1, schema.MaxSegments/shards)
	segments, deadline := uint32(shards*perShard), from.Now().Add(budget.Time)
	spent := func() bool { return t.sample.Records >= budget.Records || t.isFull() || from.Now().After(deadline) }

	var failure error
	var whole uint32
	var ofWhole uint64 // the records of those segments
	for segment := uint32(0); segment < segments && !spent(); segment++ {
		before := t.sample.Records
		ended, err := t.read(ctx, from, &api.ScanRequest{Table: from.Table.Name, Limit: t.pageLimit(), Segment: segment, Segments: segments}, spent)
		switch {
		case errors.Is(err, &api.Error{Code: api.Error_UNAUTHENTICATED}): // The caller's key has ended meanwhile.
			return nil, err
		case errors.Is(err, errFull):
		case err != nil:
			failure = err
			segment += uint32(perShard) - 1 // on to the next shard
		case ended:
			whole, ofWhole = whole+1, ofWhole+t.sample.Records-before
		}
	}
	s := t.sample
	if failure != nil && s.Records == 0 {
		return nil, failure
	}
	slices.Sort(t.values)
	s.Duplicates = uint64(len(t.values) - len(slices.Compact(t.values)))
	s.Whole, s.Even, s.TableRecords = whole == segments, whole > 0 && 2*ofWhole >= s.Records, max(from.Records, s.Records)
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
	values []uint64
	// perEnd is how many records are read from either end of a large partition.
	perEnd uint64
	// last is the key of the last record, and inPartition counts those of its partition.
	last        []byte
	inPartition uint64
}

const hashBytes = 8

// errFull ends a sample in the middle of a page.
var errFull = errors.New("the sample has no room for another record's values")

func (t *tally) isFull() bool {
	return cap(t.values) > 0 && cap(t.values)-len(t.values) < schema.MaxElements
}

// read reports whether it has had every record of the segment.
func (t *tally) read(ctx context.Context, from Source, req *api.ScanRequest, spent func() bool) (whole bool, _ error) {
	for whole = true; !spent(); {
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
			return whole, nil
		}
		if req.Cursor, req.After = page.Cursor, nil; t.inPartition >= t.perEnd {
			end, met, err := t.readBack(ctx, from, spent)
			if err != nil {
				return false, err
			}
			req.Cursor, req.After, whole, t.inPartition = nil, keys.Document(t.table.Key, end), whole && met, 0
		}
	}
	return false, nil
}

func (t *tally) add(doc record.Doc) error {
	if t.isFull() {
		return errFull
	}
	key, err := schema.Key(t.table, doc)
	if err != nil {
		return err
	}
	s := t.sample
	s.Records++
	t.notePlace(key)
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
		if cap(t.values) > 0 {
			t.values = append(t.values, schema.Hash(e.Key[:e.SortAt]))
		}
	}
	return nil
}

func (t *tally) note(key []byte, why error) {
	if len(t.sample.Misfits) < api.MaxListed {
		t.sample.Misfits = append(t.sample.Misfits, &api.Unindexable{Key: keys.Document(t.table.Key, key), Reason: shard.AsError(why).Message})
	}
}
