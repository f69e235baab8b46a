package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard/verify"
)

type member struct {
	ID    int64  `json:"id"`
	Email string `json:"email"`
	Club  string `json:"club"`
}

func TestNoCallFailsWhileIndexesAreResharded(t *testing.T) {
	r := newRig(t, 3, 2)
	ctx, table := t.Context(), r.client.Table("t")
	emails, clubs := table.Index("emails"), table.Index("clubs")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	emailsSpec := client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 2}
	check(emails.Create(ctx, emailsSpec))
	check(clubs.Create(ctx, client.IndexSpec{Partition: []string{"club"}, Sort: []string{"id"}, Shards: 2}))
	check(errors.Join(emails.AwaitReady(ctx, nil), clubs.AwaitReady(ctx, nil)))

	join := func() error {
		id := r.lastID.Add(1)
		m := member{id, fmt.Sprint(id, "@example.com"), "chess"}
		commit, err := table.Put(ctx, m)
		if err != nil {
			return err
		}
		if _, err := table.Put(ctx, member{-id, m.Email, m.Club}); !errors.Is(err, client.ErrDuplicate) {
			return fmt.Errorf("a second member with %s got: %w", m.Email, err)
		}
		page, err := clubs.Page(ctx, client.Query{Match: map[string]any{"club": m.Club}, Tokens: []string{commit.Token}, Descending: true, Limit: 1})
		if err == nil && len(page.Rows) == 0 {
			return fmt.Errorf("member %d is not listed", id)
		}
		_, missing := emails.Lookup(ctx, map[string]any{"email": m.Email}, &m)
		return errors.Join(err, missing)
	}
	check(errors.Join(join(), join()))

	// This client hears of nothing until the old shards are gone.
	idle, err := client.Dial(ctx, client.Config{Addresses: r.cluster.Addresses()})
	check(err)
	defer idle.Close()
	query := client.Query{Match: map[string]any{"club": "chess"}, Limit: 1}
	first, err := idle.Table("t").Index("clubs").Page(ctx, query)
	check(err)

	var stop atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	load.Go(func() {
		for !stop.Load() && !t.Failed() {
			if err := join(); err != nil {
				t.Error(err)
			}
		}
	})
	check(errors.Join(emails.Reshard(ctx, 3), clubs.Reshard(ctx, 1)))
	check(errors.Join(emails.AwaitResharded(ctx, nil), clubs.AwaitResharded(ctx, nil)))
	check(emails.Create(ctx, emailsSpec))

	query.Cursor = first.Cursor
	second, err := idle.Table("t").Index("clubs").Page(ctx, query)
	check(err)
	var next member
	if check(second.Rows[0].Decode(&next)); next.ID != 2 {
		t.Errorf("a cursor from before goes on with %+v", next)
	}
	status, err := r.client.Status(ctx, &api.StatusRequest{})
	if check(err); len(status.Shards) != 1+2+3+1 {
		t.Errorf("there are %d shards", len(status.Shards))
	}
}

// The catalog's own tests make up their shards' reports. This one needs real nodes to tell their sizes and loads.
func TestABusyTableGetsMoreShardsUnasked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 0, "--lanes=2", "--split-load=5", "--split-after=1s")
	r.await("the table has eight shards", func() bool {
		for range 10 {
			r.insert()
		}
		status, err := r.client.Status(t.Context(), &api.StatusRequest{})
		return err == nil && len(status.Shards) == 1+8
	})
}

// The table is split after the first piece of its records has been verified, and merged after the second.
func TestAVerificationAndASessionFollowSplitsAndMerges(t *testing.T) {
	t.Parallel()
	const members = 1500
	r := newRig(t, 3, 1)
	ctx, session := t.Context(), r.client.Session()
	table, emails := session.Table("t"), r.client.Table("t").Index("emails")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	join := func(count int) {
		var all sync.WaitGroup
		const writers = 16 // So few are never refused as an overload, however slow the machine.
		for first := range int64(writers) {
			all.Go(func() {
				for id := first; id < int64(count); id += writers {
					if _, err := table.Put(ctx, member{id, fmt.Sprint(id, "@example.com"), "chess"}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
	}
	join(members)
	check(errors.Join(emails.Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 1}), emails.AwaitReady(ctx, nil)))
	catalog, err := r.client.Catalog(ctx)
	check(err)

	counts := []int{2, 1}
	totals, err := verify.Job{
		Table: catalog.Tables[0], Index: catalog.Tables[0].Indexes[0], Found: func(*api.Drift) {}, Progress: func(verify.Totals) {},
		Step: func(ctx context.Context, req *api.VerifyRequest) (*api.VerifyReply, error) {
			reply, err := r.client.Verify(ctx, req)
			if err == nil && req.Span != nil && reply.Checked > 0 && len(counts) > 0 {
				err = errors.Join(table.Reshard(ctx, counts[0]), table.AwaitResharded(ctx, nil))
				counts = counts[1:]
				join(20)
			}
			return reply, err
		},
	}.Run(ctx)
	if check(err); totals != (verify.Totals{Entries: members, Records: members}) || len(counts) > 0 {
		t.Errorf("the verification came to %+v", totals)
	}
	// It has written to four shards, and keeps the three that are gone as evidence. The index judges them all.
	if held, err := token.Parse(session.Token()); err != nil || len(held.Positions) != 4 {
		t.Errorf("the session holds %v (%v)", held.Positions, err)
	}
	_, err = table.Index("emails").Lookup(ctx, client.Fields{"email": "1@example.com"}, new(member))
	check(err)
}

// One table is split for its load, and merged once that has ended. The other is idle for longer, and has only its user's number to keep it.
func TestAQuietTableIsMergedUnaskedButNotBelowItsUsersNumber(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, "--lanes=2", "--split-load=8", "--split-after=1s", "--merge-after=1s")
	if err := r.client.Table("idle").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 2}); err != nil {
		t.Fatal(err)
	}
	has := func(shards int) bool {
		whole, err := r.client.Catalog(t.Context())
		if err != nil {
			return false
		}
		busy, idle := whole.Tables[0], whole.Tables[1]
		if len(idle.Ranges) != 2 || idle.WantedShards != 0 {
			t.Fatalf("the idle table has %d shards, and is to have %d", len(idle.Ranges), idle.WantedShards)
		}
		return len(busy.Ranges) == shards && busy.WantedShards == 0
	}
	r.await("the table has six shards", func() bool {
		var all sync.WaitGroup
		for range 40 {
			all.Go(r.insert)
		}
		all.Wait()
		return has(6)
	})
	r.await("it has three again", func() bool { return has(3) })
	if _, err := r.client.Get(t.Context(), &api.GetRequest{Table: "t", Key: key(1)}); err != nil {
		t.Error(err)
	}
}
