package replica

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// leastCededLoad is in requests and commands a second. To hand over a shard with less would relieve nobody.
const leastCededLoad = 100

// Cede hands one leadership to a node that is at ease, and reports whether it has found any to hand over.
// It takes the busiest shard that it can, but for the very busiest. That one would lose most by a hand-over, so it goes
// only if it is the last, and the lane is farBehind.
func (s *Set) Cede(farBehind bool) bool {
	var busy []*term
	for _, r := range s.awake {
		if t := r.term; !r.closed && t != nil && t.leader != nil && t.busy() {
			busy = append(busy, t)
		}
	}
	slices.SortFunc(busy, func(a, b *term) int {
		return cmp.Or(cmp.Compare(*b.load.last, *a.load.last), cmp.Compare(a.r.shard, b.r.shard))
	})
	if len(busy) > 1 || len(busy) == 1 && !farBehind {
		busy = busy[1:]
	}
	for _, t := range busy {
		if to := t.successorAtEase(); to != nil {
			t.handOver(s.Lane.Now(), to, cause.HandOverLaneBusy)
			return true
		}
	}
	return false
}

// successorAtEase returns a voter that could lead in this term's place now and whose node is at ease, or nil.
func (t *term) successorAtEase() *api.Member {
	if t.changing || t.Now() < t.handOverAt || !t.snapshots.Idle() || t.r.applied.Consistency.GetNoMajority() {
		return nil
	}
	facts := t.membership()
	facts.Health = onlyAtEase{t}
	return facts.Successor()
}

// onlyAtEase is a term's knowledge of its replicas, but that only nodes which are at ease want to lead.
type onlyAtEase struct{ *term }

func (o onlyAtEase) WantsToLead(node api.NodeID) bool {
	peer := o.r.set.Peer(node)
	return o.term.WantsToLead(node) && peer.AtEase
}

func (t *term) busy() bool { return t.load.last != nil && *t.load.last >= leastCededLoad }
