package host

import (
	"os"
	"strconv"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/admission"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Large writes take turns for so long after another tenant's small one. A tenant is an account's use of one table.
	sharedFor = 2 * time.Second
	// A large write that has waited this long for its turn is refused.
	maxLargeWait = time.Second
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
	turns, write := &w.host.largeWrites, &admission.LargeWrite{Account: r.Account, Bytes: len(r.GetWrite().Fields)}
	var end func()
	end = func() {
		if drain > 0 && int(w.host.cfg.Logs.Backlog()) >= 256<<10 {
			w.lane.After(500*time.Microsecond, end)
			return
		}
		turns.End(write)
	}
	begin := func() {
		if waiting := r; waiting != nil {
			r = nil
			began := w.lane.Now()
			waiting.BeforeAnswer(func() {
				if restPercent == 0 {
					end()
				} else {
					w.lane.After((w.lane.Now()-began)*time.Duration(restPercent)/100, end)
				}
			})
			w.lane.After(time.Duration(turnMillis)*time.Millisecond, end)
			w.replicas.Serve(id, waiting)
		}
	}
	w.lane.After(min(maxLargeWait, r.Deadline-w.lane.Now()), func() {
		if waiting := r; waiting != nil {
			r = nil
			end()
			waiting.Fail(shard.Overloaded(w.lane.Rand(), "node %d has too many large writes", w.host.cfg.Node))
		}
	})
	write.Begin = func() { w.lane.Post(begin) }
	turns.Add(write)
}

// mustTakeTurn reports whether a request is a large write, and another tenant has lately made a small one.
func (w *worker) mustTakeTurn(id api.ShardID, req *wire.Request) bool {
	h, write := w.host, req.GetWrite()
	if write == nil {
		return false
	}
	if len(write.Fields) < admission.LargeWriteBytes {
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

var restPercent, _ = strconv.Atoi(os.Getenv("REST"))
var turnMillis, _ = strconv.Atoi(os.Getenv("TURN"))
var drain, _ = strconv.Atoi(os.Getenv("DRAIN"))
