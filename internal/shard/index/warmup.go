package index

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/ingest"
)

// While a source may be down, a new leader waits only until no further source has answered for firstAnswersWait,
// and for maxFirstAnswersWait in all.
const firstAnswersWait, maxFirstAnswersWait = 30 * time.Millisecond, 250 * time.Millisecond

// warmUp holds the pages of a leader that has just been elected or woken, until its sources have answered. Before that
// it could not report a healthy lag, and would check every row, which delays those very answers.
type warmUp struct {
	ingest    *ingest.Ingester
	term      shard.Term
	electedAt time.Duration
	// held is bounded by the open requests. None of its pages has to go on before nextDue.
	held    []heldPage
	nextDue time.Duration
}

type heldPage struct {
	due    time.Duration
	resume func()
}

// lasts reports whether a page that arrives now should be held.
func (w *warmUp) lasts() bool { return w.awaitsFirstAnswers() || w.ingest.Waking() }

// awaitsFirstAnswers reports whether the first answers of the term are still worth waiting for.
//
// Leaders also change while nothing is down, as when a slow node hands over. A source that answers within P5's lag is
// healthy, so a page must wait for it then.
func (w *warmUp) awaitsFirstAnswers() bool {
	now := w.term.Now()
	if now >= w.electedAt+ingest.HealthyLag || w.ingest.Lag() != freshness.Unknown {
		return false
	}
	briefly := min(max(w.electedAt, w.ingest.FirstAnswerAt())+firstAnswersWait, w.electedAt+maxFirstAnswersWait)
	return now < briefly || !w.term.HasReplicaDown(w.ingest.FirstUnheard())
}

// hold leaves a page a quarter of its time, in which to check its rows. Thousands may wait, so they share one timer.
func (w *warmUp) hold(req *shard.Request, resume func()) {
	w.add(heldPage{due: req.Deadline - (req.Deadline-w.term.Now())/4, resume: resume})
}

func (w *warmUp) add(page heldPage) {
	if w.held = append(w.held, page); len(w.held) == 1 {
		w.nextDue = page.due
		w.term.After(time.Millisecond, w.release)
	}
	w.nextDue = min(w.nextDue, page.due)
}

// release resumes all pages if the warm-up is over, and otherwise those that can wait no longer.
func (w *warmUp) release() {
	now, lasts := w.term.Now(), w.lasts()
	if lasts && now < w.nextDue {
		w.term.After(time.Millisecond, w.release)
		return
	}
	held := w.held
	ftrace.P("warm held=%d after=%d unheard=%d", len(held), (now - w.electedAt).Microseconds(), w.ingest.FirstUnheard())
	w.held = nil
	for _, page := range held {
		if lasts && now < page.due {
			w.add(page)
		} else {
			page.resume()
		}
	}
}
