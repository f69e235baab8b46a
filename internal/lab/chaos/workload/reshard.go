package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// cutoverPatience is how long cursors, tokens and request ids are kept back for a cutover, which faults may hold up.
const cutoverPatience = 8 * time.Second

// Reshard asks for a number of shards, and returns after the first cutover, or when that is long in coming.
// It begins a scan, a query and a write before, and goes on with their cursors, token and request id afterwards.
func (w *Workload) Reshard(ctx context.Context, table string, shards uint32) error {
	before, cutOver := w.listed(ctx, table).GetRanges(), make(chan struct{})
	var begun, straddling sync.WaitGroup
	straddle := func(work func(k *worker, wait func())) {
		begun.Add(1)
		arrive := sync.OnceFunc(begun.Done)
		straddling.Go(func() {
			defer arrive()
			k := w.newVisitor()
			k.Timeout = cutoverPatience
			work(k, func() {
				arrive()
				<-cutOver
			})
		})
	}
	straddle(func(k *worker, wait func()) {
		k.Store = pausingScans{k.Store, wait}
		k.Scan(table, 50)
	})
	straddle(func(k *worker, wait func()) { k.writeAcross(table, wait) })
	waitAtMost(time.Second, &begun)

	err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: table, Shards: shards}}})
	patience, cancel := context.WithTimeout(ctx, cutoverPatience)
	defer cancel()
	for err == nil && int(shards) != len(before) && Sleep(patience, 20*time.Millisecond) {
		if now := w.listed(patience, table); now != nil && !slices.EqualFunc(now.Ranges, before, (*api.Range).EqualVT) {
			break
		}
	}
	close(cutOver)
	straddling.Wait()
	return err
}

func waitAtMost(d time.Duration, group *sync.WaitGroup) {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(d):
	}
}

// listed returns a table as some copy of the catalog has it, or nil.
func (w *Workload) listed(ctx context.Context, table string) *api.Table {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	whole, _ := w.Admin().Catalog(ctx)
	return new(topology.View).Apply(whole).TableNamed(table)
}

// pausingScans calls wait before each page but the first.
type pausingScans struct {
	Store
	wait func()
}

func (s pausingScans) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	page, err := s.Store.Scan(ctx, req)
	if len(page.GetCursor()) > 0 {
		s.wait()
	}
	return page, err
}

// writeAcross writes a record and, for an order, reads a first page with its token. After the wait it retries the write, and reads on.
func (k *worker) writeAcross(table string, wait func()) {
	r := newAccount(k.id())
	if table == k.Orders {
		r = newOrder(k.rng, k.id(), k.createdAt())
	} else if table != k.Accounts {
		return
	}
	req := k.put(table, r)
	req.RequestId, req.ReturnRecord = client.NewRequestID(), true
	written := k.Write(req)
	if written.Failure != "" {
		return
	}
	k.write(k.update(table, r["id"], record{})) // The retry's answer must then be rebuilt.
	page := &api.QueryRequest{Table: table, Index: ByStatus, Match: r.Pick("status").Encode(), Descending: true, Limit: 5, Tokens: []string{written.Token}}
	next := page.CloneVT()
	if table == k.Orders {
		next.Cursor = k.Query(page).Cursor
	}
	wait()
	req.Retry = true
	k.Write(req)
	if table == k.Orders {
		k.Query(page)
		k.Query(next)
	}
}

// Resharded returns a complaint unless every table has the shards that were last asked for.
func (w *Workload) Resharded(ctx context.Context) error {
	whole, err := w.Admin().Catalog(ctx)
	for _, t := range whole.GetTables() {
		if t.WantedShards != 0 || len(t.Steps) > 0 {
			return fmt.Errorf("table %s is being resharded from %d shards to %d: %v", t.Name, len(t.Ranges), t.WantedShards, t.Steps)
		}
	}
	return err
}
