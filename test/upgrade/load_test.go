package upgrade

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
)

const shoppers = 4

type account struct {
	ID    int    `json:"id"`
	Email string `json:"email"`
	Owner int    `json:"owner"`
	Round int    `json:"round"`
}

// load is shoppers who use the Go client. Each has an account of its own, and so knows every answer beforehand.
// A call that fails, or a wrong answer, fails the test.
type load struct {
	t      *testing.T
	client *client.Client
	rounds atomic.Int64
	stop   func()
}

func startLoad(t *testing.T, c *client.Client) *load {
	accounts := c.Table("accounts")
	must(t, accounts.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 6}))
	for name, spec := range map[string]client.IndexSpec{
		"by_email": {Partition: []string{"email"}, Unique: true, Shards: 3},
		"by_owner": {Partition: []string{"owner"}, Sort: []string{"round"}, Include: []string{"email"}, Shards: 3},
	} {
		must(t, accounts.Index(name).Create(t.Context(), spec))
		must(t, accounts.Index(name).AwaitReady(t.Context(), nil))
	}
	var running sync.WaitGroup
	var stopped atomic.Bool
	l := &load{t: t, client: c, stop: func() {
		stopped.Store(true)
		running.Wait()
	}}
	t.Cleanup(l.stop)
	for owner := range shoppers {
		running.Go(func() {
			for round := 0; !stopped.Load(); round++ {
				if err := l.shop(context.WithoutCancel(t.Context()), owner, round); err != nil {
					t.Errorf("shopper %d, round %d: %v", owner, round, err)
					return
				}
				l.rounds.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return l
}

// goOn waits until the load has been served for a while longer.
func (l *load) goOn() {
	from := l.rounds.Load()
	eventually(l.t, "more load", func() bool { return l.rounds.Load() > from+20 || l.t.Failed() })
}

// shop makes an account, changes its address, finds it in every way, and deletes it.
func (l *load) shop(ctx context.Context, owner, round int) error {
	accounts := l.client.Session().Table("accounts")
	id := round*shoppers + owner
	key, former := client.Fields{"id": id}, fmt.Sprint(id, "@old.example")
	want := account{ID: id, Email: fmt.Sprint(id, "@new.example"), Owner: owner, Round: round}

	made, err := accounts.Put(ctx, account{id, former, owner, round}, client.IfAbsent())
	if err != nil {
		return fmt.Errorf("put: %w", err)
	}
	changed, err := accounts.Update(ctx, key, client.Fields{"email": want.Email}, client.IfVersion(made.Version))
	if err != nil {
		return fmt.Errorf("update: %w", err)
	}
	if _, err := accounts.Put(ctx, client.Fields{"id": -1, "email": want.Email}); !errors.Is(err, client.ErrDuplicate) {
		return errors.Join(errors.New("a second owner of the address was not refused as a duplicate"), err)
	}
	_, err = accounts.Index("by_email").Lookup(ctx, client.Fields{"email": former}, &account{})
	if !errors.Is(err, client.ErrNotFound) {
		return errors.Join(errors.New("the former address was not reported as free"), err)
	}
	if err := find(ctx, accounts, want); err != nil {
		return err
	}
	_, err = accounts.Delete(ctx, key, client.IfVersion(changed.Version))
	return err
}

// find reads an account by its key, by both indexes and by a scan. Each must find it once, and no other of its owner.
func find(ctx context.Context, accounts client.Table, want account) error {
	var byKey, byEmail account
	_, errGet := accounts.Get(ctx, client.Fields{"id": want.ID}, &byKey)
	_, errLookup := accounts.Index("by_email").Lookup(ctx, client.Fields{"email": want.Email}, &byEmail)
	found, errs := map[string][]account{"get": {byKey}, "lookup": {byEmail}}, errors.Join(errGet, errLookup)
	query := client.Query{
		Match:  client.Fields{"owner": want.Owner},
		Filter: []client.Condition{{Field: "id", Op: client.GreaterOrEqual, Value: 0}},
	}
	for a, err := range client.As[account](accounts.Index("by_owner").Query(ctx, query)) {
		found["query"], errs = append(found["query"], a), errors.Join(errs, err)
	}
	for a, err := range client.As[account](accounts.Scan(ctx)) {
		if errs = errors.Join(errs, err); a.Owner == want.Owner {
			found["scan"] = append(found["scan"], a)
		}
	}
	for _, way := range []string{"get", "lookup", "query", "scan"} {
		if got := found[way]; len(got) != 1 || got[0] != want {
			errs = errors.Join(errs, fmt.Errorf("a %s found %v, not %v", way, got, want))
		}
	}
	return errs
}
