// Package workload is the load of a fault run: Quillmart's mix, bent towards
// races, sent through the public API and recorded call by call. It knows nothing
// of the faults, so it serves a local cluster and real machines alike.
//
// Its records are its own and not the benchmark's. A few keys and emails are
// fought over, sort keys tie and move, and each write carries a stamp by which
// the checker can tell whose it was. Beside that shop are tables whose schemas
// and records are drawn at random (random.go).
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

const (
	// goClients each have their own beliefs about who leads.
	goClients = 3
	// maxAbandoned bounds the unknown writes that are never retried. Each one
	// blurs what the checker knows of its record.
	maxAbandoned = 40
	// retryWindow keeps retries well within the time for which a shard keeps results.
	retryWindow = 5 * time.Minute
	// settleTimeout is how long a cluster may take to serve again once it is left alone.
	settleTimeout = 3 * time.Minute
)

// Config describes a workload.
type Config struct {
	Addresses []string
	// Dialer, if set, makes the Go clients' connections.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// Seed draws the calls and names the tables, so a cluster takes each seed once.
	Seed uint64
	// Part tells apart the recorders that share a seed. Part 0 also builds indexes, spreads values, and has the random tables.
	Part int
	// Shards is the number of base shards. Indexes get theirs in Quillmart's proportions.
	Shards int
	// Replicas, unless 0, is how many the tables and the catalog have.
	Replicas uint32
	// Clients together start about Rate pieces of work a second, unless they are all stuck.
	Clients, Rate int
	// Throng is how many further clients do the main job as fast as they can.
	Throng int
	// Upgrading says that the cluster's data format rises during the run.
	Upgrading bool
}

// Workload is one recorder's clients.
type Workload struct {
	// othersShards is nil unless LeaveOthersTables was called.
	othersShards map[api.ShardID]bool

	Config
	schema
	recorder *history.Recorder
	now      func() time.Duration
	clients  []*client.Client
	nodes    []oneNode
	workers  []*worker
	crowd    []*worker
	throng   []*worker
	random   []*randomTable

	// stopWatching is nil until the remakes are being watched.
	stopWatching func()

	serial    atomic.Int64
	abandoned atomic.Int64
	recent    recent
	// altered holds the shards that are expected to have a replica that differs.
	altered sync.Map
	// building is the index that is being built, or has just been.
	building atomic.Pointer[history.Index]
}

// Start connects, and returns once the tables and their first indexes serve.
func Start(ctx context.Context, cfg Config, recorder *history.Recorder, now func() time.Duration) (*Workload, error) {
	w := &Workload{Config: cfg, schema: newSchema(cfg.Seed, cfg.Shards, cfg.Upgrading), recorder: recorder, now: now}
	if err := w.dial(ctx); err != nil {
		w.Close()
		return nil, err
	}
	if err := w.create(ctx); err != nil {
		w.Close()
		return nil, err
	}
	var err error
	if w.stopWatching, err = w.watchRemakes(ctx); err != nil {
		w.Close()
		return nil, err
	}
	for i := range cfg.Clients {
		w.workers = append(w.workers, &worker{
			Workload: w, Caller: w.Caller(fmt.Sprint(i)),
			rng: rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Part)<<32|uint64(i))),
		})
	}
	w.crowd, w.throng = w.newCrowd(), w.newThrong()
	w.drawRandomTables()
	return w, nil
}

func (w *Workload) dial(ctx context.Context) error {
	for range goClients {
		c, err := client.Dial(ctx, client.Config{Addresses: w.Addresses, Dialer: w.Dialer})
		if err != nil {
			return err
		}
		w.clients = append(w.clients, c)
	}
	for _, address := range w.Addresses {
		n, err := dialNode(address)
		if err != nil {
			return err
		}
		w.nodes = append(w.nodes, n)
	}
	return nil
}

// Close closes every connection.
func (w *Workload) Close() {
	if w.stopWatching != nil {
		w.stopWatching()
	}
	for _, c := range w.clients {
		_ = c.Close()
	}
	for _, n := range w.nodes {
		_ = n.Close()
	}
}

// Admin returns a client for calls that are no part of the history.
func (w *Workload) Admin() *client.Client { return w.clients[0] }

// Through returns a store that sends every call to one node.
func (w *Workload) Through(node int) Store { return w.nodes[node] }

// AdminAt returns a client that asks one node.
func (w *Workload) AdminAt(node int) api.AdminClient { return api.NewAdminClient(w.nodes[node]) }

// Caller returns a patient client that records into this workload's history.
func (w *Workload) Caller(name string) *Caller {
	return &Caller{Name: fmt.Sprintf("c%d.%s", w.Part, name), Store: w.Admin(), Timeout: 30 * time.Second, Now: w.now, Record: w.recorder.Op}
}

// NoteRise runs a function during which the cluster goes to data format 6, and records that time.
func (w *Workload) NoteRise(rise func()) {
	from := w.now()
	rise()
	w.recorder.Rise(history.Rise{From: from, To: w.now()})
}

// BeginDowntime says that no call can be answered until the result is called.
func (w *Workload) BeginDowntime() (end func()) {
	from := w.now()
	return func() { w.recorder.Downtime(history.Downtime{From: from, To: w.now()}) }
}

// Note adds a line to the timeline.
func (w *Workload) Note(format string, args ...any) {
	w.recorder.Event(history.Event{At: w.now(), Text: fmt.Sprintf(format, args...)})
}

// Run sends the mix until the context ends, and returns when no call is open.
// An error is something wrong that the history does not show, such as a failed build.
func (w *Workload) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	for _, k := range w.workers {
		wg.Go(func() { k.run(ctx) })
	}
	for _, k := range w.throng {
		wg.Go(func() { k.rush(ctx) })
	}
	var err, randomErr error
	if w.Part == 0 {
		wg.Go(func() { randomErr = w.runRandomTables(ctx) })
		wg.Go(func() { w.hammer(ctx) })
		wg.Go(func() { w.scanIndexes(ctx) })
		wg.Go(func() { w.spreadValues(ctx) })
		wg.Go(func() { err = w.buildIndexes(ctx) })
	}
	wg.Wait()
	return errors.Join(err, randomErr)
}

// Resolve retries the writes whose outcome is still unknown.
func (w *Workload) Resolve() {
	var wg sync.WaitGroup
	for _, k := range slices.Concat(w.workers, w.crowd, w.throng) {
		wg.Go(k.resolve)
	}
	for _, t := range w.random {
		wg.Go(t.resolve)
	}
	wg.Wait()
}

// Sleep returns false if the context ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Await polls until there is no complaint, and otherwise returns the last one.
func Await(ctx context.Context, complaint func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	var last error
	for {
		err := complaint(ctx)
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !Sleep(ctx, 100*time.Millisecond) {
			return last
		}
	}
}

// Alter sends a change, under one request id, until the catalog answers.
func (w *Workload) Alter(ctx context.Context, req *api.AlterRequest) error {
	req.RequestId = rand.Uint64() //nolint:gosec // It must differ between runs of one seed.
	var err error
	timeout := Await(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		_, err = w.Admin().Alter(ctx, req)
		if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoTable) || errors.Is(err, client.ErrNoIndex) {
			return nil
		}
		return err
	})
	return cmp.Or(timeout, err)
}
