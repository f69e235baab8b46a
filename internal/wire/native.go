package wire

import "github.com/ledgerline/ledgerline/api"

// FromNative returns what a client asks of a shard. For a ping, that is nothing.
func FromNative(native *api.NativeRequest) (*Request, *api.Error) {
	ops := countOps(native)
	switch {
	case ops == 0:
		return nil, nil
	case ops > 1:
		return nil, api.Errorf(api.Error_INVALID, "a request must hold one operation, not %d", ops)
	case native.Shard <= api.CatalogShard:
		return nil, api.Errorf(api.Error_INVALID, "shard %d holds no records", native.Shard)
	}
	all := &struct { // The usual operations are allocated with the request.
		request Request
		write   Request_Write
		get     Request_Get
		query   Request_Query
	}{write: Request_Write{native.Write}, get: Request_Get{native.Get}, query: Request_Query{native.Query}}
	req := &all.request
	req.CatalogVersion, req.TimeoutMs, req.NextHop = native.CatalogVersion, native.TimeoutMs, native.NextHop
	switch {
	case native.Write != nil:
		req.Op = &all.write
	case native.Get != nil:
		req.Op = &all.get
	case native.Scan != nil:
		req.Op = &Request_Scan{Scan: native.Scan}
	case native.Query != nil:
		req.Op, req.Attester = &all.query, native.Attester
	case native.Changes != nil:
		req.Op = &Request_Changes{Changes: native.Changes}
	case native.Load != nil:
		req.Op = &Request_Load{Load: native.Load}
	case native.BulkWrite != nil:
		req.Op = &Request_BulkWrite{BulkWrite: native.BulkWrite}
	case native.Transact != nil:
		req.Op = &Request_Transact{Transact: native.Transact}
	default:
		req.Op = &Request_TransactGet{TransactGet: native.TransactGet}
	}
	return req, nil
}

func countOps(n *api.NativeRequest) (ops int) {
	for _, has := range [...]bool{
		n.Write != nil, n.Get != nil, n.Scan != nil, n.Query != nil, n.Changes != nil,
		n.Load != nil, n.BulkWrite != nil, n.Transact != nil, n.TransactGet != nil,
	} {
		if has {
			ops++
		}
	}
	return ops
}

// Native returns a shard's reply as a client gets it.
func (r *Reply) Native(id uint64) api.NativeReply {
	return api.NativeReply{
		Id: id, Error: r.Error, Leader: r.Leader, Write: r.GetWrite(), Get: r.GetGet(), Scan: r.GetScan(),
		Query: r.GetQuery(), Changes: r.GetChanges(), Transact: r.GetTransact(), TransactGet: r.GetTransactGet(),
		BulkWrite: r.GetBulkWrite(), Proviso: r.Proviso,
	}
}
