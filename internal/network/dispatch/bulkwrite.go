package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
	"github.com/ledgerline/ledgerline/internal/sys/window"
)

// Bulk writes go to each shard in groups, which saves a call for each write. That is only the first try. Whatever it
// does not settle is sent again as a single write under the same request id, so retries are written once.

const (
	// So many groups are under way at once, and so many single writes.
	bulkGroups, bulkSingles = 96, 1024
	// No shard has more groups under way than this. Further ones would only wait there, and use up their time.
	groupsPerShard = 4
)

// bulkWriter is one call of BulkWrite.
type bulkWriter struct {
	*Dispatcher
	// view is the copy of the catalog by which the writes were grouped.
	view    *topology.View
	writes  []*api.WriteRequest
	results []*api.WriteResult
	stop    <-chan struct{}
	// answered counts the groups that their shards have made.
	answered atomic.Int64
}

// writeGroup is some writes to one shard.
type writeGroup struct {
	shard api.ShardID
	// places are those of its writes among all of them.
	places []int
	bytes  int
	// rank counts the earlier groups of its shard, and slots bounds those that are under way.
	rank  int
	slots chan struct{}
}

// BulkWrite makes any number of writes in no order, and returns a result for each. Each has its own timeout, from when
// it is sent. Once stop is closed no further write is sent, and those that were left have nil results.
func (d *Dispatcher) BulkWrite(ctx context.Context, writes []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult {
	b := &bulkWriter{Dispatcher: d, view: d.View(), writes: writes, results: make([]*api.WriteResult, len(writes))}
	b.stop = stop
	if len(writes) == 1 { // It has no company to gain from.
		b.sendSingle(ctx, 0, writes[0], b.stopped)
		return b.results
	}
	var calls errgroup.Group
	calls.SetLimit(bulkGroups)
	groups, alone := b.group()
	for _, g := range groups {
		calls.Go(func() error {
			g.slots <- struct{}{}
			b.sendGroup(ctx, g)
			<-g.slots
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	calls.SetLimit(bulkSingles)
	for _, at := range alone {
		calls.Go(func() error {
			b.sendSingle(ctx, at, writes[at], b.stopped)
			return nil
		})
	}
	_ = calls.Wait()
	return b.results
}

// group returns the groups in an order in which the shards take turns, and the places of the writes that suit none.
func (b *bulkWriter) group() (groups []*writeGroup, alone []int) {
	const idBytes = 18 // A write grows by this when it is given a request id.
	// A write that suits no group gets no shard.
	placed := make([]struct {
		shard api.ShardID
		bytes int
	}, len(b.writes))
	parallel.For(len(b.writes), func(at int) {
		w := b.writes[at]
		if to, err := locateWrite(b.view, w); err == nil && w.SuitsBulk() {
			placed[at].shard, placed[at].bytes = to.shard, w.SizeVT()+idBytes
		}
	})
	open := map[api.ShardID]*writeGroup{}
	for at, to := range placed {
		if to.shard == 0 {
			alone = append(alone, at)
			continue
		}
		g, size := open[to.shard], to.bytes
		if g == nil {
			g = &writeGroup{shard: to.shard, slots: make(chan struct{}, groupsPerShard)}
		} else if len(g.places) == api.MaxBulkWrites || g.bytes+size > api.MaxBulkBytes {
			g = &writeGroup{shard: to.shard, rank: g.rank + 1, slots: g.slots}
		}
		if g.places == nil {
			open[to.shard], groups = g, append(groups, g)
		}
		g.places, g.bytes = append(g.places, at), g.bytes+size
	}
	slices.SortStableFunc(groups, func(x, y *writeGroup) int { return cmp.Compare(x.rank, y.rank) })
	return groups, alone
}

// sendGroup gives each write its result.
func (b *bulkWriter) sendGroup(ctx context.Context, g *writeGroup) {
	req := &api.BulkWriteRequest{}
	reply, err := b.call(ctx, g, req)
	var retries sync.WaitGroup
	defer retries.Wait()
	for i, at := range g.places {
		if err != nil {
			b.results[at] = &api.WriteResult{Error: asError(err)}
		} else {
			b.results[at] = reply.BulkWrite.Results[i]
		}
		refusal := b.results[at].Error
		switch inDoubt := req.Retry || refusal.GetCode() == api.Error_OUTCOME_UNKNOWN; {
		case refusal == nil, refusal.Logged && refusal.Code != api.Error_INVALID:
		case inDoubt:
			retry := copyWrite(new(api.WriteRequest), req.Writes[i], req.Writes[i].RequestId)
			retry.Retry, retry.TriedOnlyHere = true, true
			retries.Go(func() { b.sendSingle(ctx, at, retry, func() bool { return false }) }) // To stop would leave it in doubt.
		case refusal.Code == api.Error_OVERLOADED, refusal.Final() && refusal.Code != api.Error_INVALID:
		case b.stopped():
			b.results[at] = nil
		default: // The write has not taken effect. It may need another leader, another shard or another id.
			retries.Go(func() { b.sendSingle(ctx, at, b.writes[at], b.stopped) })
		}
	}
}

// identified returns a group's writes, each with a request id.
func (b *bulkWriter) identified(g *writeGroup) []*api.WriteRequest {
	writes, now := make([]*api.WriteRequest, len(g.places)), b.TimeForIDs()
	for i, at := range g.places {
		if writes[i] = b.writes[at]; len(writes[i].RequestId) == 0 {
			writes[i] = copyWrite(new(api.WriteRequest), b.writes[at], drawID(now).Bytes())
		}
	}
	return writes
}

// call sends a group. A busy shard may not get round to it in time. If other groups have been answered meanwhile the
// cluster is only slow, so it is sent again: as single writes it would take the time of other clients.
func (b *bulkWriter) call(ctx context.Context, g *writeGroup, req *api.BulkWriteRequest) (*api.NativeReply, error) {
	for {
		var reply *api.NativeReply
		answered := b.answered.Load()
		err := b.inTurn(ctx, g.shard, g.bytes, req.Retry, func(turn window.Turn) (err error) {
			if b.stopped() {
				return errStopped
			}
			if req.Writes == nil { // The wait may have been long, and an id has its time in it.
				req.Writes = b.identified(g)
			}
			k := b.newCall()
			k.request.BulkWrite, k.turn = req, turn
			// A shard keeps its range for life, so where the first write still goes, they all do.
			reply, err = k.do(ctx, func(view *topology.View) (target, error) {
				to, err := locateWrite(view, req.Writes[0])
				if err == nil && to.shard != g.shard {
					err = errResharded
				}
				return to, err
			})
			return err
		})
		if err == nil {
			b.answered.Add(1)
			return reply, nil
		}
		notBegun := asError(err).Code == api.Error_UNAVAILABLE && asError(err) != errResharded
		if !notBegun || ctx.Err() != nil || b.stopped() || b.answered.Load() == answered {
			return nil, err
		}
	}
}

func (b *bulkWriter) stopped() bool {
	select {
	case <-b.stop:
		return true
	default:
		return false
	}
}

// sendSingle gives a write its result, which is nil if it is stopped before its turn.
func (b *bulkWriter) sendSingle(ctx context.Context, at int, req *api.WriteRequest, stopped func() bool) {
	write := func(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
		return b.writePaced(ctx, req, stopped)
	}
	b.results[at] = nil
	if reply, err := contained(ctx, write, req, api.Error_OUTCOME_UNKNOWN); err != errStopped {
		b.results[at] = &api.WriteResult{Reply: reply, Error: err}
	}
}
