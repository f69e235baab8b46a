package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// ring is how many records of a teller pass as many emails around, which nobody else uses.
const ring = 3

// Teller is a client that makes transactions over its own records and the counters, in all the tables.
type Teller struct {
	writer int
	tables []*Table
}

// NewTeller returns one of the Tellers.
func NewTeller(i int, tables []*Table) Teller { return Teller{Writers + i, tables} }

// Work begins transactions while working lasts, and tries each for as long as ctx does.
func (c Teller) Work(ctx, working context.Context) {
	var past []*transaction
	for gate := c.tables[0].Gate; Rest(working, 40*time.Millisecond); {
		gate.RLock()
		x := newTransaction(pick(c.mixture, c.mixture, c.swap, c.readAndDecide)(working))
		watching(ctx, x.parts, func() { x.settle(ctx) })
		past = append(past, x)
		x.lookBack(working, pick(past...))
		if oneIn(4) {
			pick(c.tables...).writeNext(ctx, c.writer)
		}
		gate.RUnlock()
	}
}

// mixture draws writes of every kind. Most are made harmless, or hardly any transaction would commit.
func (c Teller) mixture(context.Context) (parts []*write) {
	for _, t := range c.tables {
		ids := rand.Perm(lasting + expiring)[:pick(1, 1, 2, 3, 12)]
		for _, id := range ids {
			w := t.draw(history.Key{Owner: owner(c.writer), ID: id})
			if !oneIn(2 * len(ids)) {
				w.Op, w.Below, w.Args.Email, w.Args.Team = history.Put, 0, "", team(rand.N(teams))
			}
			parts = append(parts, w.in(t))
		}
		for _, id := range rand.Perm(counters)[:pick(0, 0, 1, 2)] {
			parts = append(parts, increment(counter(id)).in(t))
		}
	}
	return parts
}

// swap deals the ring's emails afresh. If it leaves one record out, it may meet a duplicate there.
func (c Teller) swap(context.Context) (parts []*write) {
	t := pick(c.tables...)
	second := rand.Perm(ring)
	for i, dealt := range rand.Perm(ring)[:pick(ring, ring, ring-1)] {
		parts = append(parts, newWrite(pick(history.Put, history.Put, history.Move), history.Record{
			Key:   history.Key{Owner: owner(c.writer), ID: lasting + expiring + i},
			Email: fmt.Sprint(owner(c.writer), "-", email(dealt)), Team: team(rand.N(teams)),
		}).in(t))
		if t.Listed {
			parts[i].Args.Email += fmt.Sprint(" ", owner(c.writer), "-", email(ring+second[i]))
		}
		// Records of one partition share a shard, and a swap across shards is the harder one.
		parts[i].Args.Owner += fmt.Sprint("-", i)
	}
	return parts
}

// readAndDecide increments one counter provided that another is still as it was read. Two of these that ignored each
// other would make a write skew.
func (c Teller) readAndDecide(ctx context.Context) []*write {
	t, ids := pick(c.tables...), rand.Perm(counters)
	parts := []*write{increment(counter(ids[0])).in(pick(c.tables...))}
	if seen, err := t.getOne(ctx, counter(ids[1])); err == nil && seen.Exists() {
		check := newWrite(history.Check, history.Record{Key: seen.Key}).in(t)
		check.Below, check.assumedOld = seen.N+1, &seen
		parts = append(parts, check)
	}
	return parts
}

func (w *write) in(t *Table) *write {
	w.table = t
	return w
}

// watching reads the writes' records and emails over and over while they are being made. Some get several watchers,
// since it takes two reads within one commit to see half of a transaction.
func watching(ctx context.Context, writes []*write, makeThem func()) {
	reading, hangUp := context.WithCancel(ctx)
	defer hangUp()
	underWay, finish := context.WithCancel(reading)
	var watchers sync.WaitGroup
	for range pick(1, 1, 6) {
		watchers.Go(func() {
			for pause := 100 * time.Microsecond; Rest(underWay, pause); pause = min(pause*5/4, 200*time.Millisecond) {
				glance(reading, writes)
			}
		})
	}
	makeThem()
	finish()
	// The reads that are still open have overlapped the commit, so they are the most worth waiting for.
	defer time.AfterFunc(time.Second, hangUp).Stop()
	watchers.Wait()
}

// glance makes one read, which records any error that matters.
func glance(ctx context.Context, writes []*write) {
	switch w := pick(writes...); {
	case w.Args.Email != "" && !oneIn(3):
		_ = w.table.read(ctx, &history.Read{Kind: history.Login, Scope: history.Scope{Email: w.Args.Email}})
	case w.Txn != "" && oneIn(3):
		snapshot(ctx, writes)
	default:
		_, _ = w.table.getOne(ctx, w.Args.Key)
	}
}
