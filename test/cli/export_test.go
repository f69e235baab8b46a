package cli_test

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestExportsAreConsistentBesideWritesASplitAndAKill(t *testing.T) {
	const accounts = 40
	cluster := localtest.Start(t, local.Config{})
	s := newShell(t, cluster)
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	s.ok("table create accounts --shards 4", ``)
	s.ok("index create accounts by_seat --partition seat --unique --shards 2", ``)
	table := c.Table("accounts")
	for id := range accounts {
		// Every other record is so large that its changes are stored as patches.
		if _, err := table.Put(t.Context(), client.Fields{"id": id, "cents": 0, "seat": id, "notes": strings.Repeat("n", id%2*2000)}); err != nil {
			t.Fatal(err)
		}
	}
	var writers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	add := func(id, cents int) client.Part {
		return client.Update(client.Fields{"id": id}, nil, client.Add("cents", cents)).In("accounts")
	}
	// Whatever becomes of these writes, the cents add up to 0 and no seat is shared.
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				ids := rand.Perm(accounts)
				_, _ = c.Atomically(ctx, add(ids[0], -1), add(ids[1], 1))
			}
		})
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = table.Update(ctx, client.Fields{"id": rand.N(accounts)}, client.Fields{"seat": rand.N(accounts + 10)})
			}
		})
	}
	check := func() {
		for range 5 {
			seats, lines, sum := map[int]bool{}, 0, 0
			var notes strings.Builder
			export := s.command("export accounts")
			export.Stderr = &notes
			out, err := export.Output()
			if err != nil {
				t.Fatalf("%v: %s", err, &notes)
			}
			for line := range strings.Lines(string(out)) {
				var account struct{ Cents, Seat int }
				if err := json.Unmarshal([]byte(line), &account); err != nil {
					t.Fatalf("%q: %v", line, err)
				}
				seats[account.Seat], lines, sum = true, lines+1, sum+account.Cents
			}
			if lines != accounts || len(seats) != accounts || sum != 0 {
				t.Fatalf("%d lines have %d seats and %d cents", lines, len(seats), sum)
			}
		}
	}
	check()
	s.ok("table reshard accounts --shards 6 --no-wait", ``)
	check()
	cluster.Kill(2)
	check()
}
