package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/handover"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A standby's records change by ordinary writes, so its indexes keep their promises. The writes of one cut have no order,
// and one that takes a unique value may come before the one that gives it up. It is refused, and made afterwards. Records that
// have swapped their values can only change together, in a transaction.

const (
	// handoversAtOnce bounds the calls for the writes that have had to wait.
	handoversAtOnce = 256
	overloadPause   = 20 * time.Millisecond
)

// errInDoubt says that a write or a change may yet take effect.
var errInDoubt = errors.New("the standby has left a change in doubt")

// applyChanges gives each key that has changed its last record. If the table's indexes refuse that, they make way and are
// built again. That takes a ring of records too large for a transaction, or an index that the other cluster was without for a while.
func (f *follower) applyChanges(ctx context.Context, t followed, toUs int64) error {
	waiting, receipts, err := f.writeChanges(ctx, t, toUs)
	if err == nil && slices.ContainsFunc(waiting, refusedWrite.tooLarge) {
		waiting, err = f.retrace(ctx, t, toUs, waiting)
	}
	if err == nil && len(waiting) > 0 {
		err = f.handOver(ctx, t.Table, writesOf(waiting))
	}
	if err == nil { // They come last, so that the token in a result covers its record.
		_, err = f.writeAll(ctx, receipts)
	}
	if errors.Is(err, client.ErrDuplicate) && !errors.Is(err, errInDoubt) { // The holder may have lost the write that gave the value up.
		if err := f.tokens.check(ctx, t.Id, 0); err != nil {
			return err
		}
	}
	refusal, _ := errors.AsType[*api.Error](err)
	// A promotion waits for the unique indexes, so those go last unless a duplicate shows that they are in the way.
	unique := refusal.GetCode() == api.Error_DUPLICATE || !slices.ContainsFunc(t.Indexes, func(x *api.Index) bool { return !x.Definition.Unique })
	inTheWay := func(x *api.Index) bool { return x.Definition.Unique == unique }
	switch refusal.GetCode() {
	case api.Error_INVALID, api.Error_DUPLICATE:
		if errors.Is(err, errInDoubt) || refusal.ClusterTimeMs != 0 || !slices.ContainsFunc(t.Indexes, inTheWay) {
			return err
		}
	default:
		return err
	}
	f.Warn(fmt.Errorf("indexes of table %s are built again, since they stand in the way of its changes: %w", t.Name, err))
	if err := f.dropIndexes(ctx, t.Table, inTheWay); err != nil {
		return err
	}
	return f.applyChanges(ctx, t, toUs)
}

// refusedWrite is one that the table's indexes do not allow as things are.
type refusedWrite struct {
	*api.WriteRequest
	refusal *api.Error
}

// tooLarge is true of any write that is invalid, but that is the only kind which a follower can mend.
func (w refusedWrite) tooLarge() bool { return w.refusal.Code == api.Error_INVALID }

func writesOf(refused []refusedWrite) (writes []*api.WriteRequest) {
	for _, w := range refused {
		writes = append(writes, w.WriteRequest)
	}
	return writes
}

func (f *follower) writeOf(t followed, c *api.Change) *api.WriteRequest {
	if len(c.Record) == 0 {
		return &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_DELETE, Key: c.Key, Follower: f.secret}
	}
	return &api.WriteRequest{Table: t.Name, Fields: c.Record, Follower: f.secret}
}

// retrace takes some records through each of their changes, since one write may change only so many bytes of entries, and the
// other cluster may have got there by several. It then makes the writes again, and returns those that still wait for a unique value.
func (f *follower) retrace(ctx context.Context, t followed, toUs int64, refused []refusedWrite) ([]refusedWrite, error) {
	large := map[string]bool{}
	for _, w := range refused {
		if key, err := schema.WriteKey(t.Table, w.WriteRequest); err == nil && w.tooLarge() {
			large[string(key)] = true
		}
	}
	err := eachChange(ctx, f.store, t.copy, t.fromUs, toUs, func(c *api.Change) error {
		step := f.writeOf(t, c)
		if key, err := schema.WriteKey(t.Table, step); err != nil || !large[string(key)] {
			return err
		}
		_, err := f.writeAll(ctx, []*api.WriteRequest{step}) // If this step is refused, the next may yet pass.
		return err
	})
	if err == nil {
		refused, err = f.writeAll(ctx, writesOf(refused))
	}
	if at := slices.IndexFunc(refused, refusedWrite.tooLarge); err == nil && at >= 0 {
		err = refused[at].refusal
	}
	return refused, err
}

