package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
)

// WriteResult has a write's commit, or its error.
type WriteResult struct {
	Commit
	Err error
}

// GetResult has a record, or an error such as [ErrNotFound].
type GetResult struct {
	Row
	Err error
	// Lag is 0 unless a standby has answered. The result may then lack the writes of so long before the call.
	Lag time.Duration
}

// WriteAll makes any number of writes, many at once, and returns a result for each. It is no transaction, and has no order.
// They are sent as fast as the link carries them. More than 1,000 are made as [Client.BulkWrite] makes them.
func (t Table) WriteAll(ctx context.Context, writes ...Write) []WriteResult {
	if len(writes) > api.MaxBatch {
		return t.writeInBulk(ctx, writes)
	}
	return atOnce(writes, func(w Write) WriteResult {
		req, err := w.request(t.name)
		if err != nil {
			return WriteResult{Err: err}
		}
		reply, err := t.client.data.WritePaced(ctx, req)
		if err != nil {
			return WriteResult{Err: err}
		}
		commit, err := t.committed(reply)
		return WriteResult{commit, err}
	})
}

func (t Table) writeInBulk(ctx context.Context, writes []Write) []WriteResult {
	var requests []*api.WriteRequest
	var places []int
	results := make([]WriteResult, len(writes))
	for at, w := range writes {
		req, err := w.request(t.name)
		if results[at].Err = err; err == nil {
			requests, places = append(requests, req), append(places, at)
		}
	}
	for i, outcome := range t.client.BulkWrite(ctx, requests, nil) {
		if result := &results[places[i]]; outcome.Error != nil {
			result.Err = dispatch.WithCause(ctx, outcome.Error)
		} else {
			result.Commit, result.Err = t.committed(outcome.Reply)
		}
	}
	return results
}

// BulkWrite is [Client.Write] for any number of writes. It is no transaction, and has no order.
// Small writes that return no record travel to each shard together, which costs far less than a call for each.
// They get only the time that other clients leave over, so on a busy cluster they are slower than single writes.
//
// Once stop is closed no further write is sent, and those that were left have nil results. It may be nil.
// Unlike the end of the context, that leaves no write in doubt.
func (c *Client) BulkWrite(ctx context.Context, writes []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult {
	return c.data.BulkWrite(ctx, writes, stop)
}

// GetAll reads any number of records, many at once, and returns a result for each key. It is no snapshot.
func (t Table) GetAll(ctx context.Context, keys ...any) []GetResult {
	return atOnce(keys, func(key any) GetResult {
		doc, err := document(key)
		if err != nil {
			return GetResult{Err: err}
		}
		reply, err := t.client.Get(ctx, &api.GetRequest{Table: t.name, Key: doc})
		refusal, _ := errors.AsType[*api.Error](err)
		lag := time.Duration(max(reply.GetLagMs(), refusal.GetLagMs())) * time.Millisecond
		return GetResult{Row{Record: reply.GetRecord(), Version: uint64(reply.GetVersion())}, err, lag}
	})
}

// atOnce has up to a batch's worth of calls under way.
func atOnce[In, Out any](all []In, call func(In) Out) []Out {
	var calls sync.WaitGroup
	results, places := make([]Out, len(all)), make(chan struct{}, api.MaxBatch)
	for i, in := range all {
		places <- struct{}{}
		calls.Go(func() {
			results[i] = call(in)
			<-places
		})
	}
	calls.Wait()
	return results
}
