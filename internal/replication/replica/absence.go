package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node that was long absent may have been given up (package absence). The host keeps the votes and acknowledgements
// of other such nodes from its replicas. This file has what the replicas do themselves.

// Absence is what a replica needs to know of its node's absences.
type Absence interface {
	// Latest returns the number of the last absence, and whether it still lasts.
	Latest() (number uint64, lasts bool)
	// SetCatalogHeard names the absence during which every other member of the catalog has answered, or 0.
	SetCatalogHeard(number uint64)
}

// unconfirmedFor is how long a leader that was absent goes on without a round that a majority has answered.
const unconfirmedFor = 2 * time.Second

// inquiry is how a replica of the catalog asks the others whether they have given it up. Any one of them may have gone
// on alone, so all must answer. The question is a ReadIndex round of no term, whose answer shows the crash vector.
type inquiry struct {
	r              *replica
	absence, round uint64
	askAt          time.Duration
	heard          []api.ReplicaID
}

func (s *Set) latestAbsence() (number uint64, lasts bool) {
	if s.Absence == nil {
		return 0, false
	}
	return s.Absence.Latest()
}

func (s *Set) wasAbsent() bool {
	_, lasts := s.latestAbsence()
	return lasts
}

// AbsenceEnded lets the recoveries that have waited for that go on together, and not each at its tick.
func (s *Set) AbsenceEnded() {
	for _, r := range slices.Clone(s.awake) {
		if !r.closed && r.rejoin.Phase() == rejoin.Recovering {
			r.rejoin.Advance()
		}
	}
}

func (s *Set) tickAbsence() {
	number, lasts := s.latestAbsence()
	if !lasts {
		return
	}
	for _, r := range s.replicas {
		if r.term != nil {
			r.wake()
			r.term.stepDownUnlessConfirmed()
		}
		if r.shard == api.CatalogShard {
			r.inquiry.ask(number)
		}
	}
}

// stepDownUnlessConfirmed ends a term whose followers are alive, but do not count. It could commit nothing, and would
// hide from status that the shard waits.
func (t *term) stepDownUnlessConfirmed() {
	now := t.Now()
	switch {
	case t.confirmBy == 0:
		t.confirmBy = now + unconfirmedFor
		t.wantRound()
		t.confirmRound = t.rounds.round + 1
	case t.majority(func(id api.ReplicaID) bool { return t.follower(id).confirmed >= t.confirmRound }):
		t.confirmBy = 0
	case now >= t.confirmBy:
		t.r.stepDown(cause.StepDownUnconfirmed)
	default:
		t.wantRound()
	}
}

// leadsAlone reports whether this replica needs no follower for a majority, and may have been given up.
// A demoted replica may have gone on in its place, or the shard may have been dropped.
func (q *inquiry) leadsAlone() bool {
	r := q.r
	if r.term == nil || len(r.voters()) > 1 {
		return false
	}
	number, lasts := r.set.latestAbsence()
	return lasts && (r.shard != api.CatalogShard || len(q.unheardSince(number)) > 0)
}

func (q *inquiry) ask(absence uint64) {
	r, now := q.r, q.r.set.Lane.Now()
	if q.absence != absence {
		*q = inquiry{r: r, absence: absence, round: r.set.Run + absence}
	}
	unheard := q.unheardSince(absence)
	if len(unheard) == 0 {
		r.set.Absence.SetCatalogHeard(absence)
		return
	}
	r.set.Absence.SetCatalogHeard(0) // The group may have gained a member.
	if now < q.askAt {
		return
	}
	q.askAt = now + roundRetry
	for _, m := range unheard {
		question := &wire.ReadIndex{From: r.id, To: m.Replica, Round: q.round}
		r.send(m.Node, &wire.Envelope{Body: &wire.Envelope_ReadIndex{ReadIndex: question}})
	}
}

// hear counts only a replica with the same crash vector. Any other is sent this one's, and answers with its
// own, which has the give-up if there was one.
func (q *inquiry) hear(from api.NodeID, m *wire.ReadIndex) {
	if m.Round == q.round && q.r.heeds(from, m.VectorHash, m.From, m.To) && !slices.Contains(q.heard, m.From) {
		q.heard = append(q.heard, m.From)
	}
}

// unheardSince returns the replicas that could have gone on without this one, and have not answered during an absence.
func (q *inquiry) unheardSince(absence uint64) []*api.Member {
	r := q.r
	group, plan := r.applied.Group, r.set.View().Shard(r.shard)
	others := slices.Clone(group.Voters)
	if group.Removed != nil {
		others = append(others, group.Removed)
	}
	// One that the catalog has dropped deletes itself, and would never answer.
	others = slices.DeleteFunc(others, func(m *api.Member) bool {
		return plan.GetVersion() >= group.PlacementVersion && membership.Find(plan.GetMembers(), m.Replica) == nil
	})
	for _, promotion := range r.rejoin.Unapplied().Promoted {
		others = append(others, promotion.Member)
	}
	return slices.DeleteFunc(others, func(m *api.Member) bool {
		answered := q.absence == absence && slices.Contains(q.heard, m.Replica)
		return answered || m.Replica == r.id || r.rejoin.IsGivenUp(m.Replica)
	})
}

// report names the dead nodes for which a catalog without a leader waits. Otherwise it returns nil.
func (q *inquiry) report() *wire.Report {
	r := q.r
	if r.shard != api.CatalogShard || r.leader != 0 && !q.leadsAlone() {
		return nil
	}
	number, lasts := r.set.latestAbsence()
	if !lasts {
		return nil
	}
	var down []api.NodeID
	for _, m := range q.unheardSince(number) {
		if r.set.Peer(m.Node).Down {
			down = append(down, m.Node)
		}
	}
	if len(down) == 0 {
		return nil
	}
	return &wire.Report{Shard: r.shard, WaitingFor: down}
}
