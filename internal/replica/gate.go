package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/liveness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The restart rule. A replica cannot tell an old copy of its disk from the real
// one, so after every start it assumes that it has forgotten votes and entries.
//
//  1. Shut. It takes no part in Raft, and asks every other voter for its term
//     and last entry. Whatever it once voted for or acknowledged, one of them has.
//  2. Ajar. With all the answers it adopts the highest term, as if it had voted
//     in it. It now takes entries, but never campaigns, answers no client, and
//     votes only for a log that reaches the floor: the latest entry reported.
//  3. Whole. Its own log has reached the floor, and the gate is gone.
//
// If a voter is away, a pledge can stand in for its answer (pledge.go).
// Failing both, the shard waits, and reports for whom.
// model/restart.pml checks this rule.

const (
	gateAskInterval = 200 * time.Millisecond
	maxUnapplied    = 1024
)

type gate struct {
	ajar bool
	// By replica. Each answer given since this start is enough by itself, so the
	// lowest is kept: a reported entry that was not yet synced can vanish.
	answers map[uint64]*wire.GateAnswer
	// The newest group heard of.
	group *wire.Group
	// By the replica that last reported them.
	promoted map[uint64][]*wire.GroupChange
	askAt    time.Duration
}

// position is a place in a Raft log.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func reported(a *wire.GateAnswer) position { return position{a.LastTerm, a.LastIndex} }

func (g *gate) shut() bool { return g != nil && !g.ajar }

func (g *gate) floor() (floor position) {
	for _, a := range g.answers {
		if floor.before(reported(a)) {
			floor = reported(a)
		}
	}
	return floor
}

func (g *gate) hearOf(group *wire.Group) {
	if group.GetIndex() > g.group.GetIndex() {
		g.group = group.CloneVT()
	}
}

func (r *replica) newestGroup() *wire.Group {
	if r.gate.group.GetIndex() > r.applied.Group.Index {
		return r.gate.group
	}
	return r.applied.Group
}

// gateVoters returns the other voters of the newest group known, any that may have joined it, and one that has only just left.
func (r *replica) gateVoters() (others []*api.Member) {
	group, plan := r.newestGroup(), r.set.View().Shard(r.shard)
	voters := group.Voters
	if len(voters) == 0 {
		voters = plan.GetMembers()
	}
	dropped := func(m *api.Member, placementVersion uint64) bool {
		return plan != nil && plan.Version >= placementVersion && memberOf(plan.Members, m.Replica) == nil
	}
	add := func(m *api.Member, placementVersion uint64) {
		if dropped(m, placementVersion) {
			// It was removed and has deleted itself, though all who are left may have
			// forgotten that. The catalog's members include whoever took its place.
			others = r.addOthers(others, plan.Members...)
		} else {
			others = r.addOthers(others, m)
		}
		if r.replaced(m.Node) {
			others = r.addOthers(others, plan.GetMembers()...) // It cannot say whom it helped to promote.
		}
	}
	for _, v := range voters {
		add(v, group.PlacementVersion)
		for _, change := range r.gate.promoted[v.Replica] {
			add(change.Member, change.PlacementVersion)
		}
	}
	// It may not have applied its removal, and be campaigning with a vote that this disk has
	// forgotten. Once the removal is sealed its log is too short, and then the catalog drops it.
	if m := group.Removed; m != nil && !dropped(m, group.PlacementVersion) {
		others = r.addOthers(others, m)
	}
	return others
}

func (r *replica) addOthers(to []*api.Member, members ...*api.Member) []*api.Member {
	for _, m := range members {
		if m.Replica != r.id && memberOf(to, m.Replica) == nil {
			to = append(to, m)
		}
	}
	return to
}

