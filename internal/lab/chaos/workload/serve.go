package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

const (
	// mustServeWithin outlasts an election, a search for a detour and a source lease, one after another.
	mustServeWithin = 10 * time.Second
	mustServeRounds = 12
)

// MustServe makes calls of every kind, by the Go client and through each of some nodes, and complains of
// any that is not answered the first time. They have keys and values of their own, so they meet most shards.
func (w *Workload) MustServe(nodes []int) error {
	stores := map[string]Store{"the Go client": w.Admin()}
	for _, i := range nodes {
		if i < len(w.nodes) { // The workload calls only the first nodes.
			stores[fmt.Sprint("node ", i+1)] = w.nodes[i]
		}
	}
	var callers sync.WaitGroup
	failures := make(chan error, len(stores))
	for by, store := range stores {
		k := w.newVisitor()
		k.Store, k.Timeout = store, mustServeWithin
		callers.Go(func() {
			if n, ok := store.(oneNode); ok {
				_ = Await(context.Background(), n.connected) // If it is not, the first call says so.
			}
			if op := k.firstUnanswered(); op != nil {
				failures <- fmt.Errorf("a %s of %s %s by %s failed: %s: %s", op.Kind, op.Table, op.Index, by, op.Failure, op.Message)
			}
		})
	}
	callers.Wait()
	close(failures)
	var all error
	for err := range failures {
		all = errors.Join(all, err)
	}
	return all
}

// Ready complains unless the indexes that MustServe asks are ready.
func (w *Workload) Ready(ctx context.Context) error {
	for _, name := range []*api.IndexName{{Table: w.Accounts, Index: ByEmail}, {Table: w.Orders, Index: OpenByMerchant}} {
		ctx, cancel := context.WithTimeout(ctx, mustServeWithin)
		status, err := w.Admin().IndexStatus(ctx, name)
		cancel()
		if err != nil {
			return err
		}
		if status.Index.State != api.Index_READY || status.LagMs == nil {
			return fmt.Errorf("index %s is %v, or does not know its lag", name.Index, status.Index.State)
		}
	}
	return nil
}

func (n oneNode) connected(context.Context) error {
	if !n.reachable() {
		return errors.New("no connection")
	}
	return nil
}

func (k *worker) firstUnanswered() *history.Op {
	write := func(req *api.WriteRequest) *history.Op {
		req.RequestId = client.NewRequestID()
		return k.Write(req)
	}
	for range mustServeRounds {
		account, order := newAccount(k.id()), newOrder(k.rng, k.id(), k.createdAt())
		page := &api.QueryRequest{Table: k.Orders, Index: OpenByMerchant, Match: order.Pick("merchant_id").Encode(), Full: true}
		for _, call := range []func() *history.Op{
			func() *history.Op { return write(k.put(k.Accounts, account)) },
			func() *history.Op { return k.lookUp(ByEmail, account.Pick("email")) },
			func() *history.Op { return write(k.put(k.Orders, order)) },
			func() *history.Op { return k.Query(page) },
			func() *history.Op { return write(k.update(k.Orders, order["id"], record{"status": "closed"})) },
			func() *history.Op { return k.Get(k.Orders, order.Pick("id")) },
		} {
			if op := call(); !op.Answered() {
				return op
			}
		}
	}
	return nil
}
