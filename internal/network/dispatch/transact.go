package dispatch

import (
	"cmp"
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Transact makes all of some writes, or none. Without a request id, it draws one.
func (d *Dispatcher) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	if refusal := checkSize(req); refusal != nil {
		return nil, refusal
	}
	return withRequestID(d, req.RequestId, func(id []byte) (*api.TransactReply, error) {
		return d.transact(ctx, req, id, -1)
	})
}

// checkSize names the part that takes a transaction past the size of a request.
func checkSize(req *api.TransactRequest) *api.Error {
	const framingBytes = 8 // for each part, and as many times that for the rest of the request
	if refusal := schema.CheckWriteParts(req); refusal != nil {
		return refusal
	}
	size := framingBytes * api.MaxTransaction
	for i, w := range req.Writes {
		if size += w.SizeVT() + framingBytes; size > maxTransactBytes {
			const text = "with this part the transaction passes %d MiB; split it into smaller ones"
			return api.Errorf(api.Error_INVALID, text, maxTransactBytes>>20).Because(api.Error_TRANSACTION_TOO_LARGE).OfPart(i)
		}
	}
	return nil
}

// transact sends a transaction to the shard of the part that home names. With -1 it chooses the part itself.
func (d *Dispatcher) transact(
	ctx context.Context, req *api.TransactRequest, id []byte, home int,
) (*api.TransactReply, error) {
	var places []schema.Place
	sent := &api.TransactRequest{Writes: req.Writes, RequestId: id, Retry: req.Retry, Stamped: req.Stamped}
	sent.TriedOnlyHere = d.triedOnlyHere(req.Retry, req.TriedOnlyHere)
	k := d.newCall()
	k.request.Transact = sent
	native, err := k.do(ctx, func(view *topology.View) (target, error) {
		found, refusal := schema.PlaceWrites(view.ServingTable, req)
		if refusal != nil {
			return target{}, refusalOfRetry(view, req, refusal)
		}
		// Once the call has been placed, a probe may be sending the request at any time.
		if places == nil && version.Has(view.Format, version.Invocations) {
			sent.MaxReplyBytes, sent.Invocation = req.MaxReplyBytes, req.Invocation
		}
		if places == nil && version.Has(view.Format, version.ReusedTokens) {
			sent.TokenCall, sent.TokenHolders = req.TokenCall, req.TokenHolders
		}
		if places = found; home < 0 {
			var busy bool
			home, busy = d.busy.home(places)
			sent.MayMove = !busy
		}
		return target{shard: places[home].Shard}, nil
	})
	if refusal, _ := errors.AsType[*api.Error](err); refusal.GetReason() == api.Error_RECORD_BUSY && refusal.Item != nil {
		if next := d.busy.refused(places, int(*refusal.Item)); sent.MayMove && refusal.Code == api.Error_OVERLOADED {
			return d.transact(ctx, req, id, next)
		}
	}
	if err != nil {
		markCut(err)
		return nil, err
	}
	reply := native.Transact
	if reply.Contended {
		d.busy.add(1, places...)
	}
	reply.Tokens = tokensOf(req, reply)
	return reply, nil
}

// markCut marks the refusals whose records a shard has left out. It keeps their versions, and an absent record has none.
func markCut(err error) {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		for _, e := range refusal.WithOthers() {
			if e.Version != 0 && len(e.Record) == 0 {
				e.Cut = true
			}
		}
	}
}

// refusalOfRetry keeps a retry from being told that nothing was written, if it is refused for a key that
// an earlier table of the same name may have taken.
func refusalOfRetry(view *topology.View, req *api.TransactRequest, refusal *api.Error) *api.Error {
	if req.Retry && refusal.Item != nil && len(view.TableNamed(req.Writes[*refusal.Item].GetTable()).GetTakenIds()) > 0 {
		return cmp.Or(schema.CheckTransaction(req), refusal.InDoubt())
	}
	return refusal
}

// tokensOf returns a token for each table that a transaction has written to.
func tokensOf(req *api.TransactRequest, reply *api.TransactReply) map[string]string {
	tokens := map[string]string{}
	for i, result := range reply.Results {
		switch table := req.Writes[i].Table; {
		case result.Token == "", result.Token == tokens[table]:
		case tokens[table] == "":
			tokens[table] = result.Token
		default:
			all, _ := token.Parse(tokens[table]) // Shards have made both.
			more, _ := token.Parse(result.Token)
			all.Add(more)
			tokens[table] = all.String()
		}
	}
	return tokens
}

// TransactGet reads some records at one instant.
func (d *Dispatcher) TransactGet(ctx context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	home := -1
	k := d.newCall()
	k.request.TransactGet = req
	native, err := k.do(ctx, func(view *topology.View) (target, error) {
		places, refusal := schema.PlaceGets(view.ServingTable, req)
		if refusal != nil {
			return target{}, refusal
		}
		if home < 0 {
			home, _ = d.busy.home(places)
		}
		return target{shard: places[home].Shard}, nil
	})
	return native.GetTransactGet(), err
}
