package auth

import (
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// CheckNative refuses a request that the caller may not make of its shard.
func (c Caller) CheckNative(view *topology.View, req *api.NativeRequest) *api.Error {
	if c.Trusted {
		return nil
	}
	rights, err := c.Rights(view)
	if err != nil {
		return err
	}
	if err := rights.checkParts(NeedsOf(req.Transact, req.TransactGet)); err != nil {
		return err
	}
	switch table := view.Table(view.Shard(req.Shard).GetTable()); {
	case table != nil && !rights.Allow(table.Name, api.Grant_READ):
		// The caller named only a shard, and may not learn whose it is.
		return api.Errorf(api.Error_FORBIDDEN, "this API key has no right on the table of shard %d", req.Shard)
	case table != nil:
		op := operationOf(req)
		for _, need := range GuardOf(op).AppendNeeds(make([]Need, 0, 4), view, table.Name, op) {
			if err := rights.Check(need.Table, need.Right); err != nil {
				return err
			}
		}
		return nil
	// The host would say one of these too, unless it learned of the shard just now.
	case view.Version < req.CatalogVersion:
		return api.Errorf(api.Error_NOT_LEADER, "this node has not heard of shard %d yet", req.Shard)
	default:
		return api.Errorf(api.Error_SHARD_GONE, "there is no shard %d", req.Shard)
	}
}

// NativeExports returns those needs of a request that the audit log notes.
func NativeExports(view *topology.View, req *api.NativeRequest) []Need {
	op := operationOf(req)
	g := GuardOf(op)
	if g.Audit != AsExport {
		return nil
	}
	return g.AppendNeeds(nil, view, view.Table(view.Shard(req.Shard).GetTable()).GetName(), op)
}

// operationOf takes a request that has at most one. Any without is as harmless as that for an attestation.
func operationOf(req *api.NativeRequest) proto.Message {
	switch {
	case req.Query != nil:
		return req.Query
	case req.Write != nil:
		return req.Write
	case req.Get != nil:
		return req.Get
	case req.Scan != nil:
		return req.Scan
	case req.Changes != nil:
		return req.Changes
	case req.Load != nil:
		return req.Load
	case req.BulkWrite != nil:
		return req.BulkWrite
	case req.Transact != nil:
		return req.Transact
	case req.TransactGet != nil:
		return req.TransactGet
	}
	return req.Attest
}
