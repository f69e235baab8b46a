package host

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/admission"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Large writes are spaced out for so long after another tenant's small one. A tenant is an account's use of one table.
const sharedFor = 2 * time.Second

// smallWrite is the last one that a lane was given. Its fields may be read from different writes, which does no harm.
type smallWrite struct {
	account, shard atomic.Uint64
	until          atomic.Int64
}

// serveInTime gives a client's request to its replica, at once unless it is a large write.
func (w *worker) serveInTime(id api.ShardID, r *shard.Request) {
	switch wait, ok := w.spaceOut(id, r.Request); {
	case !ok:
		r.Fail(shard.Overloaded(w.lane.Rand(), "node %d has too many large writes of this caller", w.host.cfg.Node))
	case wait == 0:
		w.replicas.Serve(id, r)
	default:
		w.lane.After(min(wait, r.Deadline-w.lane.Now()), func() { w.replicas.Serve(id, r) })
	}
}

// spaceOut returns how long a request should wait for the sake of other tenants, or false if it is to be refused.
func (w *worker) spaceOut(id api.ShardID, req *wire.Request) (wait time.Duration, ok bool) {
	h, write := w.host, req.GetWrite()
	if write == nil {
		return 0, true
	}
	if len(write.Fields) < admission.LargeWriteBytes {
		w.lastSmall.account.Store(req.Account)
		w.lastSmall.shard.Store(uint64(id))
		w.lastSmall.until.Store(int64(w.lane.Now() + sharedFor))
		return 0, true
	}
	now, view := w.lane.Now(), h.View()
	tableOf := func(id api.ShardID) api.TableID { return view.Shard(id).GetTable() }
	servesAnother := func(w *worker) bool {
		last := &w.lastSmall
		return now < time.Duration(last.until.Load()) &&
			(last.account.Load() != req.Account || tableOf(api.ShardID(last.shard.Load())) != tableOf(id))
	}
	if !slices.ContainsFunc(h.workers, servesAnother) {
		return 0, true
	}
	return h.largeWrites.Book(now, req.Account, len(write.Fields))
}
