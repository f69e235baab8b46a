package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
)

// The indexes that are there from the start.
const (
	ByEmail        = "by_email"
	ByHandle       = "by_handle"
	OpenByMerchant = "open_by_merchant"
	ByStatus       = "by_status"
	ByBuyer        = "by_buyer"
)

type record = history.Record

// schema is one run's tables and indexes.
type schema struct {
	Accounts, Orders string
	// Wallets exists only in a run that has clients.
	Wallets string
	shards  int
	first   []*api.CreateIndex
	// pageable are the first indexes of Orders.
	pageable []*history.Index
}

// newSchema gives the indexes totals unless the run begins at a data format that lacks them.
func newSchema(seed uint64, shards int, upgrading bool) schema {
	s := schema{Accounts: fmt.Sprint("accounts_", seed), Orders: fmt.Sprint("orders_", seed), shards: shards}
	s.Wallets = fmt.Sprint("wallets_", seed)
	s.first = []*api.CreateIndex{
		s.index(s.Accounts, ByEmail, 16, &api.IndexDefinition{Partition: []string{"email"}, Unique: true, CaseInsensitive: true}),
		s.index(s.Accounts, ByHandle, 8, &api.IndexDefinition{Partition: []string{"handle"}, Unique: true}),
		s.index(s.Orders, OpenByMerchant, 64, openByMerchant(false)),
		s.index(s.Orders, ByStatus, 32, byStatus(false)),
		s.index(s.Orders, ByBuyer, 16, &api.IndexDefinition{
			Partition: []string{"buyer_id"}, Sort: []string{"tag", "created_at"}, Include: []string{"status", "total"}, CheckOnRead: true,
		}),
	}
	for _, create := range s.first[2:] {
		if !upgrading {
			keepTotals(create.Definition)
		}
		s.pageable = append(s.pageable, describe(create))
	}
	return s
}

// FirstIndexes returns the indexes that the run begins with, and never drops.
func (s schema) FirstIndexes() []*api.CreateIndex { return s.first }

func openByMerchant(checkOnRead bool) *api.IndexDefinition {
	return &api.IndexDefinition{
		Partition: []string{"merchant_id"}, Sort: []string{"created_at"}, Where: record{"status": "open"}.Encode(),
		Include: []string{"buyer_id", "total"}, CheckOnRead: checkOnRead,
	}
}

// keepTotals has an index of orders keep counts, and the sum of their totals if its rows have those.
func keepTotals(def *api.IndexDefinition) {
	if def.Totals = (&api.Totals{}); slices.Contains(def.Include, "total") {
		def.Totals.Sum = []string{"total"}
	}
}

func byStatus(checkOnRead bool) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{"status"}, Sort: []string{"created_at"}, CheckOnRead: checkOnRead}
}

// share scales a number of shards from Quillmart's 300 base shards to this run's.
func (s schema) share(of300 int) uint32 { return uint32(max(2, of300*s.shards/300)) }

func (s schema) index(table, name string, of300 int, def *api.IndexDefinition) *api.CreateIndex {
	def.Shards = s.share(of300)
	return &api.CreateIndex{Name: &api.IndexName{Table: table, Index: name}, Definition: def}
}

func describe(create *api.CreateIndex) *history.Index {
	x := history.Definition(create.Name.Table, create.Name.Index, create.Definition)
	return &x
}

// tables returns those of the shop.
func (w *Workload) tables() []string {
	if w.Clients == 0 {
		return []string{w.Accounts, w.Orders}
	}
	return []string{w.Accounts, w.Wallets, w.Orders}
}

// create makes the tables and the first indexes, unless another part has.
func (w *Workload) create(ctx context.Context) error {
	if w.Replicas != 0 {
		if err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Replicas: w.Replicas}}}); err != nil {
			return fmt.Errorf("set the catalog's replicas: %w", err)
		}
	}
	shares := map[string]int{w.Accounts: 30, w.Orders: 270, w.Wallets: 4}
	conserved := map[string]string{w.Wallets: randgen.Balance}
	for _, name := range w.tables() {
		t := &api.CreateTable{Name: name, Key: []string{"id"}, Shards: w.share(shares[name]), Replicas: w.Replicas}
		w.recorder.Table(history.Table{Name: t.Name, Key: t.Key, Conserved: conserved[name]})
		if err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: t}}); err != nil {
			return fmt.Errorf("create table %s: %w", t.Name, err)
		}
	}
	for _, create := range w.first {
		w.recorder.Index(*describe(create))
		if err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}); err != nil {
			return fmt.Errorf("create index %s: %w", create.Name.Index, err)
		}
	}
	for _, create := range w.first {
		if built, err := w.AwaitBuild(ctx, create.Name); err != nil {
			return err
		} else if built.State != api.Index_READY {
			return fmt.Errorf("index %s has failed: %s", create.Name.Index, built.Failure)
		}
	}
	return nil
}

