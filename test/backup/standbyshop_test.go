package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

// The shop is the main job with a history that can be checked across two clusters. Each worker has a few accounts and a
// merchant to itself, and numbers its writes. Every record has the number of its last write, so one cut of the cluster must
// be, for each worker, its records after some number of writes.

const shopWorkers, accountsOfWorker, ordersOfWorker = 8, 6, 12

// item is an account or an order.
type item struct {
	ID       int    `json:"id"`
	Worker   int    `json:"worker"`
	Write    int    `json:"write"`
	Email    string `json:"email,omitempty"`
	Status   string `json:"status,omitempty"`
	Merchant int    `json:"merchant,omitempty"`
}

type itemKey struct {
	table string
	id    int
}

// shopWrite is one write or transaction. A zero item is a delete.
type shopWrite struct {
	items map[itemKey]item
	// acked is zero if the outcome is unknown.
	sent, acked time.Time
}

type shopWorker struct {
	number int
	random *rand.Rand
	mu     sync.Mutex
	// history has the writes that may have taken effect. A worker stops after one whose outcome is unknown.
	history []shopWrite
}

type shop struct {
	testing.TB
	workers []*shopWorker
	reads   atomic.Int64
}

func newShop(r rig) *shop {
	r.check(r.Table("accounts").Create(r.Context(), client.TableSpec{Key: []string{"id"}, Shards: 3, Indexes: map[string]client.IndexSpec{
		"by_email": {Partition: []string{"email"}, Unique: true, Shards: 2},
	}}))
	r.check(r.Table("orders").Create(r.Context(), client.TableSpec{Key: []string{"id"}, Shards: 3, Indexes: map[string]client.IndexSpec{
		"open": {Partition: []string{"merchant"}, Sort: []string{"id"}, Where: client.Fields{"status": "open"}, Shards: 2},
	}}))
	s, seed := &shop{TB: r.TB}, rand.Uint64()
	r.Log("seed", seed)
	for i := range shopWorkers {
		s.workers = append(s.workers, &shopWorker{number: i + 1, random: rand.New(rand.NewPCG(seed, uint64(i)))})
	}
	return s
}

func after(writes []shopWrite) map[itemKey]item {
	state := map[itemKey]item{}
	for _, w := range writes {
		maps.Copy(state, w.items)
	}
	maps.DeleteFunc(state, func(_ itemKey, it item) bool { return it == item{} })
	return state
}

// next draws a sign-up, a change of email, a swap of two, a checkout, or the end of an order. Each also writes the worker's
// first account, unless it is a single write of another record that stays, so that a state shows how many writes it has.
func (w *shopWorker) next(state map[itemKey]item, number int) map[itemKey]item {
	account := func(n int) itemKey { return itemKey{"accounts", 100*w.number + n} }
	a, b := account(w.random.IntN(accountsOfWorker)), account(w.random.IntN(accountsOfWorker))
	order := itemKey{"orders", 100*w.number + w.random.IntN(ordersOfWorker)}
	items := map[itemKey]item{}
	set := func(key itemKey, it item) {
		it.ID, it.Worker, it.Write = key.id, w.number, number
		items[key] = it
	}
	switch choice := w.random.IntN(6); {
	case choice < 2 || state[a] == item{} || state[account(0)] == item{}:
		for { // There are few addresses, so they soon pass from one account to another.
			email := fmt.Sprint(w.random.IntN(accountsOfWorker+2), "@", w.number)
			if !slices.ContainsFunc(slices.Collect(maps.Values(state)), func(it item) bool { return it.Email == email }) {
				set(a, item{Email: email})
				return items
			}
		}
	case choice == 2 && state[b] != item{}:
		set(a, state[b])
		set(b, state[a])
	case state[order] == item{}:
		set(a, state[a])
		set(order, item{Status: "open", Merchant: w.number})
	case state[order].Status == "open":
		set(order, item{Status: "closed", Merchant: w.number})
	default:
		items[order] = item{}
		set(account(0), state[account(0)])
	}
	return items
}

func (w *shopWorker) work(ctx context.Context, t testing.TB, c *client.Client) {
	for state := after(w.history); ctx.Err() == nil; {
		write := shopWrite{items: w.next(state, len(w.history)+1), sent: time.Now()}
		var writes []*api.WriteRequest
		for key, it := range write.items {
			req := &api.WriteRequest{Table: key.table}
			if req.Fields, _ = record.Marshal(it); it == (item{}) {
				req.Op, req.Fields = api.WriteRequest_DELETE, nil
				req.Key, _ = record.Marshal(client.Fields{"id": key.id})
			}
			writes = append(writes, req)
		}
		w.mu.Lock()
		w.history = append(w.history, write)
		w.mu.Unlock()
		call, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var err error
		if len(writes) == 1 {
			_, err = c.Write(call, writes[0])
		} else {
			_, err = c.Transact(call, &api.TransactRequest{Writes: writes})
		}
		cancel()
		w.mu.Lock()
		if err == nil {
			w.history[len(w.history)-1].acked, state = time.Now(), after([]shopWrite{{items: state}, write})
		} else if !errors.Is(err, client.ErrOutcomeUnknown) {
			w.history = w.history[:len(w.history)-1]
		}
		w.mu.Unlock()
		if errors.Is(err, client.ErrDuplicate) {
			t.Errorf("worker %d was refused a free address: %v", w.number, err)
		}
		if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, &api.Error{Code: api.Error_INVALID, Reason: api.Error_STANDBY}) {
			return
		}
	}
}

