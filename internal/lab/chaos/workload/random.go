package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
)

const (
	randomTables, richTables = 2, 1
	// Faults put a node's wall clock up to 5 s ahead, and hurry the monotonic one by which the catalog carries it forward.
	clockLead = 6 * time.Second
	// Each has so many clients, on top of those of the shop, which pause about so long between calls.
	randomClients = 2
	randomPause   = 30 * time.Millisecond
	// With more ready indexes than this the oldest is dropped, which lets in the records that it kept out.
	maxRandomIndexes = 2
)

// randomTable is a table beside the shop whose schema and records are drawn. Indexes
// are built over whatever it holds by then, one after another.
type randomTable struct {
	*randgen.Table
	builder *worker
	clients []*worker
	builds  int

	mu      sync.Mutex
	indexes []*api.CreateIndex // oldest first; the last may still be building
}

// drawRandomTables draws the same ones in every part, so that any can audit them.
func (w *Workload) drawRandomTables() {
	for n := range uint64(randomTables + richTables) {
		newWorker := func(i uint64) *worker {
			return &worker{Workload: w, Caller: w.Caller(fmt.Sprintf("r%d.%d", n, i)), rng: rand.New(rand.NewPCG(w.Seed, 1<<61|n<<8|i))}
		}
		t := &randomTable{builder: newWorker(randomClients)}
		draw := randgen.NewTable
		if n >= randomTables {
			draw = randgen.NewRichTable
		}
		t.Table = draw(t.builder.rng, fmt.Sprintf("random%d_%d", n, w.Seed))
		for i := range uint64(randomClients) {
			t.clients = append(t.clients, newWorker(i))
		}
		w.random = append(w.random, t)
	}
}

func (w *Workload) runRandomTables(ctx context.Context) error {
	var work errgroup.Group
	for _, t := range w.random {
		work.Go(func() error { return t.run(ctx) })
	}
	return work.Wait()
}

func (t *randomTable) run(ctx context.Context) error {
	b := t.builder
	described := t.History()
	if described.Expiry != nil {
		described.Expiry.Early = clockLead
	}
	b.recorder.Table(described)
	_, born := t.Born()
	for _, x := range born {
		b.recorder.Index(x)
	}
	if err := b.Alter(context.WithoutCancel(ctx), &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: t.CreateTable}}); err != nil {
		return fmt.Errorf("create table %s: %w", t.Name, err)
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, k := range t.clients {
		clients.Go(func() { t.load(ctx, k) })
	}
	for def := t.Definition(b.rng); Sleep(ctx, between(b.rng, 0, 2*time.Second)); {
		failure, err := t.build(context.WithoutCancel(ctx), def)
		if err != nil {
			return err
		}
		if failure == nil || b.chance(40) {
			def = t.Definition(b.rng)
			continue
		}
		// It does what the failure advises, and tries again.
		for _, key := range failure.Culprits() {
			b.chooseRoute()
			b.write(t.Mend(b.rng, key, b.stamp()))
		}
	}
	return nil
}

func (t *randomTable) load(ctx context.Context, k *worker) {
	var like record
	for Sleep(ctx, between(k.rng, 0, 2*randomPause)) {
		k.chooseRoute()
		switch n := k.rng.IntN(100); {
		case len(k.doubts) >= maxDoubts || len(k.doubts) > 0 && k.chance(25):
			k.retry()
		case n < 8:
			k.Get(t.Name, t.AnyKey(k.rng))
		case n < 40:
			t.query(k, like)
		case n < 50 && t.Rich:
			t.batch(k)
		default:
			written := k.write(t.anyWrite(k))
			if len(written.Rows) > 0 {
				like = written.Rows[0].Record
			}
			if written.Failure == "" && k.chance(50) {
				t.query(k, like, written.Token)
			}
		}
	}
}

func (t *randomTable) anyWrite(k *worker) *api.WriteRequest {
	wall := time.Now()
	if t.Rich && k.chance(30) {
		wall = wall.Add(between(k.rng, 0, 2*clockLead))
	}
	return t.AnyWrite(k.rng, t.AnyKey(k.rng), k.stamp(), wall)
}

