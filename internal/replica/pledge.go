package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The gate needs every other voter's answer, since any of them may be alone in
// knowing what this replica did. A pledge lets it do without one that is away.
//
//  1. While a voter is absent, the others offer to be each other's witness.
//  2. A whole replica that takes up an offer ignores the absent voter from then
//     on, and tells the witness its term, last entry and group. Those cover
//     all that the two ever did together.
//  3. After a restart, the witness's answer carries the pledge. It stands in for
//     the absent voter's answer, and binds the new run as it bound the old one.
//  4. The replica heeds that voter again only once the witness has released it.
//
// No clock and no guess about who is cut off comes into this. The price: if the
// witness goes away before the absent voter is back, those two wait for it.
// A witness keeps pledges in memory only, for an old disk could revive a released one.

// pledge is this replica's own.
type pledge struct {
	*wire.Pledge
	witness uint64
	// Names the request for release, once that has been made.
	release uint64
}

type pledges struct {
	// It gives one at a time, but may inherit lapsed ones besides, and cannot tell which.
	given []*pledge
	// The last offer. It may come just before this replica misses the voter too.
	offer *wire.PledgeStep

	// As a witness: by the replica that gave them.
	held map[uint64]*wire.Pledge
	// A pledge counts only under the present ticket. That changes with each gate
	// query and release, so one that was delayed past either is refused.
	ticket uint64

	serial  uint64
	retryAt time.Duration
}

// unique returns a number that no run of this replica has used before.
func (r *replica) unique() uint64 {
	r.pledges.serial++
	return r.set.Run + r.pledges.serial
}

func (r *replica) ignores(id uint64) bool {
	return slices.ContainsFunc(r.pledges.given, func(g *pledge) bool { return g.Absent == id })
}

// absent reports whether a replica is a voter whose node cannot be reached.
// Silence is not enough: a short pause or cut should not cost the price above.
func (r *replica) absent(id uint64) bool {
	v := memberOf(r.applied.Group.Voters, id)
	return v != nil && r.set.Peer(v.Node).Disconnected
}

// reviewPledges takes whatever step is due. Each can be repeated.
func (r *replica) reviewPledges() {
	r.pledges.retryAt = r.set.Lane.Now() + gateAskInterval
	if !r.gate.shut() {
		r.pledges.given = slices.DeleteFunc(r.pledges.given, r.lapsed)
		r.seekRelease()
		r.takeOffer()
		r.makeOffers()
	}
}

func (r *replica) makeOffers() {
	voters := r.applied.Group.Voters
	for _, away := range voters {
		if !r.absent(away.Replica) || memberOf(voters, r.id) == nil {
			continue
		}
		for _, v := range voters {
			if v.Replica != r.id && !r.absent(v.Replica) && r.pledges.held[v.Replica].GetAbsent() != away.Replica {
				r.sendStep(v.Replica, &wire.PledgeStep{Kind: wire.PledgeStep_OFFER, Number: r.pledges.ticket, Pledge: &wire.Pledge{Absent: away.Replica}})
			}
		}
		return
	}
}

func (r *replica) takeOffer() {
	p, offer, voters := &r.pledges, r.pledges.offer, r.applied.Group.Voters
	if offer == nil || r.gate != nil || !r.absent(offer.Pledge.GetAbsent()) {
		return
	}
	p.offer = nil
	// A learner reports no log, so its pledge would cover nothing.
	if witness := memberOf(voters, offer.From); witness == nil || r.set.Peer(witness.Node).Down || memberOf(voters, r.id) == nil {
		return
	}
	for _, g := range p.given {
		if g.release != 0 || g.witness != offer.From || g.Absent != offer.Pledge.Absent {
			return
		}
	}
	r.flush() // The log must hold all that Raft does.
	terms := &wire.Pledge{Absent: offer.Pledge.Absent, State: r.state()}
	p.given = []*pledge{{Pledge: terms, witness: offer.From}}
	// Otherwise a crash could take the entry, and leave a floor that nobody can reach.
	r.set.AfterSync(func() {
		r.sendStep(offer.From, &wire.PledgeStep{Kind: wire.PledgeStep_GIVE, Number: offer.Number, Pledge: terms})
	})
}

