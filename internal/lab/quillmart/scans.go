package quillmart

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// The calls in this file read whole tables and indexes, for audits.

const (
	scanRows = 1000
	// A table is scanned in segments, some at once and in random order. In the same order, all the parts of a run
	// would crowd onto the same few shards.
	scanners = 12
)

// pagesRead shows a call that is refused that the audit as a whole still advances.
var pagesRead atomic.Int64

// EachListed visits all of a merchant's open orders as the index has them, oldest first.
func (s Shop) EachListed(ctx context.Context, merchant int64, visit func(Order)) error {
	return s.eachRow(ctx, openOrders(merchant), s.Opened, visit)
}

// Period holds the orders that were created at From or later, and before To.
type Period struct{ From, To int64 }

// EachListedIn is EachListed for the orders of a period.
func (s Shop) EachListedIn(ctx context.Context, merchant int64, p Period, visit func(Order)) error {
	return s.eachRow(ctx, p.bound(openOrders(merchant)), s.Opened, visit)
}

func (p Period) bound(query *api.QueryRequest) *api.QueryRequest {
	query.Lower = &api.Bound{Fields: intDoc("created_at", p.From)}
	query.Upper = &api.Bound{Fields: intDoc("created_at", p.To), Exclusive: true}
	return query
}

// EachWithStatus visits a period's orders of one status as the index by status has them, oldest first.
func (s Shop) EachWithStatus(ctx context.Context, status string, p Period, visit func(Order)) error {
	return s.eachRow(ctx, p.bound(&api.QueryRequest{Table: Orders, Index: ByStatus, Match: statusDoc(status)}), time.Time{}, visit)
}

// eachRow visits the rows of a query. Unless since is zero, it takes only pages that have every write until then.
func (s Shop) eachRow(ctx context.Context, query *api.QueryRequest, since time.Time, visit func(Order)) error {
	for cursor := ""; ; {
		var reply *api.QueryReply
		err := persistAmong(ctx, &pagesRead, func() (err error) {
			req := query.CloneVT()
			req.Limit, req.Cursor = scanRows, cursor
			allowed := time.Since(since).Milliseconds()
			reply, err = s.Cluster.Query(ctx, req)
			if err == nil && !since.IsZero() && (reply.LagMs == nil || int64(*reply.LagMs) > allowed) {
				return api.Errorf(api.Error_UNAVAILABLE, "the index may still lack writes from before this run")
			}
			return err
		})
		pagesRead.Add(1)
		for _, doc := range reply.GetRecords() {
			visit(parseOrder(doc))
		}
		if cursor = reply.GetCursor(); cursor == "" {
			return err
		}
	}
}

// Order returns an order as the table has it, or one with id 0.
func (s Shop) Order(ctx context.Context, id int64) (found Order, err error) {
	err = s.eachRow(ctx, &api.QueryRequest{Table: Orders, Match: record.Doc(nil).With("id", orderKey(id, s.UUIDs))}, time.Time{}, func(o Order) { found = o })
	return found, err
}

// Account returns an account as the table has it, or one with id 0.
func (s Shop) Account(ctx context.Context, id int64) (found Account, err error) {
	err = Persist(ctx, func() error {
		reply, err := s.Cluster.Query(ctx, &api.QueryRequest{Table: Accounts, Match: intDoc("id", id)})
		for _, doc := range reply.GetRecords() {
			found = parseAccount(doc)
		}
		return err
	})
	return found, err
}

// EachAccount visits every account in the table, one at a time and in no order. Each has its id and its email.
func (s Shop) EachAccount(ctx context.Context, visit func(Account)) error {
	return s.EachAccountOf(ctx, Whole, visit)
}

// EachAccountOf is EachAccount for one share of the table. That goes by where an account is stored, and not by who wrote it.
func (s Shop) EachAccountOf(ctx context.Context, share Part, visit func(Account)) error {
	req := &api.ScanRequest{Table: Accounts, Project: []string{"id", "email"}, Segments: s.Layout.AccountShards}
	return scan(ctx, s.Cluster, req, share, parseAccount, func(a, _ Account) { visit(a) })
}

// EachEmailOf is EachAccountOf for a share of the index by email. Entries with one email follow each other there,
// so each comes with the one before it.
func (s Shop) EachEmailOf(ctx context.Context, share Part, visit func(entry, before Account)) error {
	// The scan of a unique index reads each row at its base shard, a few at a time, so one reader cannot keep a shard busy.
	const readersPerShard = 16
	req := &api.ScanRequest{
		Table: Accounts, Index: ByEmail, Inexact: true, Project: []string{"id", "email"}, Segments: readersPerShard * s.Layout.EmailShards,
	}
	return scan(ctx, s.Cluster, req, share, parseAccount, visit)
}

// EachOrder is EachAccount for orders. Each has its id, its merchant and its status.
func (s Shop) EachOrder(ctx context.Context, visit func(Order)) error {
	return s.EachOrderOf(ctx, Whole, visit)
}

// EachOrderOf is EachAccountOf for orders.
func (s Shop) EachOrderOf(ctx context.Context, share Part, visit func(Order)) error {
	req := &api.ScanRequest{Table: Orders, Project: []string{"id", "merchant_id", "status"}, Segments: s.Layout.OrderShards}
	return scan(ctx, s.Cluster, req, share, parseOrder, func(o, _ Order) { visit(o) })
}

// scan reads a share of a request's segments. Those should be the shards, since a shard passes over all of its rows for
// each segment that it has some of. It parses many pages at once, but visits one row at a time, with the one before it.
func scan[T any](
	ctx context.Context, cluster Cluster, whole *api.ScanRequest, share Part,
	parse func(record.Doc) T, visit func(row, before T),
) error {
	var visiting sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanners)
	for _, segment := range rand.Perm(max(int(whole.Segments), 1)) {
		if !share.Owns(int64(segment)) {
			continue
		}
		group.Go(func() error {
			var page []T
			var before T
			for cursor := []byte(nil); ; page = page[:0] {
				var reply *api.ScanReply
				err := persistAmong(ctx, &pagesRead, func() (err error) {
					req := whole.CloneVT()
					req.Segment, req.Limit, req.Cursor = uint32(segment), scanRows, cursor
					reply, err = cluster.Scan(ctx, req)
					return err
				})
				if err != nil {
					return err
				}
				pagesRead.Add(1)
				for _, doc := range reply.GetRecords() {
					page = append(page, parse(doc))
				}
				visiting.Lock()
				for _, row := range page {
					visit(row, before)
					before = row
				}
				visiting.Unlock()
				if cursor = reply.GetCursor(); len(cursor) == 0 {
					return nil
				}
			}
		})
	}
	return group.Wait()
}
