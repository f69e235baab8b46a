package wire

import "github.com/ledgerline/ledgerline/api"

// FromNative returns what a client asks of a shard. For a ping, that is nothing.
func FromNative(native *api.NativeRequest) (*Request, *api.Error) {
	all := &struct { // The usual operations are allocated with the request.
		request Request
		write   Request_Write
		get     Request_Get
		query   Request_Query
	}{write: Request_Write{native.Write}, get: Request_Get{native.Get}, query: Request_Query{native.Query}}
	req := &all.request
	req.CatalogVersion, req.TimeoutMs, req.NextHop = native.CatalogVersion, native.TimeoutMs, native.NextHop
	ops := 0
	if native.Write != nil {
		req.Op, ops = &all.write, ops+1
	}
	if native.Get != nil {
		req.Op, ops = &all.get, ops+1
	}
	if native.Scan != nil {
		req.Op, ops = &Request_Scan{Scan: native.Scan}, ops+1
	}
	if native.Query != nil {
		req.Op, req.Attester, ops = &all.query, native.Attester, ops+1
	}
	if native.Changes != nil {
		req.Op, ops = &Request_Changes{Changes: native.Changes}, ops+1
	}
	if native.Load != nil {
		req.Op, ops = &Request_Load{Load: native.Load}, ops+1
	}
	if native.BulkWrite != nil {
		req.Op, ops = &Request_BulkWrite{BulkWrite: native.BulkWrite}, ops+1
	}
	if native.Transact != nil {
		req.Op, ops = &Request_Transact{Transact: native.Transact}, ops+1
	}
	if native.TransactGet != nil {
		req.Op, ops = &Request_TransactGet{TransactGet: native.TransactGet}, ops+1
	}
	switch {
	case ops == 0:
		return nil, nil
	case ops > 1:
		return nil, api.Errorf(api.Error_INVALID, "a request must hold one operation, not %d", ops)
	case native.Shard <= api.CatalogShard:
		return nil, api.Errorf(api.Error_INVALID, "shard %d holds no records", native.Shard)
	}
	return req, nil
}

// Native returns a shard's reply as a client gets it.
func (r *Reply) Native(id uint64) api.NativeReply {
	return api.NativeReply{
		Id: id, Error: r.Error, Leader: r.Leader, Write: r.GetWrite(), Get: r.GetGet(), Scan: r.GetScan(),
		Query: r.GetQuery(), Changes: r.GetChanges(), Transact: r.GetTransact(), TransactGet: r.GetTransactGet(),
		BulkWrite: r.GetBulkWrite(), Proviso: r.Proviso,
	}
}
