package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Stampede now and then sends one counter about a hundred increments at once, so that each is judged on top of others
// that have yet to commit. Some have a condition that stops holding midway, and some also claim an email.
func (t *Table) Stampede(ctx, working context.Context) {
	for Rest(working, 2*time.Second) {
		key := counter(rand.N(counters))
		t.Gate.RLock()
		if before, err := t.getOne(working, key); err == nil && before.Exists() {
			t.stampede(ctx, before)
		}
		t.Gate.RUnlock()
	}
}

func (t *Table) stampede(ctx context.Context, before history.Record) {
	var crowd sync.WaitGroup
	var all []*write
	changesIndexes := oneIn(2)
	for range 10 {
		via, writes := alone, make([]*write, 1)
		if oneIn(2) {
			via, writes = batch, make([]*write, 20)
		}
		for i := range writes {
			w := increment(before.Key)
			w.Below = pick(0, 0, before.N+1+rand.Int64N(80))
			if changesIndexes && oneIn(3) {
				w.Args.Email, w.Args.Team = t.drawEmail(), t.drawTeam()
			}
			writes[i] = w.in(t)
		}
		all = append(all, writes...)
		crowd.Go(func() { t.settle(ctx, via, writes...) })
	}
	if before.Email != "" {
		// The unique index holds a copy of the counter, which must keep up with every increment.
		crowd.Go(func() {
			reading, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			for range 10 {
				_ = t.read(reading, &history.Read{Kind: history.Login, Scope: history.Scope{Email: before.Email}})
			}
		})
	}
	watching(ctx, all, crowd.Wait)
}
