package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Write puts, updates or deletes a record. Without a request id, it draws one.
func (d *Dispatcher) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return withRequestID(d, req.RequestId, func(id []byte) (*api.WriteReply, error) { return d.write(ctx, req, id) })
}

// withRequestID sends a write or a transaction under the id that was given, or else under one that it draws.
func withRequestID[Reply any](d *Dispatcher, given []byte, send func(id []byte) (Reply, error)) (Reply, error) {
	if len(given) > 0 {
		return send(given)
	}
	// INVALID means that no try has taken effect, or can. So the write may have another id.
	return idtime.Draw(d.TimeForIDs(), func(drawn time.Time) (Reply, error) {
		reply, err := send(drawID(drawn).Bytes())
		d.heedClock(err)
		return reply, err
	})
}

func drawID(at time.Time) schema.RequestID { return schema.NewRequestID(at, rand.Uint64()) }

// heedClock reports whether a write was refused for the time in its id. Later ids then go by the time that the shard named.
func (d *Dispatcher) heedClock(err error) (refused bool) {
	usable, refused := idtime.Refused(err)
	if refused {
		d.clockError.Store(int64(time.Since(usable)))
	}
	return refused
}

func (d *Dispatcher) write(ctx context.Context, req *api.WriteRequest, id []byte) (*api.WriteReply, error) {
	k := d.newCall()
	k.setOwnWrite(req, id)
	reply, err := k.do(ctx, nil)
	return reply.GetWrite(), err
}

// keyBytes is the room on the stack for a key or an indexed value. A longer one is allocated.
const keyBytes = 128

func locateWrite(view *topology.View, req *api.WriteRequest) (target, error) {
	table, err := tableNamed(view, req.Table)
	if err != nil {
		return target{}, err
	}
	key, err := schema.AppendWriteKey(make([]byte, 0, keyBytes), table, req)
	if err != nil && req.Retry && schema.CheckWrite(req) == nil {
		// An earlier try may have fitted a dropped table of this name. Any shard knows whether that one can have taken it.
		return target{shard: table.Ranges[0].Shard}, nil
	}
	return recordShard(table, key), err
}

// setWrite gives the call a shallow copy of a write. A call sets Retry, so it needs a request of its own.
func (k *call) setWrite(req *api.WriteRequest, id []byte) {
	k.given, k.request.Write = req, &k.write
	copyWrite(&k.write, req, id)
}

// setOwnWrite is setWrite for a call that is about to be sent.
func (k *call) setOwnWrite(req *api.WriteRequest, id []byte) {
	k.setWrite(req, id)
	k.write.TriedOnlyHere = k.owner.triedOnlyHere(req.Retry, req.TriedOnlyHere)
}

// triedOnlyHere keeps a call's own retries from being taken for those of a write that was first sent to another cluster.
// Only a cluster that has a role asks, and an older one would not know the field.
func (d *Dispatcher) triedOnlyHere(retry, said bool) bool {
	return (!retry || said) && d.View().Role() != nil
}

// copyWrite makes one write a shallow copy of another, under some id, and returns it.
func copyWrite(into, req *api.WriteRequest, id []byte) *api.WriteRequest {
	*into = api.WriteRequest{
		Table: req.Table, Op: req.Op, Key: req.Key, Fields: req.Fields, Remove: req.Remove, Actions: req.Actions, Upsert: req.Upsert,
		RequestId: id, Retry: req.Retry, TriedOnlyHere: req.TriedOnlyHere, Stamped: req.Stamped, Follower: req.Follower, Receipt: req.Receipt,
		IfVersion: req.IfVersion, IfAbsent: req.IfAbsent, Condition: req.Condition, MayBeAbsent: req.MayBeAbsent,
		ReturnRecord: req.ReturnRecord, ReturnOld: req.ReturnOld, ReturnOnFailure: req.ReturnOnFailure,
	}
	return into
}

// Get reads a record by its key. It reflects every write acknowledged before it.
func (d *Dispatcher) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	k := d.newCall()
	k.request.Get = req
	reply, err := k.do(ctx, nil)
	return reply.GetGet(), err
}

