package client

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
)

// Index is one of a table's indexes.
type Index struct {
	table Table
	name  string
}

// Index returns an index by name. It need not exist yet.
func (t Table) Index(name string) Index { return Index{table: t, name: name} }

// IndexSpec defines an index. Only Partition is required. A record that lacks a
// partition or sort field is not in the index. A field inside a map is named by its
// path, as in "profile.email".
type IndexSpec struct {
	// Partition names the fields that every query gives a value for.
	Partition []string
	// Each, unless empty, is the one of them that holds a list or a set. A record then has an entry for each distinct
	// element, and a query matches one element.
	Each string
	// Sort names the fields that order the rows of one value.
	Sort []string
	// Where, unless nil, admits only the records with these fields' values.
	Where any
	// Include names more fields for the rows to carry.
	Include []string
	// IncludeAll has the rows carry their whole record.
	IncludeAll bool
	// Totals, unless nil, has the index keep a count for each value, and the sums of these fields, which the rows then carry.
	// An empty list keeps only counts. [Index.Totals] of a whole value is then as quick as a page, however many rows it has.
	Totals []string
	// Local keeps the entries with their records, so that the index is always current.
	// Its partition must be the table's, and it must be among the [TableSpec]'s indexes.
	Local bool
	// Types refuse a write that gives an indexed field any other value.
	Types []*api.FieldType
	// Unique refuses a write that would give two records the same partition fields. It rules out Sort.
	// It keeps a value to one record, and makes lookups current without a token. The gain was not measured. It is off since most values
	// repeat, and a write of a new value takes two commits in a row. Turn it on for a value that names one record, such as an email. See
	// journal/indexes/one-hop-login.md.
	Unique bool
	// CaseInsensitive compares text in the partition fields without regard to case.
	// It makes two spellings of an email one value. The gain was not measured. It is off since it merges values that differ. Turn it on
	// for text that people type in either case. See journal/storage/documents-and-keys.md.
	CaseInsensitive bool
	// NoSpreading keeps every value on one shard, however many writes it takes.
	// It keeps pages cheap after a burst, which a spread outlasts: such a page took 1.05 to 1.09 times a clean one, against 2.4 when
	// spread. It is off since a hot value then has writes refused: 47% in "bench hot", against 0.14%. Turn it on if one shard can take
	// every value's steady rate. See journal/storage/churn.md and journal/indexes/hot-values.md.
	NoSpreading bool
	// CheckOnRead makes writes cheaper and queries dearer: each row is checked
	// against its record, instead of being marked before it leaves.
	// It makes writes quicker: the median update of an account took 1.2 ms, against 1.9 to 2.1. Queries then lean on no clock. It is off
	// since a page's p99 was 6.0 ms, against 2.0, at 10,000 operations a second. Turn it on for an index that is written more often than
	// it is read. See journal/indexes/one-hop-login.md and journal/indexes/marks-or-checks.md.
	CheckOnRead bool
	// Shards is how many it begins with, and the fewest that it is given automatically. With 0, the cluster chooses.
	Shards int
	// SkipSample makes the index even if a sample of the records does not fit it, and lets its build leave out records of
	// another type instead of failing. It saves at most a few seconds.
	// It is off since a wrong type refuses writes for good. Turn it on if the records that do not fit are meant to stay out. See
	// journal/indexes/samples.md.
	SkipSample bool
}

// Create starts to build the index, and returns once every shard of the table knows of it. Writes go on during the
// build, and queries get [ErrIndexNotReady]. It succeeds if the same index exists, and is [ErrInvalid]
// if a sample of the records does not fit a new one.
func (x Index) Create(ctx context.Context, spec IndexSpec) error {
	definition, err := spec.definition()
	if err != nil {
		return err
	}
	create := &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: x.fullName(), Definition: definition}}
	_, err = x.table.client.Alter(ctx, &api.AlterRequest{Change: create, SkipSample: spec.SkipSample})
	return err
}

// Sample says what such an index would hold, from up to 100,000 of the table's records. It changes nothing, and may take 20 s.
func (x Index) Sample(ctx context.Context, spec IndexSpec) (*api.IndexSample, error) {
	definition, err := spec.definition()
	if err != nil {
		return nil, err
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(x.table.client.config.Timeout, alterTimeout))
		defer cancel()
	}
	return askFor(ctx, x.table.client, api.AdminClient.SampleIndex, &api.CreateIndex{Name: x.fullName(), Definition: definition})
}

func (spec IndexSpec) definition() (*api.IndexDefinition, error) {
	where, err := document(spec.Where)
	var totals *api.Totals
	if spec.Totals != nil {
		totals = &api.Totals{Sum: spec.Totals}
	}
	return &api.IndexDefinition{
		Partition: spec.Partition, Sort: spec.Sort, Where: where, Include: spec.Include, IncludeAll: spec.IncludeAll, Types: spec.Types,
		Each: spec.Each, Unique: spec.Unique, Local: spec.Local, CaseInsensitive: spec.CaseInsensitive,
		NoSpreading: spec.NoSpreading, CheckOnRead: spec.CheckOnRead, Shards: uint32(spec.Shards), Totals: totals,
	}, err
}

// Drop deletes the index, or cancels its build. It waits for shards as [Table.Drop] does.
func (x Index) Drop(ctx context.Context) error {
	_, err := x.table.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: x.fullName()}})
	return err
}

// Status returns the index's definition, state, progress and lag. If the build has failed,
// its Duplicates or Unindexable list the records at fault, by keys that are each a [record.Doc].
func (x Index) Status(ctx context.Context) (*api.IndexStatusReply, error) {
	return x.table.client.IndexStatus(ctx, x.fullName())
}

// AwaitReady returns once the index answers queries, or with [ErrIndexNotReady]
// if its build fails. It waits through outages for as long as the context
// allows. Watch, unless nil, sees each status on the way, the last included.
func (x Index) AwaitReady(ctx context.Context, watch func(*api.IndexStatusReply)) error {
	const firstPause, maxPause = 10 * time.Millisecond, 200 * time.Millisecond
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		status, err := x.Status(ctx)
		if err != nil && !errors.Is(err, ErrUnavailable) {
			return err
		}
		if err == nil && watch != nil {
			watch(status)
		}
		switch index := status.GetIndex(); index.GetState() {
		case api.Index_READY:
			return nil
		case api.Index_FAILED:
			return dispatch.BuildFailed(index)
		}
		select {
		case <-time.After(pause):
		case <-x.table.client.life.Done():
			return dispatch.Closed()
		case <-ctx.Done():
			return dispatch.WithCause(ctx, api.Errorf(api.Error_INDEX_NOT_READY, "gave up waiting for index %q, whose build goes on", x.name))
		}
	}
}

func (x Index) fullName() *api.IndexName { return &api.IndexName{Table: x.table.name, Index: x.name} }
