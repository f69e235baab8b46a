package workload

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Store is a way to reach a cluster. The Go client is one.
type Store interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Get(context.Context, *api.GetRequest) (*api.GetReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
	Transact(context.Context, *api.TransactRequest) (*api.TransactReply, error)
	TransactGet(context.Context, *api.TransactGetRequest) (*api.TransactGetReply, error)
}

// Caller is one client whose every call goes into a history. A call is bounded
// by its timeout alone, so that stopping a run leaves no call unrecorded.
type Caller struct {
	Name    string
	Store   Store
	Timeout time.Duration
	Audit   bool
	Now     func() time.Duration
	Record  func(*history.Op)
}

// Write sends one try of a write.
func (c *Caller) Write(req *api.WriteRequest) *history.Op {
	return recorded(c, c.Store.Write, history.Write, req)
}

// Transact sends one try of a transaction, and returns what became of each part.
func (c *Caller) Transact(req *api.TransactRequest) []*history.Op {
	call, reply, err := timed(c, c.Store.Transact, req)
	return c.recordAll(history.Transact(call, req, reply, err))
}

// TransactGet reads some records at one instant. No other call may have the id.
func (c *Caller) TransactGet(id string, req *api.TransactGetRequest) []*history.Op {
	call, reply, err := timed(c, c.Store.TransactGet, req)
	return c.recordAll(history.TransactGet(call, id, req, reply, err))
}

func (c *Caller) recordAll(ops []*history.Op) []*history.Op {
	for _, op := range ops {
		c.Record(op)
	}
	return ops
}

// Get reads a record.
func (c *Caller) Get(table string, key history.Record) *history.Op {
	return recorded(c, c.Store.Get, history.Get, &api.GetRequest{Table: table, Key: key.Encode()})
}

// Query reads one page.
func (c *Caller) Query(req *api.QueryRequest) *history.Op {
	return recorded(c, c.Store.Query, history.Query, req)
}

// Pages follows a query's cursor to the last page, or to a failure.
func (c *Caller) Pages(req *api.QueryRequest) {
	for op := c.Query(req); op.Cursor != ""; op = c.Query(req) {
		req.Cursor = op.Cursor
	}
}

// PagesAndBack follows a query's cursors to its last page, and then back to its first.
func (c *Caller) PagesAndBack(req *api.QueryRequest) {
	back := false
	for more := true; more; more = req.Cursor != "" {
		call, reply, err := timed(c, c.Store.Query, req)
		c.recordAll([]*history.Op{history.Query(call, req, reply, err)})
		req = req.CloneVT()
		req.Cursor = reply.GetCursor()
		if back = back || req.Cursor == ""; back {
			req.Cursor = reply.GetPreviousCursor()
		}
	}
}

// Scan reads a whole table, in pages of the given size.
func (c *Caller) Scan(table string, limit uint32) *history.Op {
	all := func(_ context.Context, table string) ([]*api.ScanReply, error) {
		return c.scanPages(&api.ScanRequest{Table: table, Limit: limit})
	}
	return recorded(c, all, history.Scan, table)
}

// ScanIndex does the same with an index.
func (c *Caller) ScanIndex(name *api.IndexName, limit uint32) *history.Op {
	all := func(_ context.Context, req *api.ScanRequest) ([]*api.ScanReply, error) { return c.scanPages(req) }
	describe := func(call history.Call, _ *api.ScanRequest, pages []*api.ScanReply, err error) *history.Op {
		return history.IndexScan(call, name.Table, name.Index, pages, err)
	}
	return recorded(c, all, describe, &api.ScanRequest{Table: name.Table, Index: name.Index, Limit: limit})
}

func (c *Caller) scanPages(req *api.ScanRequest) (pages []*api.ScanReply, _ error) {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), c.Timeout)
		page, err := c.Store.Scan(ctx, req)
		cancel()
		if pages = append(pages, page); err != nil || len(page.Cursor) == 0 {
			return pages, err
		}
		req.Cursor = page.Cursor
	}
}

type batchWriter = func(context.Context, *api.BatchWriteRequest) (*api.BatchWriteReply, error)

func (c *Caller) batchWrite(send batchWriter, batch *api.BatchWriteRequest) (ops []*history.Op) {
	call, reply, err := timed(c, send, batch)
	for i, req := range batch.Writes {
		result, err := resultAt(reply.GetResults(), i, err)
		ops = append(ops, history.Write(call, req, result.GetReply(), err))
		c.Record(ops[i])
	}
	return ops
}

func (c *Caller) batchGet(node oneNode, batch *api.BatchGetRequest) {
	call, reply, err := timed(c, node.batchGet, batch)
	for i, req := range batch.Gets {
		result, err := resultAt(reply.GetResults(), i, err)
		c.Record(history.Get(call, req, result.GetReply(), err))
	}
}

// resultAt returns what became of one call of a batch, which may have failed as a whole.
func resultAt[Result interface{ GetError() *api.Error }](results []Result, i int, whole error) (result Result, err error) {
	if whole != nil {
		return result, whole
	}
	if refusal := results[i].GetError(); refusal != nil {
		return result, refusal
	}
	return results[i], nil
}

func timed[Request, Reply any](c *Caller, send func(context.Context, Request) (Reply, error), req Request) (history.Call, Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	call := history.Call{Client: c.Name, Audit: c.Audit, Sent: c.Now()}
	reply, err := send(ctx, req)
	call.Done = c.Now()
	return call, reply, err
}

func recorded[Request, Reply any](c *Caller, send func(context.Context, Request) (Reply, error),
	describe func(history.Call, Request, Reply, error) *history.Op, req Request,
) *history.Op {
	call, reply, err := timed(c, send, req)
	op := describe(call, req, reply, err)
	c.Record(op)
	return op
}