func locateGet(view *topology.View, req *api.GetRequest) (target, error) {
	table, err := tableNamed(view, req.Table)
	if err != nil {
		return target{}, err
	}
	key, err := schema.ExactKey(table, req.Key)
	return recordShard(table, key), err
}

// Query reads one page from an index, or from a partition of the table.
func (d *Dispatcher) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	if d.wouldLoseInexact(req) {
		_ = d.Refresh(ctx) // Without the catalog the page is still right, or is refused.
	}
	if countsAllPages(req) {
		return d.count(ctx, req)
	}
	return d.page(ctx, req)
}

func (d *Dispatcher) page(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	k := d.newCall()
	k.setQuery(req)
	reply, err := k.do(ctx, nil)
	return reply.GetQuery(), err
}

func (k *call) setQuery(req *api.QueryRequest) {
	k.request.Query, k.query = req, query{owner: k.owner, request: req}
}

// query routes the request for one page.
type query struct {
	owner   *Dispatcher
	request *api.QueryRequest
	// valueID stands for the value in its index.
	valueID  uint64
	mayRelay bool
}

func (q *query) locate(view *topology.View) (target, error) {
	d, req := q.owner, q.request
	index, compiled, err := d.readyIndex(view, req.Table, req.Index)
	if errors.Is(err, errAtBase) {
		return partitionShard(view.TableNamed(req.Table), req)
	}
	if err != nil {
		return target{}, d.withWitness(view, req, err)
	}
	value, err := compiled.AppendValue(make([]byte, 0, keyBytes), req.Match)
	bucket := 0
	q.valueID = schema.Hash(value) + uint64(index.Build)
	if q.mayRelay = !index.Definition.Unique && !req.Total && req.LookBackMs == 0; q.mayRelay {
		bucket = d.relays.draw(q.valueID, view, index.Ranges, value, d.timer.now)
	}
	if req.LookBackMs > 0 { // Only a leader remembers.
		return target{shard: schema.BucketShard(index.Ranges, value, 0)}, err
	}
	found := target{shard: schema.BucketShard(index.Ranges, value, bucket), anyReplica: index.Definition.Unique || bucket > 0}
	if bucket > 0 {
		found.relays = schema.BucketShard(index.Ranges, value, 0)
	}
	if bucket > 0 && view.Size() > len(index.Ranges) {
		found.pick = followerOf(view.Shard(found.shard)) // In so large a cluster, many of the nodes that follow lead nothing.
	}
	if index.Definition.Unique && index.Definition.CheckOnRead && view.Size() > len(index.Ranges) {
		// Most nodes lead none of this index, and a follower reads the record just as a leader would. So they take their share. By
		// the value, so that each caches a third; the hash's high bits chose the shard.
		found.pick = uint16(q.valueID) | 1<<15
	}
	found.attested = bucket == 0 && found.pick == 0 && !req.Total && (index.Definition.Unique || !index.Definition.CheckOnRead)
	found.login = index.Definition.Unique && !index.Definition.CheckOnRead
	return found, err
}

func partitionShard(table *api.Table, req *api.QueryRequest) (target, error) {
	partition, err := schema.Partition(table, req.Match)
	return recordShard(table, partition), err
}

func recordShard(table *api.Table, key []byte) target {
	return target{shard: schema.RecordShard(table, key)}
}

// SetTime takes a node's report of the cluster's time. Only a refusal moves ids forward: if the
// cluster is fast, ids of its time would have right ones refused later, while those that are behind cost nobody else anything.
func (d *Dispatcher) SetTime(told time.Time) {
	if ahead := clustertime.Error(time.Now(), told); ahead > 0 {
		d.clockError.Store(int64(ahead))
	}
}

// TimeForIDs returns the time to put into a new request id.
func (d *Dispatcher) TimeForIDs() time.Time {
	if d.config.Local != nil {
		return d.config.Local.ClusterTime()
	}
	return time.Now().Add(-time.Duration(d.clockError.Load()))
}