// open has the workers write to one cluster, and checks reads of its standby, until the function that it returns is called.
func (s *shop) open(primary, standby rig) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var all sync.WaitGroup
	for _, w := range s.workers {
		all.Go(func() { w.work(ctx, s.TB, primary.Client) })
	}
	all.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			s.checkReads(ctx, standby, s.workers[rand.IntN(shopWorkers)])
		}
	})
	stop = func() {
		cancel()
		all.Wait()
	}
	s.Cleanup(stop)
	return stop
}

// since returns the states that a worker's records have had, from the one with every write that was acknowledged by a time.
func (w *shopWorker) since(at time.Time) (states []map[itemKey]item) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := 0
	for n < len(w.history) && !w.history[n].acked.IsZero() && w.history[n].acked.Before(at) {
		n++
	}
	states = append(states, after(w.history[:n]))
	for _, write := range w.history[n:] {
		states = append(states, after([]shopWrite{{items: states[len(states)-1]}, write}))
	}
	return states
}

// checkReads holds a get, a login and a page of open orders to the lag that each reports. A reply without one is from a
// standby that has been promoted, or is yet to be made.
func (s *shop) checkReads(ctx context.Context, standby rig, w *shopWorker) {
	key, sent := itemKey{"accounts", 100*w.number + rand.IntN(accountsOfWorker)}, time.Now()
	if got := standby.Table(key.table).GetAll(ctx, client.Fields{"id": key.id})[0]; got.Lag > 0 {
		var it item
		_ = got.Decode(&it) // An absent one stays zero.
		if s.reads.Add(1); !slices.ContainsFunc(w.since(sent.Add(-got.Lag)), func(state map[itemKey]item) bool { return state[key] == it }) {
			s.Errorf("a get with a lag of %v gave %+v, which was never so in that time", got.Lag, it)
		}
	}
	email := fmt.Sprint(rand.IntN(accountsOfWorker), "@", w.number)
	s.checkPage(ctx, standby, w, "accounts", "by_email", client.Fields{"email": email}, func(it item) bool { return it.Email == email })
	s.checkPage(ctx, standby, w, "orders", "open", client.Fields{"merchant": w.number}, func(it item) bool { return it.Status == "open" })
}

func (s *shop) checkPage(ctx context.Context, standby rig, w *shopWorker, table, index string, match client.Fields, matches func(item) bool) {
	sent := time.Now()
	page, err := standby.Table(table).Index(index).Page(ctx, client.Query{Match: match})
	if whole, _ := standby.Catalog(ctx); err != nil || !page.LagKnown || !slices.ContainsFunc(whole.Tables, func(t *api.Table) bool { return t.Standby.GetFollower() != 0 }) {
		return
	}
	states, listed := w.since(sent.Add(-page.Lag)), map[itemKey]bool{}
	for _, row := range page.Rows {
		var it item
		_ = row.Decode(&it)
		key := itemKey{table, it.ID}
		if listed[key] = true; !slices.ContainsFunc(states, func(state map[itemKey]item) bool { return matches(state[key]) }) {
			s.Errorf("a page of %s with a lag of %v has %+v, which did not match in that time", index, page.Lag, it)
		}
	}
	for key := range states[0] {
		if key.table == table && !listed[key] && !slices.ContainsFunc(states, func(state map[itemKey]item) bool { return !matches(state[key]) }) {
			s.Errorf("a page of %s with a lag of %v lacks %v, which matched all that time", index, page.Lag, key)
		}
	}
}

// await returns once each worker has written some more, and the standby has been read.
func (s *shop) await(writes int) {
	s.Helper()
	count := func(w *shopWorker) int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return len(w.history)
	}
	reads := s.reads.Load()
	for _, w := range s.workers {
		before := count(w)
		eventually(s, "the shop works", func() bool { return count(w) >= before+writes/shopWorkers && s.reads.Load() >= reads+20 })
	}
}

// moveTo checks that a cluster has exactly the cut of a moment, and returns the writes that it lacks. The shop goes on from there.
func (s *shop) moveTo(r rig, cut time.Time) (lost []shopWrite) {
	s.Helper()
	has := map[int]map[itemKey]item{}
	for _, table := range []string{"accounts", "orders"} {
		for it, err := range client.As[item](r.Table(table).Scan(r.Context())) {
			r.check(err)
			if has[it.Worker] == nil {
				has[it.Worker] = map[itemKey]item{}
			}
			has[it.Worker][itemKey{table, it.ID}] = it
		}
	}
	for _, w := range s.workers {
		n := 0
		for _, it := range has[w.number] {
			n = max(n, it.Write)
		}
		if n > len(w.history) || !maps.Equal(has[w.number], after(w.history[:n])) {
			s.Fatalf("worker %d has\n%v, which is not as after %d of its %d writes", w.number, has[w.number], n, len(w.history))
		}
		// A commit time may be ahead of the clock by a microsecond for each commit of a burst.
		if n > 0 && w.history[n-1].sent.After(cut) || n < len(w.history) && !w.history[n].acked.IsZero() && w.history[n].acked.Before(cut.Add(-time.Millisecond)) {
			s.Fatalf("worker %d has %d of its %d writes, which are not those up to %v", w.number, n, len(w.history), cut)
		}
		w.history, lost = w.history[:n:n], append(lost, w.history[n:]...)
		if n > 0 && w.history[n-1].acked.IsZero() {
			w.history[n-1].acked = cut
		}
	}
	for _, index := range [][]string{{"accounts", "by_email"}, {"orders", "open"}} {
		_, err := r.run("index", "verify", index[0], index[1])
		r.check(err)
	}
	return lost
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
