package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestABatchOfLargeRecordsReadsFewMoreThanItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var read, dropped atomic.Int64
		large := make([]byte, 400<<10)
		get := func(context.Context, *api.GetRequest) (*api.GetReply, error) {
			time.Sleep(time.Millisecond)
			read.Add(int64(len(large)))
			return &api.GetReply{Record: large}, nil
		}
		batch := &api.BatchGetRequest{Gets: make([]*api.GetRequest, api.MaxBatch)}
		reply, err := BatchGet(t.Context(), batch, get, func(bytes int) { dropped.Add(int64(bytes)) })
		if err != nil {
			t.Fatal(err)
		}
		var kept int64
		for _, result := range reply.Results {
			kept += int64(len(result.Reply.GetRecord()))
		}
		if size := int64(len(large)); kept != 7*size || read.Load() > 100*size || read.Load() != kept+dropped.Load() {
			t.Errorf("it read %d bytes, kept %d and dropped %d", read.Load(), kept, dropped.Load())
		}
	})
}

func TestAShardThatIsDownHoldsUpNoOtherGetOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		get := func(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
			if req.Table != "up" {
				<-ctx.Done()
			}
			return &api.GetReply{}, ctx.Err()
		}
		batch := &api.BatchGetRequest{Gets: append(make([]*api.GetRequest, api.MaxBatch-1), &api.GetRequest{Table: "up"})}
		if reply, err := BatchGet(ctx, batch, get, nil); err != nil || reply.Results[api.MaxBatch-1].Error != nil {
			t.Errorf("the last get failed, or the batch: %v", err)
		}
	})
}
