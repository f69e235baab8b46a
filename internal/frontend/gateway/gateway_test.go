package gateway

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type promptHost struct{ Host }

func (promptHost) Submit(_ api.ShardID, _ *wire.Request, _ func() bool, respond func(*wire.Reply)) {
	respond(&wire.Reply{})
}

func TestALargeWriteToALocalShardWaitsForItsTurn(t *testing.T) {
	const capacity = 32 << 20
	pool := limits.NewPool(capacity)
	hog, turn := new(pool.For(quota.OfKey(1))), new(pool.For(quota.OfKey(2)))
	hog.Overdraw(capacity)
	turn.GrowLarge(quota.Shard, capacity/4, 0)
	replies := make(chan *api.NativeReply, 1)
	write := &api.NativeRequest{Shard: 2, Account: 3, Write: &api.WriteRequest{Fields: make([]byte, limits.MaxRecordBytes)}}
	local{Config{Host: promptHost{}, Memory: pool, Requests: metrics.NewRequests()}}.Submit(write, nil, func(r *api.NativeReply) { replies <- r })
	if len(replies) > 0 {
		t.Fatalf("the write does not wait: %v", <-replies)
	}
	turn.Release()
	if reply := <-replies; reply.Error != nil || pool.Used() != capacity {
		t.Errorf("got %v, and %d bytes are held", reply, pool.Used())
	}
}
