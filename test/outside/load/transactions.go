package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// transaction is a transaction that is being tried. The history has each part as a write to its own table.
type transaction struct {
	parts  []*write
	tokens map[string]string
}

func newTransaction(parts []*write) *transaction {
	id := newID()
	rand.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
	for _, w := range parts {
		w.Txn, w.Via = id, together
	}
	return &transaction{parts: parts}
}

// settle tries until there is a final answer, and records it. As with single writes, some are then sent again.
func (x *transaction) settle(ctx context.Context) {
	sent, first := history.Now(), x.parts[0]
	for x.try(ctx); !first.isSettled() && Rest(ctx, 100*time.Millisecond); {
		x.try(ctx)
	}
	for _, w := range x.parts {
		w.table.Log.Add(history.Call{Sent: sent, Done: first.done, Table: w.table.Name, Write: new(w.Write)})
	}
}

func (x *transaction) try(ctx context.Context) {
	var items []object
	for _, w := range x.parts {
		w.Tries++
		verb, body := spell(w)
		items = append(items, object{"table": w.table.Name, verb: body})
	}
	var reply struct {
		Results []writeReply
		Tokens  map[string]string
	}
	first := x.parts[0]
	body := object{"writes": items, "request_id": first.Txn, "retry": first.Tries > 1, "timeout_ms": drawTimeout()}
	err := first.table.exchange(ctx, http.MethodPost, "/v1/transact", http.Header{}, body, &reply)
	if err == nil && len(reply.Results) != len(x.parts) {
		err = &refusal{Code: "malformed", Message: "a transaction has the wrong number of results"}
	}
	for i, w := range x.parts {
		switch {
		case err == nil:
			x.tokens = reply.Tokens
			w.table.answer(w, reply.Results[i], nil)
		case !isPassing(err) && blamesAnother(err, i):
			w.table.answer(w, writeReply{}, &refusal{Code: history.Cancelled})
		default:
			w.table.answer(w, writeReply{}, err)
		}
	}
}

func blamesAnother(err error, part int) bool {
	var r *refusal
	return errors.As(err, &r) && r.Item != nil && *r.Item != part
}

// lookBack sometimes queries under one table's token, and sometimes repeats a transaction from before some faults.
func (x *transaction) lookBack(ctx context.Context, earlier *transaction) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	chosen := pick(x.parts...)
	t := chosen.table
	if token := x.tokens[t.Name]; token != "" && chosen.Args.Team != "" && oneIn(2) {
		r := history.Read{Kind: history.Global, Partial: oneIn(2), Scope: history.Scope{Team: chosen.Args.Team}}
		for _, w := range x.parts {
			if w.table == t && w.Args.Owner != history.Shared {
				r.Tokens = append(r.Tokens, w.Args.Key)
			}
		}
		_ = t.read(ctx, &r, token) // It has recorded any error that matters.
	}
	if w := earlier.parts[0]; oneIn(5) && w.mayBeRepeated() && !t.Log.Losses().Touch(w.done, w.done) {
		earlier.try(ctx)
	}
}

// snapshot tries one transactional get of the writes' records, and records it as a read of each table.
func snapshot(ctx context.Context, writes []*write) {
	var gets []object
	for _, w := range writes {
		gets = append(gets, object{"table": w.table.Name, "key": w.Args.Key})
	}
	var reply struct{ Results []result }
	sent, id, first := history.Now(), newID(), writes[0].table
	err := first.exchange(ctx, http.MethodPost, "/v1/transact_get", http.Header{}, object{"gets": gets}, &reply)
	if err == nil && len(reply.Results) != len(writes) {
		err = &refusal{Code: "malformed", Message: "it has the wrong number of results"}
	}
	done, reads := history.Now(), map[*Table]*history.Read{}
	for i := 0; i < len(writes) && err == nil; i++ {
		t := writes[i].table
		if reads[t] == nil {
			reads[t] = &history.Read{Kind: history.Snapshot, Txn: id}
		}
		reads[t].Scope.Keys = append(reads[t].Scope.Keys, writes[i].Args.Key)
		err = reply.Results[i].addTo(reads[t])
	}
	if err != nil {
		if !isPassing(err) {
			first.Log.Breachf("errors", "a transactional get: %v", err)
		}
		return
	}
	for t, r := range reads {
		t.Log.Add(history.Call{Sent: sent, Done: done, Table: t.Name, Read: r})
	}
}
