package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Large writes take turns for so long after another tenant's small one. A tenant is an account's use of one table.
	sharedFor = 2 * time.Second
	// A large write that has waited this long for its turn is refused, or for half of its time. It needs the rest to commit.
	maxLargeWait = time.Second
	// A turn waits for its write's answer, but not for that of a distant or dead shard.
	turnAwaitsAnswer = 12 * time.Millisecond
	// It then waits for the log to be rid of large writes, which may be those of other nodes. That leaves gaps in which
	// small writes find the disk free. The wait is bounded, since a flood of small writes also keeps the log full.
	turnAwaitsLog, logPoll = 50 * time.Millisecond, 500 * time.Microsecond
)

// smallWrite is the last one that a lane was given. Its fields may be read from different writes, which does no harm.
type smallWrite struct {
	account, shard atomic.Uint64
	until          atomic.Int64
}

// serveInTime gives a client's request to its replica, at once unless it is a large write.
func (w *worker) serveInTime(id api.ShardID, r *shard.Request) {
	if w.mustTakeTurn(id, r.Request) {
		w.serveInTurn(id, r)
	} else {
		w.replicas.Serve(id, r)
	}
}

// serveInTurn lets go of the request once that is served or refused, or the timers would keep its bytes alive.
func (w *worker) serveInTurn(id api.ShardID, r *shard.Request) {
	turns, write := &w.host.largeWrites, &sched.LargeWrite{Account: r.Account, Bytes: len(r.GetWrite().Fields)}
	since := w.lane.Now()
	begin := func() {
		if waiting := r; waiting != nil {
			r = nil
			w.lane.Causes().Wait(cause.Write, cause.LargeWrites, w.lane.Now()-since)
			end := sync.OnceFunc(func() { w.endTurn(write, w.lane.Now()+turnAwaitsLog) })
			waiting.BeforeAnswer(end)
			w.lane.After(turnAwaitsAnswer, end)
			w.replicas.Serve(id, waiting)
		}
	}
	w.lane.After(min(maxLargeWait, (r.Deadline-since)/2), func() {
		if waiting := r; waiting != nil {
			r = nil
			turns.End(write)
			waiting.Fail(shard.Overloaded(w.lane, cause.Write, cause.LargeWrites, "node %d has too many large writes", w.host.cfg.Node))
		}
	})
	write.Begin = func() { w.lane.Post(begin) }
	turns.Add(write)
}

// endTurn ends a write's turn once the log has little left to sync, or at the latest at some time.
func (w *worker) endTurn(write *sched.LargeWrite, latest time.Duration) {
	if w.host.cfg.Logs.Backlog() >= sched.LargeWindowBytes && w.lane.Now() < latest {
		w.lane.After(logPoll, func() { w.endTurn(write, latest) })
	} else {
		w.host.largeWrites.End(write)
	}
}

// mustTakeTurn reports whether a request is a large write, and another tenant has lately made a small one.
func (w *worker) mustTakeTurn(id api.ShardID, req *wire.Request) bool {
	h, write := w.host, req.GetWrite()
	if write == nil {
		return false
	}
	if len(write.Fields) < sched.LargeWriteBytes {
		w.lastSmall.account.Store(req.Account)
		w.lastSmall.shard.Store(uint64(id))
		w.lastSmall.until.Store(int64(w.lane.Now() + sharedFor))
		return false
	}
	now, view := w.lane.Now(), h.View()
	tableOf := func(id api.ShardID) api.TableID { return view.Shard(id).GetTable() }
	servesAnother := func(w *worker) bool {
		last := &w.lastSmall
		return now < time.Duration(last.until.Load()) &&
			(last.account.Load() != req.Account || tableOf(api.ShardID(last.shard.Load())) != tableOf(id))
	}
	return slices.ContainsFunc(h.workers, servesAnother)
}