// waitingFor returns the nodes whose answers are missing, or that are down with
// a log that this one has yet to reach. A store that is gone holds nothing that
// could still be learned.
func (r *replica) waitingFor() (nodes []uint32) {
	standIn := r.standIn()
	for _, v := range r.gateVoters() {
		answer := r.gate.answers[v.Replica]
		missing := answer == nil && !r.gate.ajar && v.Replica != standIn.GetFrom()
		ahead := r.gate.ajar && answer != nil && r.lastEntry().before(reported(answer)) && r.set.Peer(v.Node).Down
		if (missing || ahead) && !r.gone(v.Node) {
			nodes = append(nodes, v.Node)
		}
	}
	if len(nodes) == 1 && r.set.Peer(nodes[0]).Down && r.gate.shut() && r.neverVoted() {
		return nil
	}
	return nodes
}

// neverVoted reports whether a majority knows this replica only as a learner.
// Then no promotion of it has committed, and nothing that it said has counted.
func (r *replica) neverVoted() bool {
	voters, answered := r.newestGroup().Voters, 0
	for _, v := range voters {
		if r.gate.answers[v.Replica].GetGroup().GetIndex() > 0 {
			answered++
		}
	}
	for _, promoted := range r.gate.promoted {
		if slices.ContainsFunc(promoted, func(c *wire.GroupChange) bool { return c.Member.Replica == r.id }) {
			return false
		}
	}
	return memberOf(voters, r.id) == nil && answered > len(voters)/2
}

// gone reports whether to go on without a node's store. If this disk is known to
// be old as well, a write may have been on those two alone, so an operator decides.
//
// That a store is lost is not enough. It may have helped to promote voters of which
// an old disk knows nothing, and only a catalog from after the loss lists those.
// The catalog's own replicas cannot wait for one. They go by a loss that is still
// unrepaired, if it is the only one: had there been two, this disk would be old.
func (r *replica) gone(node uint32) bool {
	switch fate := r.set.Peer(node).Fate; {
	case fate == liveness.GivenUp:
		return true
	case r.set.oldDisk:
		return false
	case r.shard == api.CatalogShard && fate == liveness.Emptied && !r.replaced(node):
		return !slices.ContainsFunc(r.newestGroup().Voters, func(v *api.Member) bool {
			return v.Node != node && r.lost(v.Node) && !r.replaced(v.Node)
		})
	}
	return r.replaced(node)
}

// awaitsCatalog reports whether a store will be gone once the catalog says so, and needs no operator.
func (r *replica) awaitsCatalog(node uint32) bool {
	return r.shard != api.CatalogShard && r.lost(node) && !r.set.oldDisk
}

func (r *replica) replaced(node uint32) bool {
	return r.set.View().Node(node).GetState() == api.Node_REPLACED
}

// lost reports whether a node's store has been replaced or given up.
func (r *replica) lost(node uint32) bool {
	return r.set.Peer(node).Fate != 0 || r.replaced(node)
}

// lowerFloor forgets the logs that nobody can be brought up to any more.
func (r *replica) lowerFloor() {
	voters := r.gateVoters()
	maps.DeleteFunc(r.gate.answers, func(id uint64, _ *wire.GateAnswer) bool {
		v := memberOf(voters, id)
		return v == nil || r.gone(v.Node)
	})
}

func (r *replica) tickGate(now time.Duration) {
	if now >= r.gate.askAt {
		r.gate.askAt = now + gateAskInterval
		// The catalog's members too: this disk's voters may all have moved on.
		for _, m := range r.addOthers(r.gateVoters(), r.set.View().Shard(r.shard).GetMembers()...) {
			query := &wire.GateQuery{From: r.id, To: m.Replica, Run: r.set.Run, PlacementVersion: r.newestGroup().PlacementVersion}
			r.send(m.Node, &wire.Envelope{Body: &wire.Envelope_GateQuery{GateQuery: query}})
		}
		if r.gate.ajar {
			r.lowerFloor()
		}
	}
	r.tryGate()
}

func (r *replica) answerGate(from uint32, q *wire.GateQuery) {
	r.pledges.ticket = r.unique() // No pledge of the asker's last run may arrive after this answer.
	r.flush()                     // The log must hold all that Raft does.
	status := r.raft.BasicStatus()
	if unapplied := status.GetCommit() - r.applied.Index; unapplied > maxUnapplied || unapplied > 0 && r.gate.shut() {
		return // It is still replaying its log, and will be asked again.
	}
	answer := r.state()
	answer.Run, answer.Pledge = q.Run, r.pledges.held[q.From]
	r.send(from, &wire.Envelope{Body: &wire.Envelope_GateAnswer{GateAnswer: answer}})
}

