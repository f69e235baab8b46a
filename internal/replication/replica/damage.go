package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/replication/mend"
)

// What damage costs a replica depends on what it has lost.
//
//   - Entries that its state has applied cost nothing. The log forgets them.
//   - Without other entries it is damaged, until package mend has got them back from the other replicas.
//   - Without its state, or perhaps its vote, it is damaged until a leader has brought it up to date. Meanwhile one
//     that may have forgotten something too counts its answer only if some log reaches as far as its own did.

// Damage to what was written after the last summaries may concern any replica of the node.
const summaryInterval = time.Second

// summariesPerStep keeps the summaries of idle replicas to about 100 KB of log a second.
const summariesPerStep = 1000

// align makes the log go on from the state. After a crash it already does.
func (r *replica) align() {
	end := mend.KnownEnd(r.log)
	whole := r.log.Align(r.applied.Index, uint64(r.applied.Term))
	_, holed := r.log.Hole()
	alone := r.set.holdsOnlyCopy(r.shard)
	acceptsLoss := alone && r.meta.Damaged() && r.set.AcceptLoss
	if whole && !holed && !acceptsLoss {
		return
	}
	if alone {
		r.goOnAlone()
		return
	}
	if end != nil && (end.Term < r.applied.Term || end.Index < r.applied.Index) {
		end = nil // The log is older than the state, so it may have gone on further than either.
	}
	r.noteDamage("this replica has lost entries, votes or state, and gets them from the others",
		"applied", r.applied.Index, "log_kept_through", r.log.LastIndex(), "log_ended_at", end.GetIndex())
	r.meta.MarkDamaged(end)
	mend.RestoreCommit(r.log, logFacts{r}.ChangesAfter(r.applied.Index))
	r.meta.Store()
}

func (r *replica) noteDamage(what string, details ...any) {
	r.logger.Error(what, details...)
	r.set.Counters.Damage.Add(1)
}

// Damaged counts the replicas that have yet to get back what they have lost.
func (s *Set) Damaged() (count uint32) {
	for _, r := range s.awake {
		if !r.closed && r.meta.Damaged() {
			count++
		}
	}
	return count
}

// summaries paces a lane's summaries. They end two rounds after the node's last entry,
// so that an idle node writes none, and damage to one round leaves the other.
// With very many replicas a round takes several steps that each cover an equal share of the replicas.
type summaries struct {
	set             *Set
	dueAt           time.Duration
	appended        uint64
	step, stepsLeft int
}

func (pace *summaries) tick() {
	s, now := pace.set, pace.set.Lane.Now()
	if now < pace.dueAt {
		return
	}
	pace.dueAt = now + summaryInterval
	steps := 1 + len(s.replicas)/summariesPerStep
	if appended := s.Logs.Appended(); appended != pace.appended {
		pace.appended, pace.stepsLeft = appended, 2*steps
	}
	if pace.stepsLeft == 0 {
		return
	}
	pace.step, pace.stepsLeft = (pace.step+1)%steps, pace.stepsLeft-1
	for i := pace.step; i < len(s.replicas); i += steps {
		s.replicas[i].log.Summarize()
	}
}
