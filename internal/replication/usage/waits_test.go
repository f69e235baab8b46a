package usage

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// call makes a get that waits for the lane and for its replicas, and takes two pieces of work of a millisecond each.
func (l *lane) call(account uint64, forLane, forReplicas time.Duration, reply *wire.Reply) {
	req := shard.NewRequest(get(account, field("id", 1)), shard.Address{}, 0, func(*wire.Reply) {})
	l.now += time.Second
	req.Timeline.Arrive(l.now)
	l.WatchersOf(orders).Watch(orders, req)
	l.now += forLane
	l.Serve(orders, req, func() {
		req.Timeline.Await(shard.AwaitsReplicas, l)
		l.now += time.Millisecond
	})
	l.now += forReplicas
	l.Resume(orders, req, func() {
		req.Reply(reply)
		l.serve(orders, get(9, nil), 0)
		l.now += time.Millisecond
	})
}

func TestTheSlowestCallIsKeptWithItsStagesAndAllAreCounted(t *testing.T) {
	const ms = time.Millisecond
	a, b := newLane(), newLane()
	meters := []*Meter{a.Meter, b.Meter}
	a.call(1, 0, 0, &wire.Reply{})
	a.call(2, 150*ms, 0, &wire.Reply{})
	b.call(3, 20*ms, 2000*ms, &wire.Reply{Error: &api.Error{Code: api.Error_UNAVAILABLE}})
	b.call(4, 0, 3000*ms, &wire.Reply{Error: &api.Error{Code: api.Error_NOT_LEADER}})

	slow := TakeSlow(meters, shop)
	if len(slow) != 1 || slow[0].Count != 2 || slow[0].Account != 3 || slow[0].Code != api.Error_UNAVAILABLE || slow[0].Timeline.Total() != 2022*ms {
		t.Errorf("%+v", slow)
	}
	if again := TakeSlow(meters, shop); len(again) > 0 {
		t.Errorf("%+v was taken twice", again)
	}
	want := Waits{
		Buckets: [...]uint64{1: 1, 5: 1, 6: 1},
		Stages:  [...]time.Duration{shard.AwaitsLane: 170 * ms, shard.AwaitsReplicas: 2000 * ms, shard.Working: 6 * ms},
	}
	if got := SumWaits(meters, shop); len(got) != 1 || got[Kind{"orders", "get"}] != want {
		t.Errorf("%+v", got)
	}
	dropped := shop.Apply(&api.Delta{Since: 1, Version: 2, RemovedTables: []api.TableID{1}})
	if got := SumWaits(meters, dropped); len(got)+len(a.tables.byID) > 0 {
		t.Errorf("a dropped table is kept: %+v", got)
	}
}