// AwaitBuild returns an index once it is ready or has failed.
func (w *Workload) AwaitBuild(ctx context.Context, name *api.IndexName) (index *api.Index, err error) {
	err = Await(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		status, err := w.Admin().IndexStatus(ctx, name)
		if index = status.GetIndex(); err == nil && index.State != api.Index_READY && index.State != api.Index_FAILED {
			return fmt.Errorf("index %s is %v, at %.0f%%", name.Index, index.State, 100*status.Progress)
		}
		return err
	})
	return index, err
}

// buildIndexes builds, uses and drops one index after another. The last one stays for the audit.
func (w *Workload) buildIndexes(ctx context.Context) error {
	rng := rand.New(rand.NewPCG(w.Seed, 1<<62))
	for n := 1; Sleep(ctx, between(rng, time.Second, 3*time.Second)); n++ {
		// Accounts share a code now and then, so a build over codes may fail.
		kind := (n + int(w.Seed%4)) % 4
		mayFail := kind == 1
		create := [...]*api.CreateIndex{
			w.index(w.Orders, fmt.Sprint("status_", n), 32, byStatus(rng.IntN(2) == 0)),
			w.index(w.Accounts, fmt.Sprint("code_", n), 16, &api.IndexDefinition{Partition: []string{"code"}, Unique: true}),
			w.index(w.Orders, fmt.Sprint("merchant_", n), 16, openByMerchant(rng.IntN(2) == 0)),
			w.index(w.Accounts, fmt.Sprint("email_", n), 16, &api.IndexDefinition{Partition: []string{"email"}, Unique: true}),
		}[kind]
		if !w.Upgrading && !create.Definition.Unique && n%3 != 0 {
			keepTotals(create.Definition)
		}
		if err := w.build(ctx, rng, create, mayFail); err != nil {
			return err
		}
	}
	return nil
}

// build sees each of its changes through even if the run ends, so that the
// audit finds no index that is paused or half dropped.
func (w *Workload) build(run context.Context, rng *rand.Rand, create *api.CreateIndex, mayFail bool) error {
	ctx, name, x := context.WithoutCancel(run), create.Name, describe(create)
	x.Online = true
	w.recorder.Index(*x)
	w.Note("create index %s", x.Name)
	w.building.Store(x)
	if err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}, SkipSample: mayFail}); err != nil {
		return fmt.Errorf("create index %s: %w", x.Name, err)
	}
	switch rng.IntN(8) {
	case 0:
		Sleep(run, between(rng, 0, time.Second))
		return w.drop(ctx, name)
	case 1:
		// Either is refused if the build has ended meanwhile.
		_ = w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: name}})
		Sleep(run, between(rng, time.Second, 4*time.Second))
		_ = w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: name}})
	}
	built, err := w.AwaitBuild(ctx, name)
	if err != nil {
		return fmt.Errorf("a build is stuck: %w", err)
	}
	w.Note("index %s is %v", x.Name, built.State)
	if built.State == api.Index_FAILED && (!mayFail || len(built.Duplicates) == 0) {
		return fmt.Errorf("the build of %s failed without cause: %s", x.Name, built.Failure)
	}
	if built.State == api.Index_READY && !Sleep(run, between(rng, 3*time.Second, 8*time.Second)) {
		return nil
	}
	return w.drop(ctx, name)
}

func (w *Workload) drop(ctx context.Context, name *api.IndexName) error {
	w.Note("drop index %s", name.Index)
	call := history.Call{Sent: w.now()}
	err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}})
	call.Done = w.now()
	w.recorder.Op(history.Drop(call, name.Table, name.Index, err))
	if x := w.building.Load(); x != nil && x.Table == name.Table {
		w.building.Store(nil)
	}
	return err
}

// scanIndexes reads one of the first indexes after another. One that fits in a page is read itself, and a larger one from its table.
// The pauses grow with the rows, which the history must hold.
func (w *Workload) scanIndexes(ctx context.Context) {
	k, rows := w.newVisitor(), 0
	for !w.Upgrading && Sleep(ctx, between(k.rng, 0, 2*time.Second)+time.Duration(rows)*time.Millisecond/2) {
		k.chooseRoute()
		rows = len(k.ScanIndex(w.first[k.rng.IntN(len(w.first))].Name, 1000).Rows)
	}
}

// spreadValues keeps widening the spread of some value or other. The open
// status is left to turn hot by itself.
func (w *Workload) spreadValues(ctx context.Context) {
	rng := rand.New(rand.NewPCG(w.Seed, 1<<62+1))
	widths := map[string]uint32{}
	for Sleep(ctx, between(rng, time.Second, 6*time.Second)) {
		which := rng.IntN(len(w.pageable))
		x := w.pageable[which]
		match := with(newOrder(rng, 0, 0), record{"status": "closed"}).Pick(x.Partition...)
		id := x.Name + match.String()
		widths[id] = min(max(widths[id], 1)+1+rng.Uint32N(2), w.first[2+which].Definition.Shards)
		spread := &api.DeclareSpread{Name: &api.IndexName{Table: x.Table, Index: x.Name}, Match: match.Encode(), Width: widths[id]}
		err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: spread}})
		w.Note("spread %s over %d buckets (error: %v)", id, widths[id], err)
	}
}

func between(rng *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(rng.Int64N(int64(high-low)))
}