// writeChanges returns the writes that the indexes have refused, and those that are to store receipts (base/receipts.go).
func (f *follower) writeChanges(ctx context.Context, t followed, toUs int64) (waiting []refusedWrite, receipts []*api.WriteRequest, _ error) {
	r, err := newReplayAfter(ctx, f.store, t.copy, t.fromUs, toUs)
	if err != nil {
		return nil, nil, err
	}
	r.workers, r.memoryBytes = f.Workers, max(f.MemoryBytes/tablesAtOnce, 1)
	r.receipt = func(key, receipt []byte) { receipts = append(receipts, f.receiptCheck(t, key, receipt)) }
	var mu sync.Mutex
	var failures error
	// The context of a batch ends when another has failed, which would leave its writes in doubt.
	err = r.run(ctx, func(batch context.Context, changes []*api.Change) error {
		if batch.Err() != nil {
			return batch.Err()
		}
		writes := make([]*api.WriteRequest, len(changes))
		for i, c := range changes {
			writes[i] = f.writeOf(t, c)
		}
		refused, err := f.writeAll(ctx, writes)
		mu.Lock()
		defer mu.Unlock()
		waiting, failures = append(waiting, refused...), worse(failures, err)
		return err
	})
	return waiting, receipts, worse(err, failures)
}

// worse returns one of two errors, which says so if either has left a write in doubt.
func worse(a, b error) error {
	if a == nil || errors.Is(b, errInDoubt) {
		return b
	}
	return a
}

func doubtful(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %w", errInDoubt, err)
	}
	return err
}

// writeAll returns the writes that the indexes have refused.
func (f *follower) writeAll(ctx context.Context, writes []*api.WriteRequest) (refused []refusedWrite, failure error) {
	for advanced := time.Now(); len(writes) > 0; {
		var again []*api.WriteRequest
		var obstacle error
		for i, result := range f.client.BulkWrite(ctx, writes, nil) {
			switch err := result.Error; {
			case err == nil:
				failure = worse(failure, f.tokens.add(result.Reply.GetToken()))
			case err.Code == api.Error_NOT_FOUND && err.Reason == api.Error_OTHER:
			case err.Code == api.Error_DUPLICATE, err.Code == api.Error_INVALID && err.ClusterTimeMs == 0 && len(writes[i].Receipt) == 0:
				refused = append(refused, refusedWrite{writes[i], err})
			case err.Code == api.Error_OVERLOADED, err.Code == api.Error_UNAVAILABLE, err.Code == api.Error_INDEX_NOT_READY:
				again, obstacle = append(again, writes[i]), err
			default:
				failure = worse(failure, doubtful(err))
			}
		}
		if len(again) < len(writes) {
			advanced = time.Now()
		}
		if failure != nil || ctx.Err() != nil || time.Since(advanced) > outageTimeout {
			return nil, worse(worse(failure, obstacle), ctx.Err())
		}
		if writes = again; len(writes) > 0 {
			sleep(ctx, overloadPause)
		}
	}
	return refused, nil
}

// handOver makes each write after those whose records have the values that it takes.
func (f *follower) handOver(ctx context.Context, t *api.Table, writes []*api.WriteRequest) error {
	records := make([][]byte, len(writes))
	for i, w := range writes {
		records[i] = w.Fields
	}
	var rings, givers [][]int
	if err := persist(ctx, func() (err error) {
		rings, givers, err = handover.Order(ctx, f.client, t, records)
		return err
	}); err != nil {
		return err
	}
	var workers errgroup.Group
	var mu sync.Mutex
	var failure error
	workers.SetLimit(handoversAtOnce)
	ended := make([]chan struct{}, len(writes))
	for _, ring := range rings {
		done := make(chan struct{})
		var together []*api.WriteRequest
		var before []chan struct{}
		for _, i := range ring {
			together = append(together, writes[i])
			for _, giver := range givers[i] {
				if ended[giver] != nil {
					before = append(before, ended[giver])
				}
			}
		}
		for _, i := range ring {
			ended[i] = done
		}
		workers.Go(func() error {
			defer close(done)
			for _, earlier := range before {
				<-earlier
			}
			mu.Lock()
			failed := failure != nil
			if mu.Unlock(); !failed {
				err := f.writeTogether(ctx, together)
				mu.Lock()
				failure = worse(failure, err)
				mu.Unlock()
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return failure
}

func (f *follower) writeTogether(ctx context.Context, writes []*api.WriteRequest) error {
	if len(writes) > api.MaxTransaction {
		return api.Errorf(api.Error_DUPLICATE, "%d records have passed their unique values round, which are too many for a transaction", len(writes))
	}
	var unknown error
	err := persist(ctx, func() (err error) {
		made := &api.TransactReply{Results: make([]*api.WriteReply, 1)}
		if len(writes) == 1 {
			made.Results[0], err = f.client.Write(ctx, writes[0])
		} else {
			made, err = f.client.Transact(ctx, &api.TransactRequest{Writes: writes})
		}
		for i := 0; err == nil && i < len(made.Results); i++ {
			err = f.tokens.add(made.Results[i].Token)
		}
		if errors.Is(err, client.ErrOutcomeUnknown) { // Another call would not settle this one.
			unknown, err = doubtful(err), nil
		}
		return err
	})
	return worse(unknown, err)
}