// lapsed goes by the catalog, which drops a replica once its removal has committed.
// This log may never show that, if the absent voter leads.
func (r *replica) lapsed(g *pledge) bool {
	plan, witness := r.set.View().Shard(r.shard), r.member(g.witness)
	return plan != nil && plan.Version >= g.State.Group.PlacementVersion && !g.between(plan.Members) ||
		witness != nil && r.lost(witness.Node)
}

func (r *replica) seekRelease() {
	for _, g := range r.pledges.given {
		if absent := r.set.Peer(r.nodeOf(g.Absent)); g.release == 0 && absent.Heard && !absent.Down {
			g.release = r.unique()
		}
		if g.release != 0 {
			r.sendStep(g.witness, &wire.PledgeStep{Kind: wire.PledgeStep_ASK_RELEASE, Number: g.release})
		}
	}
}

// between reports whether the witness and the absent replica are both among the members.
func (p *pledge) between(members []*api.Member) bool {
	return memberOf(members, p.witness) != nil && memberOf(members, p.Absent) != nil
}

func (r *replica) receiveStep(from uint32, step *wire.PledgeStep) {
	r.sender, r.senderNode = step.From, from
	switch p := &r.pledges; step.Kind {
	case wire.PledgeStep_OFFER:
		p.offer = step.CloneVT()
		r.takeOffer()
	case wire.PledgeStep_GIVE:
		if step.Number == p.ticket {
			p.held[step.From] = step.Pledge.CloneVT()
		}
	case wire.PledgeStep_ASK_RELEASE:
		delete(p.held, step.From)
		p.ticket = r.unique()
		r.sendStep(step.From, &wire.PledgeStep{Kind: wire.PledgeStep_RELEASE, Number: step.Number})
	case wire.PledgeStep_RELEASE:
		if at := slices.IndexFunc(p.given, func(g *pledge) bool { return g.release == step.Number }); at >= 0 {
			p.given = slices.Delete(p.given, at, at+1)
			r.reviewPledges()
		}
	}
}

func (r *replica) sendStep(to uint64, step *wire.PledgeStep) {
	if node := r.nodeOf(to); node != 0 {
		step.From, step.To = r.id, to
		r.send(node, &wire.Envelope{Body: &wire.Envelope_PledgeStep{PledgeStep: step}})
	}
}

// inheritedPledges returns the pledges that may be in force, by the gate's answers.
func (r *replica) inheritedPledges() (inherited []*pledge) {
	group := r.newestGroup()
	for _, v := range group.Voters {
		if terms := r.gate.answers[v.Replica].GetPledge(); terms != nil {
			if p := (&pledge{Pledge: terms, witness: v.Replica}); p.between(group.Voters) {
				inherited = append(inherited, p)
			}
		}
	}
	return inherited
}

// standIn returns the answer that a pledge gives for an absent voter, or nil.
func (r *replica) standIn() *wire.GateAnswer {
	for _, p := range r.inheritedPledges() {
		if !r.mayHaveLapsed(p) {
			return &wire.GateAnswer{From: p.Absent, Term: p.State.Term, LastTerm: p.State.LastTerm, LastIndex: p.State.LastIndex}
		}
	}
	return nil
}

// A pledge lapses when its witness is removed, and the witness need not know of
// that. But then another voter has the entry, and says so in its answer.
func (r *replica) mayHaveLapsed(p *pledge) bool {
	for _, a := range r.gate.answers {
		if slices.Contains(a.Removed, p.witness) {
			return true
		}
	}
	return slices.Contains(p.State.Removed, p.witness) || memberOf(r.gateVoters(), p.witness) == nil
}

// awaitedWitness returns the node that is down with a release that this replica has asked for, or 0.
func (r *replica) awaitedWitness() uint32 {
	for _, g := range r.pledges.given {
		if node := r.nodeOf(g.witness); g.release != 0 && r.set.Peer(node).Down {
			return node
		}
	}
	return 0
}
