package load

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// The ways by which a call can go.
const (
	alone    = "alone"
	batch    = "batch"
	dynamoDB = "dynamodb"
	gRPC     = "grpc"
	together = "transaction"
)

var stamps atomic.Int64

// write is a write that is being tried.
type write struct {
	history.Write
	id, token string
	table     *Table // It is set only in a transaction or a stampede.
	done      history.Time
	// A success binds later tries, and so does the refusal of a retry. That of a first try speaks only of itself.
	isBinding bool
	// Data format 3 has no return_old, so there the record's one writer reads it just before. Nor has a check.
	assumedOld *history.Record
}

func newWrite(op history.Op, args history.Record) *write {
	args.Stamp = stamps.Add(1)
	return &write{Write: history.Write{Op: op, Args: args, Outcome: history.Unknown}, id: newID()}
}

// isSettled reports whether the write has its final answer. One in ten that binds later tries counts as lost.
func (w *write) isSettled() bool { return w.Outcome != history.Unknown && (!w.isBinding || !oneIn(10)) }

// mayBeRepeated reports whether another try must get the same answer. DynamoDB's do so for five minutes.
func (w *write) mayBeRepeated() bool { return w.isBinding && history.Now()-w.done < 100*history.Second }

// drawTimeout returns milliseconds. A try with few of them goes on after its answer, and races with the next.
func drawTimeout() int { return pick(2, 20, 1000, 3000, 3000, 3000) }

type writeReply struct {
	Old   history.Record
	Token string
	Error *refusal
}

// settle tries writes until each has a final answer, and records them. Some that have their answer
// are sent again, as if it had been lost.
func (t *Table) settle(ctx context.Context, via string, writes ...*write) {
	sent := history.Now()
	for open := slices.Clone(writes); ; {
		t.try(ctx, via, open)
		open = slices.DeleteFunc(open, (*write).isSettled)
		if len(open) == 0 || !Rest(ctx, 100*time.Millisecond) {
			break
		}
	}
	for _, w := range writes {
		recorded := w.Write
		t.Log.Add(history.Call{Sent: sent, Done: w.done, Table: t.Name, Write: &recorded})
	}
}

// try sends the writes once. Only a batch has more than one.
func (t *Table) try(ctx context.Context, via string, writes []*write) {
	for _, w := range writes {
		w.Via = via
		w.Tries++
	}
	first, timeout := writes[0], drawTimeout()
	switch via {
	case dynamoDB:
		old, err := t.dynamoWrite(ctx, first)
		t.answer(first, writeReply{Old: old}, err)
	case gRPC:
		reply, err := t.grpcWrite(ctx, first, timeout)
		t.answer(first, reply, err)
	case alone:
		verb, body := spell(first)
		body["retry"], body["timeout_ms"] = first.Tries > 1, timeout
		var reply writeReply
		err := t.call(ctx, http.MethodPost, "/"+verb, body, &reply)
		t.answer(first, reply, err)
	case batch:
		var items []object
		for _, w := range writes {
			verb, body := spell(w)
			items = append(items, object{verb: body})
		}
		var reply struct{ Results []writeReply }
		body := object{"writes": items, "retry": first.Tries > 1, "timeout_ms": timeout}
		err := t.call(ctx, http.MethodPost, "/batch_write", body, &reply)
		if err == nil && len(reply.Results) != len(writes) {
			err = &refusal{Code: "malformed", Message: "a batch has the wrong number of results"}
		}
		for i, w := range writes {
			switch {
			case err != nil:
				t.answer(w, writeReply{}, err)
			case reply.Results[i].Error != nil:
				t.answer(w, writeReply{}, reply.Results[i].Error)
			default:
				t.answer(w, reply.Results[i], nil)
			}
		}
	}
}

// answer keeps a write's first final answer, and records later ones beside it.
func (t *Table) answer(w *write, reply writeReply, err error) {
	if isPassing(err) {
		return
	}
	outcome := outcomeOf(err)
	if w.assumedOld != nil && outcome == history.OK {
		reply.Old = *w.assumedOld
	}
	if w.Outcome == history.Unknown {
		w.Outcome, w.Old, w.token, w.done = outcome, reply.Old, reply.Token, history.Now()
		w.isBinding = outcome == history.OK || w.Tries > 1
		return
	}
	again := w.Write
	again.Outcome, again.Old = outcome, reply.Old
	t.Log.Add(history.Call{Table: t.Name, Retry: &again})
}

func outcomeOf(err error) string {
	var r *refusal
	switch {
	case !errors.As(err, &r):
		return history.OK
	case r.Code == "ConditionalCheckFailedException" && strings.Contains(r.Message, "by_email"):
		return history.Duplicate
	case r.Code == "ConditionalCheckFailedException":
		return history.ConditionFailed
	case r.Code == history.Duplicate, r.Code == history.ConditionFailed, r.Code == history.NotReady,
		r.Code == history.Cancelled, r.Code == history.NotFound && r.Reason == "":
		return r.Code
	}
	return r.Error()
}

// spell returns a write in the store's own API.
func spell(w *write) (verb string, body object) {
	a := w.Args
	switch w.Op {
	case history.Put:
		verb, body = "put", object{"record": fields(a)}
	case history.Delete:
		verb, body = "delete", object{"key": a.Key}
	case history.Add:
		verb, body = "update", object{"key": a.Key, "set": object{"stamp": a.Stamp}, "add": object{"n": a.N}}
		body["upsert"] = true
		if a.Team != "" {
			body["set"] = object{"stamp": a.Stamp, "email": value(a.Email), "team": value(a.Team)}
		}
	case history.Check:
		verb, body = "check", object{"key": a.Key}
	case history.Move:
		verb, body = "update", object{"key": a.Key}
		body["set"] = object{"stamp": a.Stamp, "email": value(a.Email), "team": value(a.Team)}
	case history.Renew:
		verb, body = "update", object{"key": a.Key, "set": object{"stamp": a.Stamp, "until": a.Until}}
	}
	if w.Txn == "" {
		body["request_id"] = w.id
	}
	if w.assumedOld == nil {
		body["return_old"] = true
	}
	if w.Below != 0 {
		body["condition"] = object{"field": "n", "op": "lt", "value": w.Below}
	}
	return verb, body
}

func fields(r history.Record) object {
	all := object{"owner": r.Owner, "id": r.ID, "stamp": r.Stamp, "n": r.N, "team": value(r.Team)}
	if r.Email != "" {
		all["email"] = value(r.Email)
	}
	if r.Until != 0 {
		all["until"] = r.Until
	}
	if r.Pad != 0 {
		all["pad"] = strings.Repeat("x", int(r.Pad))
	}
	return all
}
