package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// All of a shard's members may have been set back to before it moved to them, while this catalog remembers the moves. Its last copies
// are then replicas that were dropped, and lie dormant (replica/unlisted.go). They are listed again in place of the empty
// members, and recover as any majority of old copies does (rejoin/doubt.go).

// relistAfter gives every node that is up the time to report its copy, which may be the latest.
const relistAfter = 3 * time.Second

func (l *leader) relist(e *edit) {
	for _, s := range l.ahead.Shards() {
		if leader, _ := l.roll.heard.leader(s); leader != 0 || !l.roll.called() {
			continue
		}
		if members, learners := l.lastCopies(s); len(members) > 0 && l.timers.elapsed("relist", members[0].Replica) >= relistAfter {
			next := e.shard(s.Id)
			next.Members, next.Joining, next.PreferredLeader = members, learners, members[0].Node
			l.term.Log().Error("every member of a shard has been set back to before it was a voter, so the shard goes on from its former replicas; later writes are lost", "of", s.Id)
		}
	}
}

// lastCopies returns the members that a shard is to go back to, the voters first,
// and the learners among them. It returns none unless it is known that no present member is a voter.
func (l *leader) lastCopies(s *api.Shard) (members []*api.Member, learners []api.ReplicaID) {
	var copies, voters []*api.Member
	applied, noVoter := uint64(0), false
	for _, n := range l.ahead.Nodes() {
		if u := l.roll.heard.report(n.Id, s.Id).GetUnlisted(); u != nil && current(n) {
			copies = append(copies, &api.Member{Replica: u.Replica, Node: n.Id})
			if u.NoVoterIn == s.Version {
				noVoter, learners = true, slices.Clone(u.Learners)
			}
			if u.Applied > applied {
				applied, voters = u.Applied, u.Voters
			}
		}
	}
	var others []*api.Member
	for _, c := range copies {
		if slices.ContainsFunc(voters, func(v *api.Member) bool { return v.Replica == c.Replica }) {
			c.Recalled = true // Some log may yet remove it.
			members = append(members, c)
		} else {
			c.Leaving = true // It may yet have entries that the voters lack.
			others = append(others, c)
		}
	}
	if !noVoter || len(members) == 0 {
		return nil, nil
	}
	for _, m := range s.Members {
		if slices.Contains(learners, m.Replica) {
			others = append(others, &api.Member{Replica: m.Replica, Node: m.Node, Incarnation: m.Incarnation})
		}
	}
	// A voter that is down may have a later copy. The others wait for it, until an operator gives it up.
	for _, v := range voters {
		taken := slices.ContainsFunc(others, func(m *api.Member) bool { return m.Node == v.Node })
		if n := l.ahead.Node(v.Node); current(n) && !n.GivenUp && !l.roll.heard.up(n.Id) && !taken {
			members = append(members, &api.Member{Replica: v.Replica, Node: v.Node, Recalled: true})
		}
	}
	return append(members, others...), learners
}
