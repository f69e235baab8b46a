package verify

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	callTimeout = 5 * time.Second
	// fanOut is how many calls a step makes at once.
	fanOut = 32
)

// Host is what a step needs of its node.
type Host interface {
	View() *topology.View
	Call(shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply))
}

type step struct {
	*api.VerifyRequest
	host  Host
	table *api.Table
	index *api.Index

	mu    sync.Mutex
	reply *api.VerifyReply
}

// Step verifies the next piece of one shard. It keeps nothing, so any node can
// take any step, and a step may be taken twice.
func Step(ctx context.Context, host Host, req *api.VerifyRequest) (*api.VerifyReply, error) {
	s := &step{VerifyRequest: req, host: host, table: host.View().TableNamed(req.Table), reply: &api.VerifyReply{}}
	s.index = topology.Build(s.table, req.Build)
	isOurs := func(r *api.Range) bool { return r.Shard == req.Shard }
	var err error
	switch {
	case s.index == nil:
		err = api.Errorf(api.Error_UNAVAILABLE, "this node knows of no such index of table %q: it has been dropped, or the node is behind", req.Table)
	case s.index.Superseded:
		err = api.Errorf(api.Error_NOT_FOUND, "index %q has been resharded meanwhile; verify it again", s.index.Name)
	case req.Span != nil:
		err = s.checkSpan(ctx)
	case slices.ContainsFunc(s.index.Ranges, isOurs):
		err = s.checkEntries(ctx)
	case slices.ContainsFunc(s.table.Ranges, isOurs):
		err = s.checkRecords(ctx, req.Shard, schema.Segment(0, 1))
	default:
		err = api.Errorf(api.Error_INVALID, "shard %d belongs to neither the table nor the index", req.Shard)
	}
	if err != nil {
		return nil, err
	}
	return s.reply, nil
}

// checkEntries looks for entries that should not be there, and for totals and cached rows that are not those of the entries.
func (s *step) checkEntries(ctx context.Context) error {
	found, err := s.inspect(ctx, s.Shard, &wire.Inspect{From: s.Cursor})
	if err != nil {
		return err
	}
	s.reply.Checked, s.reply.Cursor = uint32(len(found.Entries)), found.Next
	for _, value := range found.WrongTotals {
		s.reply.Drift = append(s.reply.Drift, &api.Drift{
			Kind: api.Drift_WRONG_TOTALS, IndexShard: s.Shard, Entry: keys.Document(s.index.Definition.Partition, value),
			Refusal: "only a new build mends totals: reshard the index",
		})
	}
	for _, value := range found.WrongCached {
		s.reply.Drift = append(s.reply.Drift, &api.Drift{
			Kind: api.Drift_WRONG_CACHE, IndexShard: s.Shard, Entry: keys.Document(s.index.Definition.Partition, value),
			Repaired: s.Repair, Refusal: "its queries were answered wrongly from memory, which has now been dropped",
		})
	}
	sourceOf := func(e *wire.Digest) api.ShardID {
		return schema.RecordShard(s.table, recordKey(e))
	}
	return eachGroup(ctx, found.Entries, sourceOf, func(ctx context.Context, source api.ShardID, entries []*wire.Digest) error {
		records, err := s.readRecords(ctx, source, entries)
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e *wire.Digest) bool { return records.expected(e) != nil })
		return s.judge(ctx, source, entries, records, func(kind api.Drift_Kind) bool { return kind == api.Drift_EXTRA })
	})
}

// checkSpan can use a cursor from any shard, since all keep their records in the order of the keys.
func (s *step) checkSpan(ctx context.Context) error {
	if s.Span.First > s.Span.Last {
		return api.Errorf(api.Error_INVALID, "the span ends before it begins")
	}
	if shard, whole := schema.SpanShard(s.table, s.Span); whole {
		return s.checkRecords(ctx, shard, s.Span)
	}
	s.reply.Parts = schema.SplitSpan(s.table, s.Span)
	return nil
}

