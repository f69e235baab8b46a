package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	placement "github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Target is a new account, for a fault that is aimed at the index shard of its email.
type Target struct {
	w       *Workload
	account record
	Shard   api.ShardID
}

// NewTarget returns nil if no copy of the catalog is to be had.
func (w *Workload) NewTarget(ctx context.Context) *Target {
	whole, _ := w.Admin().Catalog(ctx) // An old copy will do.
	table := new(topology.View).Apply(whole).TableNamed(w.Accounts)
	index := topology.IndexNamed(table, ByEmail)
	if len(index.GetRanges()) == 0 {
		return nil
	}
	account := newAccount(w.newVisitor().id())
	value, err := placement.NewIndex(table, index.Definition).Value(account.Pick("email").Encode())
	if err != nil {
		return nil
	}
	return &Target{w, account, placement.BucketShard(index.Ranges, value, 0)}
}

func (w *Workload) newVisitor() *worker {
	id := w.serial.Add(1)
	return &worker{Workload: w, Caller: w.Caller(fmt.Sprint("v", id)), rng: rand.New(rand.NewPCG(w.Seed, 1<<61|uint64(id)))}
}

// Pester keeps changing and deleting the account, and logging in to it through one node: all the time, and
// the moment that a write is acknowledged. Stop returns when no call is open.
func (t *Target) Pester(node int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	logIn := func() {
		if through := t.w.nodes[node]; through.reachable() {
			k := t.w.newVisitor()
			k.Store, k.Timeout = through, 150*time.Millisecond
			callers.Go(func() { k.lookUp(ByEmail, t.account.Pick("email")) })
		}
	}
	callers.Go(func() {
		for Sleep(ctx, 25*time.Millisecond) {
			logIn()
		}
	})
	k := t.w.newVisitor()
	k.Timeout = time.Second
	callers.Go(func() {
		for Sleep(ctx, between(k.rng, 0, 20*time.Millisecond)) {
			switch {
			case len(k.doubts) > 0:
				k.retry()
			case k.chance(25):
				k.write(k.delete(k.Accounts, t.account["id"]))
			default:
				k.write(k.put(k.Accounts, t.account))
			}
			logIn()
		}
	})
	return func() {
		cancel()
		callers.Wait()
	}
}