func (r *replica) state() *wire.GateAnswer {
	state := &wire.GateAnswer{From: r.id, Term: r.raft.BasicStatus().GetTerm(), Group: r.applied.Group}
	state.Promoted, state.Removed = r.changesAfter(r.applied.Index)
	// Whatever committed entries a learner holds, some voter reports too. And since
	// it cannot campaign, a floor that only it had reached would block everyone.
	if memberOf(r.applied.Group.Voters, r.id) != nil {
		last := r.lastEntry()
		state.LastTerm, state.LastIndex = last.term, last.index
	}
	return state
}

// answerForStranger says "nothing" for a replica that this node has yet to hear of.
// If it is one of the catalog's, the node will not hear before that gate opens.
func (s *Set) answerForStranger(from, shard uint32, q *wire.GateQuery) {
	if s.View().Version < q.PlacementVersion {
		answer := &wire.GateAnswer{From: q.To, Run: q.Run}
		s.Send(from, &wire.Envelope{ToShard: shard, FromShard: shard, Body: &wire.Envelope_GateAnswer{GateAnswer: answer}})
	}
}

func (r *replica) gateAnswered(a *wire.GateAnswer) {
	g := r.gate
	if g == nil || a.Run != r.set.Run {
		return
	}
	g.hearOf(a.Group)
	g.promoted[a.From] = a.Promoted
	if own := a.Pledge.GetState(); own != nil && g.answers[a.From].GetPledge() == nil && !g.ajar {
		g.hearOf(own.Group)
		g.promoted[r.id] = append(g.promoted[r.id], own.Promoted...)
	}
	old := g.answers[a.From]
	if old == nil && !g.ajar || old != nil && reported(a).before(reported(old)) {
		g.answers[a.From] = a.CloneVT()
	}
	r.tryGate()
}

func (r *replica) tryGate() {
	g := r.gate
	if !g.ajar {
		status := r.raft.BasicStatus()
		if len(r.waitingFor()) > 0 || r.applied.Index < status.GetCommit() {
			return
		}
		r.pledges.given = r.inheritedPledges()
		if a := r.standIn(); a != nil && g.answers[a.From] == nil {
			g.answers[a.From] = a
		}
		term, vote := status.GetTerm(), status.GetVote()
		for _, a := range g.answers {
			if a.Term > term {
				term, vote = a.Term, 0
			}
		}
		if vote == 0 {
			vote = r.id
		}
		r.log.SetHardState(term, vote, status.GetCommit())
		r.awaitSync()
		g.ajar = true
		r.startRaft()
	}
	r.checkFloor()
}

func (r *replica) checkFloor() {
	if g := r.gate; g != nil && g.ajar && !r.lastEntry().before(g.floor()) {
		r.gate = nil
		if r.meta.Damaged {
			r.meta.Damaged = false
			r.log.SetMeta(wire.Encode(r.meta))
		}
		r.after(0, r.reviewPledges) // Not now: Raft's messages may be half stored.
	}
}

// checkMatch guards against a leader that remembers an acknowledgement which
// this replica has forgotten. Raft would commit entries that are not there, and
// the leader never lowers its count. Only a new term resets it, so force one.
func (r *replica) checkMatch(heartbeat *wire.RaftMessage) {
	if heartbeat.Index <= r.applied.Index {
		return
	}
	term, err := r.log.Term(heartbeat.Index)
	if err == nil && term == heartbeat.LogTerm {
		return
	}
	heartbeat.Commit = 0
	lost := err != nil || heartbeat.LogTerm != 0 // The leader may no longer know the entry's term.
	if lost && heartbeat.Term >= r.raft.BasicStatus().GetTerm() {
		r.logger.Warn("this disk lacks entries that it once acknowledged; catching up")
		r.enterTerm(heartbeat.Term + 1)
	}
}
