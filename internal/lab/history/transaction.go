package history

import (
	"errors"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
)

// Each part of a transaction is an operation of its own, so that every promise about single calls is checked for it
// too.

// Transact records one try of a transaction, which must have a request id. Its updates must ask for their records.
func Transact(call Call, req *api.TransactRequest, reply *api.TransactReply, err error) []*Op {
	id := RequestID(&api.WriteRequest{RequestId: req.RequestId, Stamped: req.Stamped})
	ops := make([]*Op, len(req.Writes))
	for i, part := range req.Writes {
		var result *api.WriteReply
		if err == nil {
			result = reply.Results[i]
		}
		cancelled, own := refusalOfPart(err, i)
		op := Write(call, part, result, own)
		if cancelled {
			op.Failure, op.Old = Cancelled, nil
		}
		op.Transaction, op.RequestID, op.Retry = id, fmt.Sprint(id, "/", i), req.Retry
		ops[i] = op
	}
	return ops
}

// refusalOfPart returns what a transaction's error says of one part, or that it only blames others.
func refusalOfPart(err error, part int) (cancelled bool, _ error) {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok || refusal.Item == nil || !refusal.Final() || Untimely(refusal.Message) {
		return false, err
	}
	for _, e := range append([]*api.Error{refusal}, refusal.Others...) {
		if int(e.GetItem()) == part {
			return false, e
		}
	}
	return true, err
}

// TransactGet records a transactional get, under an id that no other has.
func TransactGet(call Call, id string, req *api.TransactGetRequest, reply *api.TransactGetReply, err error) []*Op {
	ops := make([]*Op, len(req.Gets))
	for i, part := range req.Gets {
		switch {
		case err != nil:
			ops[i] = Get(call, part, nil, err)
		case reply.Results[i].Error != nil:
			ops[i] = Get(call, part, nil, reply.Results[i].Error)
		default:
			ops[i] = Get(call, part, reply.Results[i].Reply, nil)
		}
		ops[i].Transaction = id
	}
	return ops
}
