package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const pollInterval = 100 * time.Millisecond

// settle waits until nothing is amiss, and fails the schedule if that takes too long.
func (w *world) settle(when string) bool {
	copies := w.watchCopies()
	if w.resharding != nil {
		w.resharding.watch = copies
	}
	// While clients write, a single look may meet the mark of a write under way, and each step brings shards that have no leader yet.
	var onlyCopyingAt time.Duration
	for deadline := w.now + settleTimeout; w.err == nil; w.sleep(pollInterval) {
		reports := w.reports()
		problem := w.problem(reports, func(*api.Table) bool { return false })
		if problem == "" {
			return true
		}
		if w.now > deadline-settleTimeout+patience {
			var refusal string
			var hopeless bool
			if w.rescue == nil {
				refusal = w.playOperator(reports)
			} else if refusal, hopeless = w.rescue(reports); hopeless {
				return false
			}
			problem = cmp.Or(refusal, problem)
			w.mendDuplicates()
			w.renewRetired(reports)
			w.settleDisputes(reports)
		}
		unexcused := w.problem(reports, copies.excuses)
		if unexcused == "" {
			onlyCopyingAt = w.now
		} else if onlyCopyingAt > deadline {
			problem = unexcused
		}
		if w.now > max(deadline, onlyCopyingAt+copyGrace) {
			w.tellReplicas(reports)
			w.fail("the cluster does not settle %s: %s%s", when, problem, copies.stalls())
		}
	}
	return false
}

// rest waits until the catalog has not changed for as long as a healthy index may lag.
func (w *world) rest() {
	deadline := w.now + settleTimeout
	for version := uint64(0); version != w.view.Version && w.settle("for good"); w.sleep(healthyLag) {
		if version = w.view.Version; w.now > deadline {
			w.fail("the catalog keeps changing")
		}
	}
}

// awaitAway lets the catalog notice the machines that are lost for good. That moves
// leaders, and lag is rightly unknown for a moment, so it must not happen during the audit.
func (w *world) awaitAway() {
	unnoticed := func(m *machine) bool {
		node := w.view.Node(m.disk.node)
		return m.held > 0 && node != nil && node.State == api.Node_ACTIVE
	}
	w.await("lost machines to be marked away", func() bool { return !slices.ContainsFunc(w.machines, unnoticed) })
}

func (w *world) processes() (running []*process) {
	for _, m := range w.machines {
		if m.process != nil {
			running = append(running, m.process)
		}
	}
	return running
}

func (w *world) reports() (all []*wire.Report) {
	for _, p := range w.processes() {
		reports, _ := p.host.Reports()
		all = append(all, reports...)
	}
	return all
}

// problem names one thing that is amiss, if there is any, other than the resharding of a table that is excused.
func (w *world) problem(reports []*wire.Report, excused func(*api.Table) bool) string {
	if w.now < w.stalledUntil {
		return "links are still stalled"
	}
	for _, m := range w.machines {
		switch p := m.process; {
		case m.held > 0:
		case p == nil:
			return fmt.Sprint(m, " cannot join")
		case p.host.View().Version != w.view.Version || w.now < p.thawAt:
			return fmt.Sprint(m, " has an old view")
		}
	}
	for _, s := range w.view.Shards() {
		if problem := w.shardProblem(s, reports); problem != "" {
			return fmt.Sprintf("shard %d %s (%v)", s.Id, problem, s)
		}
	}
	if orphans := w.orphans(reports); len(orphans) > 0 {
		return fmt.Sprintf("shards %v wait for parents that are gone", orphans)
	}
	for _, t := range w.view.Tables() {
		if t.Dropping {
			return fmt.Sprintf("table %s is being dropped", t.Name)
		}
		if problem := w.reshardProblem(t); problem != "" && !excused(t) {
			return problem
		}
		for _, x := range t.Indexes {
			if x.State != api.Index_READY && x.State != api.Index_FAILED {
				return fmt.Sprintf("index %s is %v", x.Name, x.State)
			}
			if topology.AwaitsMending(x) {
				return fmt.Sprintf("index %s has duplicates", x.Name)
			}
			if x.Replaces != 0 || x.State == api.Index_READY && x.WantedShards != 0 {
				return fmt.Sprintf("index %s is being resharded", x.Name)
			}
		}
	}
	if w.altering > 0 || w.givingUp || w.view.Version < w.altered {
		return "a change to the catalog gets no answer"
	}
	return ""
}

func (w *world) shardProblem(s *api.Shard, reports []*wire.Report) string {
	var leader *wire.Report
	for _, r := range reports {
		switch {
		case r.Shard != s.Id:
		case r.Term == 0:
			return fmt.Sprint("waits to rejoin, for nodes ", r.WaitingFor)
		case r.Term > leader.GetTerm():
			leader = r
		}
	}
	switch {
	case leader == nil:
		return "has no leader"
	case leader.Consistency.GetNoMajority():
		return "is in dispute"
	case int(leader.HealthyReplicas) < min(s.WantedReplicas(), len(w.processes())):
		return fmt.Sprint("has only ", leader.HealthyReplicas, " healthy replicas")
	case len(w.processes()) > s.WantedReplicas() && // Otherwise a replica may have nowhere to go.
		slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Leaving }):
		return "does not finish its move"
	case len(w.processes()) == s.WantedReplicas() && slices.ContainsFunc(s.Members, w.leavesActiveNode):
		return "does not call off its move"
	case w.truths[s.Id].leaders[leader.Term].node != s.PreferredLeader && w.processOf(s.PreferredLeader) != nil:
		return "does not hand over to its preferred leader"
	case leader.Index.GetIntents() > uint64(*cmp.Or(w.claiming, new(0))):
		return fmt.Sprint("keeps ", leader.Index.Intents, " intents")
	case w.openTransactions(s.Id, leader.Term) > 0:
		return "has transactions that do not end"
	}
	return ""
}

func (w *world) leavesActiveNode(m *api.Member) bool {
	return m.Leaving && w.view.Node(m.Node).GetState() == api.Node_ACTIVE
}

// sumUp counts what the schedule came to.
func (w *world) sumUp() {
	for _, p := range w.processes() {
		w.count(p.host.Stats())
	}
	for _, r := range w.reports() {
		w.stats.Spreads += len(r.Index.GetSpreads())
	}
	if w.view.Shard(api.CatalogShard).GetReplicasByDefault() {
		w.stats.CatalogsGrown++
	}
	for _, s := range w.view.Shards() {
		for _, m := range s.Members {
			if !slices.ContainsFunc(s.Founders, func(f *api.Member) bool { return f.Replica == m.Replica }) {
				w.stats.Moves++
			}
		}
	}
	for _, t := range w.view.Tables() {
		for _, x := range t.Indexes {
			if x.Definition.Shards != x.CreatedShards {
				w.stats.Shadows++
			}
		}
	}
	for _, op := range w.history.Ops {
		if op.Table == richName {
			w.stats.Rich.count(op)
			continue
		}
		if op.Table == randomName {
			w.stats.Random.count(op)
			continue
		}
		if w.stats.Calls++; op.Answered() {
			w.stats.Answered++
		}
	}
}
