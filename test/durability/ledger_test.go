// Package durability tests that no acknowledged write is lost or denied, whatever
// happens to disks and nodes. It knows only what a client or an operator can see.
package durability

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

const (
	// waitTimeout is generous: these tests judge what happens, not how fast.
	waitTimeout = time.Minute
	writers     = 4
	// writePause leaves a small machine time for the nodes.
	writePause = 20 * time.Millisecond
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check has no complaint.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	must(t, localtest.Await(waitTimeout, 50*time.Millisecond, check))
}

func dial(t *testing.T, addresses []string) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), client.Config{Addresses: addresses, Timeout: waitTimeout})
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

type account struct {
	ID    int    `json:"id"`
	Email string `json:"email"`
	Note  string `json:"note"`
}

// A ledger writes accounts, and remembers which were acknowledged.
type ledger struct {
	t         *testing.T
	client    *client.Client
	table     client.Table
	noteBytes int
	// options go with every write.
	options []client.WriteOption

	mu    sync.Mutex
	next  int
	acked []int
}

// newLedger creates a table with a unique index, so that all kinds of shard take part.
func newLedger(t *testing.T, addresses []string, noteBytes int) *ledger {
	t.Helper()
	c := dial(t, addresses)
	l := &ledger{t: t, client: c, table: c.Table("accounts"), noteBytes: noteBytes}
	must(t, l.table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 6}))
	index := l.table.Index("by_email")
	must(t, index.Create(t.Context(), client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 3}))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	must(t, index.AwaitReady(ctx, nil))
	return l
}

func (l *ledger) account(id int) account {
	return account{id, fmt.Sprint(id, "@example.com"), strings.Repeat(fmt.Sprintf("%08d", id), l.noteBytes/8)}
}

// outage reports whether an error says only that the cluster could not answer.
func outage(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrOverloaded)
}

func (l *ledger) put(ctx context.Context) error {
	l.mu.Lock()
	l.next++
	id := l.next
	l.mu.Unlock()
	if _, err := l.table.Put(ctx, l.account(id), l.options...); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acked = append(l.acked, id)
	return nil
}

func (l *ledger) acknowledged() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.acked)
}

// write adds accounts, all of which must be acknowledged.
func (l *ledger) write(count int) {
	l.t.Helper()
	l.writeEachWithin(waitTimeout, count)
}

func (l *ledger) writeEachWithin(limit time.Duration, count int) {
	l.t.Helper()
	var g errgroup.Group
	g.SetLimit(16)
	for range count {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(l.t.Context(), limit)
			defer cancel()
			return l.put(ctx)
		})
	}
	must(l.t, g.Wait())
}

// load keeps writing, through any outage, until it is stopped or the test ends.
func (l *ledger) load(pause time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				if err := l.put(ctx); err != nil && !outage(err) && ctx.Err() == nil {
					l.t.Errorf("write: %v", err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		wg.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

// find reads an account by its key and by its email. An answer that denies it
// fails the test at once; the error is for no answer.
func (l *ledger) find(ctx context.Context, id int) error {
	want := l.account(id)
	var byKey, byEmail account
	var keyErr, emailErr error
	var wg sync.WaitGroup
	wg.Go(func() { _, keyErr = l.table.Get(ctx, client.Fields{"id": id}, &byKey) })
	_, emailErr = l.table.Index("by_email").Lookup(ctx, client.Fields{"email": want.Email}, &byEmail)
	wg.Wait()
	if !outage(keyErr) && byKey != want || !outage(emailErr) && byEmail != want {
		l.t.Errorf("account %d was acknowledged, but is denied or changed: by key %v, by email %v", id, keyErr, emailErr)
	}
	return errors.Join(keyErr, emailErr)
}

// verify finds every account that has been acknowledged.
func (l *ledger) verify() {
	l.t.Helper()
	g, ctx := errgroup.WithContext(l.t.Context())
	g.SetLimit(32)
	for _, id := range l.acknowledged() {
		g.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			return l.find(l.t.Context(), id)
		})
	}
	must(l.t, g.Wait())
}

// probe asks for the latest acknowledged accounts at once, from a cluster that
// need not be able to answer. It returns how many it found in the time.
func (l *ledger) probe(timeout time.Duration) (found int) {
	ctx, cancel := context.WithTimeout(l.t.Context(), timeout)
	defer cancel()
	ids := l.acknowledged()
	ids = ids[max(0, len(ids)-100):]
	results := make(chan error)
	for _, id := range ids {
		go func() { results <- l.find(ctx, id) }()
	}
	for range ids {
		if <-results == nil {
			found++
		}
	}
	return found
}

// awaitStatus waits until check has no complaint about the cluster's status.
func (l *ledger) awaitStatus(check func(*api.StatusReply) error) (last *api.StatusReply) {
	l.t.Helper()
	eventually(l.t, func() (err error) {
		if last, err = l.client.Status(l.t.Context(), &api.StatusRequest{}); err != nil {
			return err
		}
		if err := check(last); err != nil {
			return fmt.Errorf("%w; the problems are %q", err, last.Problems)
		}
		return nil
	})
	return last
}

// settled holds when every shard has three healthy replicas, and the leader that it should.
func settled(status *api.StatusReply) error {
	for _, s := range status.Shards {
		if len(s.Shard.Members) < 3 || int(s.HealthyReplicas) != len(s.Shard.Members) || len(s.Shard.Joining) > 0 {
			return fmt.Errorf("a shard has not settled: %v", s)
		}
	}
	return localtest.LeadersHome(status)
}

func healthy(status *api.StatusReply) error {
	if len(status.Problems) > 0 {
		return errors.New("the cluster is not healthy")
	}
	return settled(status)
}

// waitingFor holds when the status tells the operator whom shards wait for, and what to do.
func waitingFor(name string) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		if slices.ContainsFunc(status.Problems, func(p string) bool {
			return strings.Contains(p, "waiting for node "+name) && strings.Contains(p, "ledgerline give-up")
		}) {
			return nil
		}
		return fmt.Errorf("nobody is said to wait for %s", name)
	}
}

// asksToGiveUp holds when the status has the command that gives up just these nodes.
func asksToGiveUp(names string) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		if !strings.Contains(strings.Join(status.Problems, " "), "ledgerline give-up "+names+" --accept-data-loss") {
			return fmt.Errorf("no operator is asked to give up %s", names)
		}
		return nil
	}
}
