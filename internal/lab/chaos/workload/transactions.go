package workload

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
)

// Every recorder moves money between the same few wallets.
const wallets = 8

// transact is write for a transaction.
func (k *worker) transact(parts ...*api.WriteRequest) []*history.Op {
	req := &api.TransactRequest{Writes: parts, RequestId: client.NewRequestID()}
	ops := k.Transact(req)
	if failure := ops[0].Failure; failure == history.Unknown || failure == "" && k.chance(3) {
		req.Retry = true
		k.doubts = append(k.doubts, doubt{transaction: req, sent: ops[0].Sent})
	}
	return ops
}

// transfer pays one or two wallets from another.
func (k *worker) transfer() {
	var parts []*api.WriteRequest
	for _, id := range k.rng.Perm(wallets)[:2+k.rng.IntN(2)] {
		parts = append(parts, k.update(k.Wallets, int64(id), record{}))
	}
	randgen.Transfer(k.rng, parts, k.stamp())
	k.transact(parts...)
}

// countMoney reads the wallets at one instant, or else some of them in turn.
func (k *worker) countMoney() {
	ids := k.rng.Perm(wallets)
	if k.chance(50) {
		k.snapshot(k.Wallets, ids)
		return
	}
	for _, id := range ids[:3] {
		k.Get(k.Wallets, record{"id": int64(id)})
	}
}

func (k *worker) snapshot(table string, ids []int) []*history.Op {
	req := &api.TransactGetRequest{}
	for _, id := range ids {
		req.Gets = append(req.Gets, &api.GetRequest{Table: table, Key: record{"id": int64(id)}.Encode()})
	}
	return k.TransactGet(k.stamp(), req)
}

// swapEmails has two accounts trade emails at one instant, if a third is as it was read.
func (k *worker) swapEmails() {
	found := slices.DeleteFunc(k.snapshot(k.Accounts, k.rng.Perm(hotAccounts)[:3]), func(get *history.Op) bool {
		return get.Failure != ""
	})
	if len(found) < 2 {
		return
	}
	a, b := found[0].Rows[0].Record, found[1].Rows[0].Record
	parts := []*api.WriteRequest{
		k.update(k.Accounts, a["id"], b.Pick("email")),
		k.update(k.Accounts, b["id"], a.Pick("email")),
	}
	for _, third := range found[2:] {
		check := k.delete(k.Accounts, third.Key["id"])
		check.Op, check.IfVersion = api.WriteRequest_CHECK, &third.Rows[0].Version
		parts = append(parts, check)
	}
	k.transact(parts...)
	k.lookUp(ByEmail, a.Pick("email"))
}

// replaceOrders writes some of the hot orders together, and looks for one with all their tokens.
func (k *worker) replaceOrders() {
	var parts []*api.WriteRequest
	for _, id := range k.rng.Perm(hotOrders)[:2+k.rng.IntN(3)] {
		parts = append(parts, k.put(k.Orders, newOrder(k.rng, int64(id), k.createdAt())))
	}
	ops := k.transact(parts...)
	query := &api.QueryRequest{Table: k.Orders, Index: OpenByMerchant, Match: ops[0].Fields.Pick("merchant_id").Encode()}
	for _, op := range ops {
		query.Tokens = append(query.Tokens, op.Token)
	}
	if cmp.Or(query.Tokens...) != "" {
		k.Query(query)
	}
}
