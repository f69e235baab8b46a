package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

const (
	// TrialIndex is the index of a Trial's table.
	TrialIndex = "by_email"
	trialKeys  = 6
	// trialEmails makes a unique index refuse some writes, and fail some builds.
	trialEmails = 12
	// maxRepeatable bounds the writes that a visitor keeps, to send them again.
	maxRepeatable = 100
)

// Trial is a table and an index that are dropped and created again under the same
// names. One goroutine at a time changes them.
type Trial struct {
	w     *Workload
	Table string
	rng   *rand.Rand
}

// NewTrial creates the table and the index for the first time.
func (w *Workload) NewTrial(ctx context.Context) (*Trial, error) {
	t := &Trial{w: w, Table: fmt.Sprint("trials_", w.Seed), rng: rand.New(rand.NewPCG(w.Seed, 1<<62+2))}
	return t, t.create(ctx)
}

// Renew drops the index, or the whole table, and returns once it serves again.
func (t *Trial) Renew(ctx context.Context, whole bool) error {
	drop, index, create := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.Table}}, "", t.create
	if !whole {
		drop.Change, index, create = &api.AlterRequest_DropIndex{DropIndex: t.indexName()}, TrialIndex, t.createIndex
	}
	err := t.change(ctx, drop, func(call history.Call, err error) *history.Op { return history.Drop(call, t.Table, index, err) })
	if err != nil {
		return err
	}
	Sleep(ctx, between(t.rng, 0, 500*time.Millisecond))
	return create(ctx)
}

func (t *Trial) indexName() *api.IndexName { return &api.IndexName{Table: t.Table, Index: TrialIndex} }

func (t *Trial) create(ctx context.Context) error {
	table := &api.CreateTable{Name: t.Table, Key: []string{"id"}, Shards: 2}
	err := t.change(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, func(call history.Call, err error) *history.Op {
		return history.CreateTable(call, history.Table{Name: table.Name, Key: table.Key}, err)
	})
	if err != nil {
		return err
	}
	return t.createIndex(ctx)
}

// createIndex varies the definition, so that the old index's answers are wrong for the new one.
// It replaces a build that fails, until one is ready.
func (t *Trial) createIndex(ctx context.Context) error {
	for {
		create := &api.CreateIndex{Name: t.indexName(), Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: t.rng.IntN(3) > 0, Shards: 2}}
		err := t.change(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, func(call history.Call, err error) *history.Op {
			return history.CreateIndex(call, *describe(create), err)
		})
		if err != nil {
			return err
		}
		if built, err := t.w.AwaitBuild(ctx, create.Name); err != nil || built.State == api.Index_READY {
			return err
		}
	}
}

func (t *Trial) change(ctx context.Context, req *api.AlterRequest, describe func(history.Call, error) *history.Op) error {
	call := history.Call{Client: "operator", Sent: t.w.now()}
	err := t.w.Alter(ctx, req)
	call.Done = t.w.now()
	op := describe(call, err)
	t.w.recorder.Op(op)
	t.w.Note("%s %s %s took %v (error: %v)", op.Kind, op.Table, op.Index, call.Done-call.Sent, err)
	return err
}

// Visit uses the names through each node and each Go client, and so on every side
// of any partition, until stop is called. That returns when no call is open.
func (t *Trial) Visit() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var visitors sync.WaitGroup
	visit := func(store Store, reachable func() bool) {
		k := t.w.newVisitor()
		k.Store, k.Timeout = store, 400*time.Millisecond
		visitors.Go(func() {
			for Sleep(ctx, between(k.rng, 0, 100*time.Millisecond)) {
				if reachable() {
					t.call(k)
				}
			}
		})
	}
	for _, n := range t.w.nodes {
		visit(n, n.reachable)
	}
	for _, c := range t.w.clients {
		visit(c, func() bool { return true })
	}
	return func() {
		cancel()
		visitors.Wait()
	}
}

// call writes only while none of the visitor's writes is in doubt, since each of those blurs what the checker knows.
func (t *Trial) call(k *worker) {
	id, email := k.rng.Int64N(trialKeys), record{"email": fmt.Sprint("e", k.rng.IntN(trialEmails))}
	switch n := k.rng.IntN(100); {
	case n >= 60:
		k.Query(&api.QueryRequest{Table: t.Table, Index: TrialIndex, Match: email.Encode(), Tokens: k.tokens})
	case n >= 35:
		k.Get(t.Table, record{"id": id})
	case n >= 32 && len(k.acknowledged) > 0: // By now another table may have the name.
		k.Write(k.acknowledged[k.rng.IntN(len(k.acknowledged))])
	case len(k.doubts) > 0:
		k.retry()
	default:
		req := k.put(t.Table, with(email, record{"id": id}))
		if n < 5 {
			req = k.delete(t.Table, id)
		}
		req.RequestId = client.NewRequestID()
		switch op := k.Write(req); op.Failure {
		case "":
			k.tokens = []string{op.Token}
			req.Retry = true
			k.acknowledged = append(k.acknowledged[max(0, len(k.acknowledged)-maxRepeatable):], req)
		case history.Unknown:
			req.Retry = true
			k.doubts = append(k.doubts, doubt{req: req, sent: op.Sent})
		default:
		}
	}
}