// checkRecords looks for entries that are missing or wrong.
func (s *step) checkRecords(ctx context.Context, source api.ShardID, span *api.HashSpan) error {
	read, err := s.expect(ctx, source, &wire.Expect{From: s.Cursor})
	if err != nil {
		return err
	}
	read.Records = slices.DeleteFunc(read.Records, func(record *wire.Expected) bool {
		hash := schema.RecordHash(s.table, record.Key)
		return hash < span.First || hash > span.Last
	})
	s.reply.Checked, s.reply.Cursor = uint32(len(read.Records)), read.Next
	var entries []*wire.Digest
	for _, record := range read.Records {
		entries = append(entries, record.Entries()...)
		// No lag explains this, so it needs no second look.
		if record.Unindexable != "" {
			key := keys.Document(s.table.Key, record.Key)
			s.reply.Drift = append(s.reply.Drift, &api.Drift{Kind: api.Drift_UNINDEXABLE, Key: key, Refusal: record.Unindexable})
		}
	}
	return s.judge(ctx, source, entries, newReading(read), func(kind api.Drift_Kind) bool { return kind != api.Drift_EXTRA })
}

// report notes drift, after repairing it if that was asked for.
func (s *step) report(ctx context.Context, source api.ShardID, entry *wire.Digest, kind api.Drift_Kind) error {
	fields := slices.Concat(s.index.Definition.Partition, s.index.Definition.Sort)
	drift := &api.Drift{
		Kind: kind, IndexShard: entry.Shard,
		Key: keys.Document(s.table.Key, recordKey(entry)), Entry: keys.Document(fields, entry.Key[:entry.RecordAt]),
	}
	if s.Repair {
		_, err := s.call(ctx, source, &wire.Request{Op: &wire.Request_Repair{Repair: &wire.Repair{Build: s.Build, Entry: entry}}})
		drift.Repaired = err == nil
		if err.GetCode() == api.Error_DUPLICATE {
			drift.Refusal = "another record has the same unique value; change one of the two"
		} else if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reply.Drift = append(s.reply.Drift, drift)
	return nil
}

func (s *step) expect(ctx context.Context, source api.ShardID, ask *wire.Expect) (*wire.ExpectReply, error) {
	ask.Build = s.Build
	reply, err := s.call(ctx, source, &wire.Request{Op: &wire.Request_Expect{Expect: ask}})
	if err != nil {
		return nil, err
	}
	return reply.GetExpect(), nil
}

func (s *step) inspect(ctx context.Context, shard api.ShardID, ask *wire.Inspect) (*wire.InspectReply, error) {
	reply, err := s.call(ctx, shard, &wire.Request{Op: &wire.Request_Inspect{Inspect: ask}})
	if err != nil {
		return nil, err
	}
	return reply.GetInspect(), nil
}

// call says UNAVAILABLE for whatever may pass, which has the client take the step again.
func (s *step) call(ctx context.Context, shard api.ShardID, req *wire.Request) (*wire.Reply, *api.Error) {
	replies := make(chan *wire.Reply, 1)
	s.host.Call(shard, req, callTimeout, func(reply *wire.Reply) { replies <- reply })
	select {
	case <-ctx.Done():
		return nil, api.Errorf(api.Error_UNAVAILABLE, "shard %d did not answer in time", shard)
	case reply := <-replies:
		switch err := reply.Error; err.GetCode() {
		case api.Error_NOT_CURRENT:
			return nil, api.Errorf(api.Error_UNAVAILABLE, "index shard %d is not catching up with its table", shard)
		case api.Error_OVERLOADED, api.Error_OUTCOME_UNKNOWN:
			return nil, api.Errorf(api.Error_UNAVAILABLE, "%s", err.Message)
		case api.Error_SHARD_GONE:
			if t := s.host.View().Table(s.table.Id); t != nil && !t.Dropping && !topology.Has(s.index.Ranges, shard) {
				return nil, api.Errorf(api.Error_UNAVAILABLE, "%s", err.Message) // It has been split or merged.
			}
			return nil, api.Errorf(api.Error_NOT_FOUND, "%s", err.Message)
		default:
			return reply, err
		}
	}
}

// eachGroup sorts entries by a shard, and calls do for each shard, several at once.
func eachGroup(ctx context.Context, entries []*wire.Digest, shardOf func(*wire.Digest) api.ShardID, do func(context.Context, api.ShardID, []*wire.Digest) error) error {
	groups := map[api.ShardID][]*wire.Digest{}
	for _, e := range entries {
		shard := shardOf(e)
		groups[shard] = append(groups[shard], e)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(fanOut)
	for shard, group := range groups {
		calls.Go(func() (err error) {
			defer contain.Panic(contain.As(&err))
			return do(ctx, shard, group)
		})
	}
	return calls.Wait()
}

func recordKey(e *wire.Digest) []byte { return e.Key[e.RecordAt:] }
