// Package verify compares an index with its table while writes go on, and mends
// what differs. It looks both ways: for entries that no record calls for, and for
// records whose entry is missing, has the wrong fields, or cannot be made at all.
//
// An index may always lag, so a difference is only a suspicion. It is drift if
// it survives this, in this order:
//
//  1. read the record, at version v, while its shard is at LSN L
//  2. wait until the index shard has reached L, and read the entry
//  3. read the record again, and find it still at version v
//
// No change to the record came after L and before step 3, so the index shard had
// every one when the entry was read. An absent record has no version to compare,
// and may have come and gone in between. For that the entry must be no newer than L.
//
// It sees each shard as its leader has it. A repair goes through the logs, and so
// reaches every replica.
//
//	verify.go  walking all shards, on the client's side
//	step.go    one piece of one shard, on a node
//	judge.go   the three steps above
//
// It also walks a consistency check, which compares a shard's replicas with each other, through whole shards (replicas.go).
package verify

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	// walkers is how many shards are walked at once. Few, as the cluster has other work.
	walkers = 4
	// stepTimeout outlasts a failover, or a node's restart.
	stepTimeout = time.Minute
)

// Job verifies one build of an index.
type Job struct {
	Table *api.Table
	Index *api.Index
	// Repair is off by default. See index verify --repair in internal/cli/verify.go, and journal/indexes/verifying-an-index.md.
	Repair bool
	// Step has some node run [Step].
	Step func(context.Context, *api.VerifyRequest) (*api.VerifyReply, error)
	// Found hears of each drift, and Progress of the totals so far. They are called one at a time.
	Found    func(*api.Drift)
	Progress func(Totals)
}

// Totals sums up a job.
type Totals struct {
	Entries  int64 `json:"entries"`
	Records  int64 `json:"records"`
	Drifted  int64 `json:"drifted"`
	Repaired int64 `json:"repaired"`
	// Unsettled counts the suspects whose records changed at every look.
	Unsettled int64 `json:"unsettled"`
}

// Run walks every shard of both sides. Entries come first: an extra one in a
// unique index would refuse the repair of the record that really has the value.
func (j Job) Run(ctx context.Context) (Totals, error) {
	w := walk{Job: j}
	var entries, records []*api.VerifyRequest
	for _, r := range j.Index.Ranges {
		entries = append(entries, &api.VerifyRequest{Shard: r.Shard})
	}
	for i, span := range schema.SplitSpan(j.Table, schema.Segment(0, 1)) {
		records = append(records, &api.VerifyRequest{Span: span, Shard: j.Table.Ranges[i].Shard})
	}
	err := w.all(ctx, entries, &w.totals.Entries)
	if err == nil {
		err = w.all(ctx, records, &w.totals.Records)
	}
	return w.totals, err
}

type walk struct {
	Job
	mu     sync.Mutex
	totals Totals
}

func (w *walk) all(ctx context.Context, starts []*api.VerifyRequest, checked *int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(walkers)
	for _, req := range starts {
		req.Table, req.Build, req.Repair = w.Table.Name, w.Index.Build, w.Repair
		group.Go(func() error { return w.from(ctx, req, checked) })
	}
	return group.Wait()
}

// from walks to the end of an index shard, or of a span of the table.
func (w *walk) from(ctx context.Context, req *api.VerifyRequest, checked *int64) error {
	for {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		reply, err := w.Step(step, req)
		cancel()
		if err != nil {
			return err
		}
		w.count(reply, checked)
		for _, part := range reply.Parts {
			rest := req.CloneVT()
			rest.Span = part
			if err := w.from(ctx, rest, checked); err != nil {
				return err
			}
		}
		if req.Cursor = reply.Cursor; len(req.Cursor) == 0 {
			return nil
		}
	}
}

func (w *walk) count(reply *api.VerifyReply, checked *int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*checked += int64(reply.Checked)
	w.totals.Unsettled += int64(reply.Unsettled)
	for _, drift := range reply.Drift {
		if w.totals.Drifted++; drift.Repaired {
			w.totals.Repaired++
		}
		w.Found(drift)
	}
	w.Progress(w.totals)
}
