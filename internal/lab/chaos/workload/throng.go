package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The mix is bent towards races, so at a high rate it would only queue at its few hot records. What loads a cluster
// is a throng beside it, which does the main job without a pause. Its calls are recorded and checked like any others.

// throngMix gives each piece of work its share, in hundredths.
var throngMix = []piece{
	{27, (*worker).placeOrder},
	{3, (*worker).passThrough},
	{12, (*worker).closeNewOrder},
	{3, (*worker).moveOrder},
	{5, (*worker).signUpAlone},
	{10, (*worker).logInAgain},
	{40, (*worker).listNewest},
}

func (w *Workload) newThrong() (throng []*worker) {
	for i := range uint64(w.Throng) {
		rng := rand.New(rand.NewPCG(w.Seed, uint64(w.Part)<<32|1<<30|i))
		throng = append(throng, &worker{Workload: w, Caller: w.Caller(fmt.Sprint("throng", i)), rng: rng})
	}
	return throng
}

// rush makes one call after another. Only a refusal makes it pause, since a flood of those would show nothing.
func (k *worker) rush(ctx context.Context) {
	k.Store, k.Timeout = k.clients[k.rng.IntN(len(k.clients))], 5*time.Second
	for ctx.Err() == nil {
		if len(k.doubts) > 0 {
			k.retry()
			Sleep(ctx, 10*time.Millisecond)
		} else {
			k.doOneOf(throngMix)
		}
	}
}

// passThrough keeps a queue of one merchant's orders, each of which is soon deleted. Its pages begin before the first of
// them and not at the cached end, so they must pass a growing run of deleted keys. Some orders are dated back into that run.
func (k *worker) passThrough() {
	order := with(newOrder(k.rng, k.id(), k.serial.Load()), record{"merchant_id": int64(merchants)})
	if k.chance(10) {
		order["created_at"] = k.rng.Int64N(k.serial.Load())
	}
	if op := k.write(k.put(k.Orders, order)); op.Failure == "" {
		start := &api.Bound{Fields: record{"created_at": int64(-1)}.Encode()}
		k.Query(&api.QueryRequest{Table: k.Orders, Index: OpenByMerchant, Match: order.Pick("merchant_id").Encode(), Lower: start, Limit: 3, Tokens: []string{op.Token}})
	}
	k.write(k.delete(k.Orders, order["id"]))
}

// placeOrder gives half of all orders to the first merchant.
func (k *worker) placeOrder() {
	order := newOrder(k.rng, k.id(), k.createdAt())
	if k.chance(50) {
		order["merchant_id"] = int64(0)
	}
	k.recent.add(order)
	k.writeAndList(k.put(k.Orders, order), order)
}

func (k *worker) closeNewOrder() {
	order := k.recent.pick(k.rng)
	k.writeAndList(k.update(k.Orders, order["id"], record{"status": "closed"}), order)
}

func (k *worker) writeAndList(req *api.WriteRequest, order record) {
	if op := k.write(req); op.Failure == "" && k.chance(20) {
		k.listOf(order, op.Token)
	}
}

func (k *worker) listNewest() { k.listOf(k.recent.pick(k.rng)) }

func (k *worker) listOf(order record, tokens ...string) {
	k.Query(&api.QueryRequest{Table: k.Orders, Index: OpenByMerchant, Match: order.Pick("merchant_id").Encode(), Descending: true, Limit: 3, Tokens: tokens})
}

func (k *worker) signUpAlone() {
	k.account = newAccount(k.id())
	k.write(k.put(k.Accounts, k.account))
}

func (k *worker) logInAgain() {
	if k.account != nil {
		k.lookUp(ByEmail, k.account.Pick("email"))
	}
}
