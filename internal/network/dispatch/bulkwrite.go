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
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
)

// Bulk writes go to each shard in groups, which saves a call for each write. That is only the first try. Whatever it
// does not settle is sent again as a single write under the same request id, so retries are written once.

const (
	// So many groups are under way at once, and so many single writes.
	bulkGroups, bulkSingles = 96, 1024
	// A client begins with so many groups at once, and keeps to that on a slow link. More would time out together.
	leastBulkGroups = groupsPerShard + 1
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
	var calls errgroup.Group
	calls.SetLimit(bulkGroups)
	groups, alone := b.group()
	for _, g := range groups {
		calls.Go(func() error {
			g.slots <- struct{}{}
			b.whenLinkHasRoom(ctx, g.bytes, func() error { return b.sendGroup(ctx, g) })
			<-g.slots
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	calls.SetLimit(bulkSingles)
	for _, at := range alone {
		calls.Go(func() error {
			b.whenLinkHasRoom(ctx, writes[at].SizeVT(), func() error { return b.sendAlone(ctx, at) })
			return nil
		})
	}
	_ = calls.Wait()
	return b.results
}

// whenLinkHasRoom calls send, which sends so many bytes and reports whether that has failed.
func (b *bulkWriter) whenLinkHasRoom(ctx context.Context, bytes int, send func() error) {
	send = sync.OnceValue(send)
	_ = b.groups.DoHeavy(ctx, 1+(bytes-1)/api.MaxBulkBytes, func(context.Context) error { return send() })
	_ = send() // If the caller has left during the wait for room, the writes get that as their results.
}

// sendAlone takes a write that suits no group, and returns an error if no shard has answered it.
func (b *bulkWriter) sendAlone(ctx context.Context, at int) error {
	if b.stopped() {
		return nil
	}
	b.sendSingle(ctx, at, b.writes[at])
	if err := b.results[at].Error; err.GetCode() == api.Error_UNAVAILABLE || err.GetCode() == api.Error_OUTCOME_UNKNOWN {
		return err
	}
	return nil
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
		if to, err := writeLocator(w)(b.view); err == nil && w.SuitsBulk() && !version.Behind(b.view.Format) {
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

// sendGroup gives each write its result, and returns why the group's own call has failed, if it has.
func (b *bulkWriter) sendGroup(ctx context.Context, g *writeGroup) error {
	if b.stopped() {
		return nil
	}
	req, now := &api.BulkWriteRequest{Writes: make([]*api.WriteRequest, len(g.places))}, b.TimeForIDs()
	for i, at := range g.places {
		if req.Writes[i] = b.writes[at]; len(req.Writes[i].RequestId) == 0 {
			req.Writes[i] = copyWrite(new(api.WriteRequest), b.writes[at], drawID(now).Bytes())
		}
	}
	reply, err := b.call(ctx, g.shard, req)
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
			retry.Retry = true
			retries.Go(func() { b.sendSingle(ctx, at, retry) })
		case refusal.Code == api.Error_OVERLOADED, refusal.Final() && refusal.Code != api.Error_INVALID:
		case b.stopped():
			b.results[at] = nil
		default: // The write has not taken effect. It may need another leader, another shard or another id.
			retries.Go(func() { b.sendSingle(ctx, at, b.writes[at]) })
		}
	}
	return err
}

// call sends a group. A busy shard may not get round to it in time. If other groups have been answered meanwhile the
// cluster is only slow, so it is sent again: as single writes it would take the time of other clients.
func (b *bulkWriter) call(ctx context.Context, shard api.ShardID, req *api.BulkWriteRequest) (*api.NativeReply, error) {
	for {
		answered, k := b.answered.Load(), b.newCall()
		k.request.BulkWrite = req
		// A shard keeps its range for life, so where the first write still goes, they all do.
		reply, err := k.do(ctx, func(view *topology.View) (target, error) {
			to, err := writeLocator(req.Writes[0])(view)
			if err == nil && to.shard != shard {
				err = errResharded
			}
			return to, err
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

func (b *bulkWriter) sendSingle(ctx context.Context, at int, req *api.WriteRequest) {
	reply, err := contained(ctx, b.Write, req, api.Error_OUTCOME_UNKNOWN)
	b.results[at] = &api.WriteResult{Reply: reply, Error: err}
}