// batch has one node take some writes, and then some gets. Each is recorded as a call of its own.
func (t *randomTable) batch(k *worker) {
	node := k.nodes[k.rng.IntN(len(k.nodes))]
	if !node.reachable() {
		return
	}
	writes, gets := &api.BatchWriteRequest{}, &api.BatchGetRequest{}
	for range 2 + k.rng.IntN(3) {
		req := t.anyWrite(k)
		req.RequestId = client.NewRequestID()
		writes.Writes = append(writes.Writes, req)
		gets.Gets = append(gets.Gets, &api.GetRequest{Table: t.Name, Key: t.AnyKey(k.rng).Encode()})
	}
	send := node.batchWrite
	if through := k.clients[k.rng.IntN(len(k.clients))]; k.chance(50) {
		send = func(ctx context.Context, batch *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
			return &api.BatchWriteReply{Results: through.BulkWrite(ctx, batch.Writes, nil)}, nil
		}
	}
	for i, op := range k.batchWrite(send, writes) {
		if req := writes.Writes[i]; op.Failure == history.Unknown || op.Failure == "" && k.chance(10) {
			req.Retry = true
			k.doubts = append(k.doubts, doubt{req: req, sent: op.Sent})
		}
	}
	k.batchGet(node, gets)
}

func (t *randomTable) query(k *worker, like record, tokens ...string) {
	born, _ := t.Born()
	if indexes := append(t.currentIndexes(), born...); len(indexes) > 0 {
		req := t.Query(k.rng, indexes[k.rng.IntN(len(indexes))], like)
		req.Tokens = tokens
		k.PagesAndBack(req)
	}
}

func (t *randomTable) currentIndexes() []*api.CreateIndex {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.indexes)
}

// build sees one build through. If that fails, it drops the index and returns the cause.
func (t *randomTable) build(ctx context.Context, def *api.IndexDefinition) (*history.FailedBuild, error) {
	w := t.builder.Workload
	t.builds++
	x, described := t.Index(fmt.Sprint("x", t.builds), def)
	w.recorder.Index(described)
	t.mu.Lock()
	t.indexes = append(t.indexes, x)
	t.mu.Unlock()
	sent := w.now()
	if err := w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: x}, SkipSample: true}); err != nil {
		return nil, fmt.Errorf("create index %s of %s: %w", x.Name.Index, t.Name, err)
	}
	built, err := w.AwaitBuild(ctx, x.Name)
	if err != nil {
		return nil, fmt.Errorf("a build on %s is stuck: %w", t.Name, err)
	}
	w.Note("index %s of %s is %v, with %d unindexable records and %d duplicates", x.Name.Index, t.Name, built.State, len(built.Unindexable), len(built.Duplicates))
	if built.State == api.Index_FAILED {
		failure := history.NewFailedBuild(t.Name, built, sent, w.now())
		w.recorder.FailedBuild(failure)
		return &failure, t.drop(ctx, x)
	}
	if indexes := t.currentIndexes(); len(indexes) > maxRandomIndexes {
		return nil, t.drop(ctx, indexes[0])
	}
	return nil, nil
}

func (t *randomTable) drop(ctx context.Context, x *api.CreateIndex) error {
	t.mu.Lock()
	t.indexes = slices.DeleteFunc(t.indexes, func(other *api.CreateIndex) bool { return other == x })
	t.mu.Unlock()
	return t.builder.drop(ctx, x.Name)
}

func (t *randomTable) resolve() {
	t.builder.resolve()
	for _, k := range t.clients {
		k.resolve()
	}
}

// audit scans the table, reads from each index the values that it found, and has both sides verified.
// A run that follows a script has no such table.
func (t *randomTable) audit(ctx context.Context, auditor *Caller, settled []*api.IndexStatusReply) error {
	w := t.builder.Workload
	catalog, err := w.Admin().Catalog(ctx)
	at := slices.IndexFunc(catalog.GetTables(), func(table *api.Table) bool { return table.Name == t.Name })
	if err != nil || at < 0 {
		return err
	}
	rows := auditor.Scan(t.Name, 5).Rows
	born, _ := t.Born()
	for _, x := range born {
		for _, req := range t.Audit(t.builder.rng, x, rows) {
			auditor.Pages(req)
		}
	}
	for _, x := range settled {
		if x.Table != t.Name || x.Index.Definition.Local {
			continue
		}
		index, _ := t.Index(x.Index.Name, x.Index.Definition)
		for _, req := range t.Audit(t.builder.rng, index, rows) {
			auditor.Pages(req)
		}
		for _, r := range slices.Concat(x.Index.Ranges, catalog.Tables[at].Ranges) {
			err = errors.Join(err, w.verify(ctx, x, r.Shard))
		}
	}
	return err
}
