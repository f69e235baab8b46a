package client

import (
	"context"
	"sync"

	"github.com/ledgerline/ledgerline/api"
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
}

// WriteAll makes any number of writes, many at once, and returns a result for each. It is no transaction, and has no order.
func (t Table) WriteAll(ctx context.Context, writes ...Write) []WriteResult {
	return atOnce(writes, func(w Write) WriteResult {
		commit, err := t.write(ctx, w)
		return WriteResult{commit, err}
	})
}

// GetAll reads any number of records, many at once, and returns a result for each key. It is no snapshot.
func (t Table) GetAll(ctx context.Context, keys ...any) []GetResult {
	return atOnce(keys, func(key any) (result GetResult) {
		result.Version, result.Err = t.Get(ctx, key, &result.Record)
		return result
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
