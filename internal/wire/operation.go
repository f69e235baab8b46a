package wire

import (
	"cmp"

	"github.com/ledgerline/ledgerline/api"
)

// maxCalls is more than any request may have, so only one that will be refused reaches it.
const maxCalls = 4096

// Operation names the client's call that a request is, or is a step of. The cluster's own traffic has no name.
func (r *Request) Operation() string {
	switch op := r.GetOp().(type) {
	case *Request_Write:
		return "write"
	case *Request_Get:
		return "get"
	case *Request_Query, *Request_Bucket, *Request_Relay:
		return "query"
	case *Request_Read:
		if len(op.Read.GetKeys()) > 0 { // A probe has none.
			return "query"
		}
	case *Request_Scan:
		return "scan"
	case *Request_Transact, *Request_TxnStep:
		return "transact"
	case *Request_TransactGet:
		return "transact_get"
	case *Request_Changes:
		return "changes"
	case *Request_Load:
		return "load"
	case *Request_BulkWrite:
		return "bulk_write"
	}
	return ""
}

// Calls returns how many calls a request counts as. Each part of a transaction or a bulk write is one,
// as each part of a batch is a request of its own. A step that one shard asks of another is none.
func (r *Request) Calls() int {
	switch op := r.GetOp().(type) {
	case *Request_Write, *Request_Get, *Request_Query, *Request_Scan, *Request_Changes, *Request_Load:
		return 1
	case *Request_Transact:
		return min(len(op.Transact.GetWrites()), maxCalls)
	case *Request_TransactGet:
		return min(len(op.TransactGet.GetGets()), maxCalls)
	case *Request_BulkWrite:
		return min(len(op.BulkWrite.GetWrites()), maxCalls)
	}
	return 0
}

// AnyQuery returns the query that a request brings, from a client, a relay or a spread value's first bucket, or nil.
func (r *Request) AnyQuery() *api.QueryRequest {
	return cmp.Or(r.GetQuery(), r.GetRelay().GetQuery(), r.GetBucket().GetQuery())
}
