package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type visitor struct {
	ID     int    `json:"id"`
	Email  string `json:"email"`
	Visits int    `json:"visits"`
}

// Each visit counts itself and takes a new email, so a write that is lost or made twice shows at the next login.
func TestNoCallFailsWhileATableIsSplitAndMerged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	ctx, table := t.Context(), r.client.Table("t")
	emails, notes := table.Index("emails"), table.Index("notes")
	if err := errors.Join(
		emails.Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 2}),
		notes.Create(ctx, client.IndexSpec{Partition: []string{"email"}, Include: []string{"note"}, Shards: 2}),
		emails.AwaitReady(ctx, nil), notes.AwaitReady(ctx, nil),
	); err != nil {
		t.Fatal(err)
	}
	// P5 has a large entry refused once an earlier one has been on its way for 250 ms, as in a stall of the machine.
	// TestASplitOrAMergeAloneRefusesNoLargeEntry shows on a simulated clock that resharding does not cause that.
	update := func(want visitor) (client.Commit, error) {
		note := strings.Repeat("n", want.ID*4000)
		set := client.Fields{"email": want.Email, "note": note}
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
			commit, err := table.Update(ctx, client.Fields{"id": want.ID}, set, client.Add("visits", 1))
			heldBack := errors.Is(err, client.ErrOverloaded) && strings.Contains(err.Error(), "cannot keep up")
			if !heldBack || len(note) < wire.LargeBytes || time.Now().After(deadline) {
				return commit, err
			}
		}
	}
	visit := func(want visitor) error {
		commit, err := update(want)
		if err != nil {
			return err
		}
		var got visitor
		match := client.Fields{"email": want.Email}
		if _, err := emails.Lookup(ctx, match, &got); err != nil || got != want {
			return fmt.Errorf("the login of %+v got %+v: %w", want, got, err)
		}
		page, err := notes.Page(ctx, client.Query{Match: match, Tokens: []string{commit.Token}})
		if err == nil && len(page.Rows) != 1 {
			return fmt.Errorf("%+v is listed %d times", want, len(page.Rows))
		}
		return err
	}

	var stop atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	for id := range 6 {
		if _, err := table.Put(ctx, visitor{ID: id, Email: fmt.Sprint(id)}); err != nil {
			t.Fatal(err)
		}
		load.Go(func() {
			for n := 1; !stop.Load() && !t.Failed(); n++ {
				if err := visit(visitor{id, fmt.Sprintf("%d.%d@example.com", id, n), n}); err != nil {
					t.Error(err)
				}
				time.Sleep(50 * time.Millisecond) // The other tests need the processors too.
			}
		})
	}
	for _, shards := range []int{6, 3, 2} {
		if err := errors.Join(table.Reshard(ctx, shards), table.AwaitResharded(ctx, nil)); err != nil {
			t.Fatal(err)
		}
	}
}
