package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// A copy that says "being built" may be behind, and the caller may have heard "ready" from elsewhere. But a build can
// take hours, and the catalog must not be read for each of its queries. So the query goes to its shard, as it will once
// the index is ready. While that shard's own part is incomplete, the index cannot be ready, and the shard says so.
// Only after that, or if the shard is silent, is the catalog asked. It is also asked once in a while regardless,
// since only it can say that the build has failed, and why.

const (
	// confirmTimeout is how long a shard is waited for before the catalog is asked instead.
	confirmTimeout = 500 * time.Millisecond
	// recheckInterval is how often one build's queries read the catalog regardless.
	recheckInterval = time.Second
)

// unfinished is the copy's refusal of a query, with the shard that can confirm it.
type unfinished struct {
	error
	query *api.QueryRequest
	build api.BuildID
	shard api.ShardID
}

func (u *unfinished) Unwrap() error { return u.error }

// withWitness adds the query's shard to a refusal, if the reason is that the index is being built.
func (d *Dispatcher) withWitness(view *topology.View, req *api.QueryRequest, refusal error) error {
	table := view.TableNamed(req.Table)
	index := topology.IndexNamed(table, req.Index)
	if index.GetState() != api.Index_BUILDING || table.Dropping || len(index.Ranges) == 0 {
		return refusal
	}
	value, _ := d.compiled(table, index).Value(req.Match) // For a bad match any shard will do.
	return &unfinished{refusal, req, index.Build, schema.BucketShard(index.Ranges, value, 0)}
}

// confirm reports whether the shard has repeated the refusal. Any other answer is dropped.
func (d *Dispatcher) confirm(ctx context.Context, deadline time.Time, u *unfinished) bool {
	readAt, now := d.unfinished.get(u.build, func() *atomic.Int64 { return new(atomic.Int64) }), int64(d.timer.now())
	if last := readAt.Load(); last == 0 || now-last >= int64(recheckInterval) {
		readAt.Store(now)
		return false
	}
	// An asynchronous call gets here on a goroutine of its own, which may wait although the caller's task may not.
	ctx, cancel := context.WithTimeout(task.NewContext(ctx, nil), min(time.Until(deadline)/2, confirmTimeout))
	defer cancel()
	k := d.newCall()
	k.request.Query = u.query
	_, err := k.do(ctx, func(*topology.View) (target, error) { return target{shard: u.shard}, nil })
	if err == nil {
		return false
	}
	answer := asError(err)
	return answer.Code == api.Error_INDEX_NOT_READY && answer.Logged
}
