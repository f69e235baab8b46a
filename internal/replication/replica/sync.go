package replica

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// maxSpareWaiters is more than a lane has submissions in flight, unless its disk stalls.
const maxSpareWaiters = 16

// syncWaiters is what waits for one of a lane's submissions to the log. The lane uses it again once it has resumed.
type syncWaiters struct {
	entries                []fastEntry
	calls                  []func()
	submittedAt, durableAt time.Duration
	// done runs on the log's syncer, and sets durable.
	done    func()
	durable atomic.Bool
}

func (s *Set) newSyncWaiters() *syncWaiters {
	if last := len(s.spareWaiters) - 1; last >= 0 {
		w := s.spareWaiters[last]
		s.spareWaiters = s.spareWaiters[:last]
		return w
	}
	w := &syncWaiters{}
	resume := s.resumeSynced
	w.done = func() {
		w.durableAt = s.Lane.Now()
		w.durable.Store(true)
		s.Lane.Post(resume)
	}
	return w
}

// AfterSync calls f once all that this lane has written to the log is durable.
func (s *Set) AfterSync(f func()) { s.unsynced.calls = append(s.unsynced.calls, f) }

// submit hands a turn's writes to the log.
func (s *Set) submit() {
	switch w := s.unsynced; {
	case len(w.entries) > 0 || len(w.calls) > 0:
		s.unsynced = s.newSyncWaiters()
		w.submittedAt, s.submitted = s.Lane.Now(), append(s.submitted, w)
		s.Logs.Submit(w.done)
	case s.Logs.Pending():
		s.Logs.Submit(nil)
	}
}

// resumeSynced is also called at the end of each turn. A busy lane's turn takes about as long as a sync, so most syncs
// end during one. Their acknowledgements and answers then leave with it, and not a whole cycle later.
func (s *Set) resumeSynced() {
	for len(s.submitted) > 0 && s.submitted[0].durable.Load() {
		s.resume(fifo.Pop(&s.submitted))
	}
}

// resume takes the fast path's entries first. A replica that has left that path cannot enter it again until its
// call has run, so it never hears of an entry from an earlier stay there.
func (s *Set) resume(w *syncWaiters) {
	s.Lane.Causes().Wait(cause.Replication, cause.LogSync, s.Lane.Now()-w.submittedAt)
	hLogged.Add(w.durableAt-w.submittedAt, int64(len(w.entries)))
	hResume.Add(s.Lane.Now()-w.durableAt, int64(len(w.entries)))
	for _, e := range w.entries {
		e.synced()
		s.Lane.Yield()
	}
	for _, f := range w.calls {
		f()
	}
	clear(w.entries)
	w.durable.Store(false)
	w.entries, w.calls = w.entries[:0], nil
	if len(s.spareWaiters) < maxSpareWaiters {
		s.spareWaiters = append(s.spareWaiters, w)
	}
}
