package rejoin

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog drops a member once the others have its data. But they may have been restored to an earlier state since,
// so the catalog alone deletes nothing that may be the last copy. The replica goes on, unlisted, until a member shows
// a group without it.

// SetUnlisted says whether the node's saved view has dropped the replica.
func (m *Machine) SetUnlisted(unlisted bool) { m.unlisted = unlisted }

// Unlisted reports whether the replica stays only until the shard is shown to do without it.
func (m *Machine) Unlisted() bool { return m.unlisted }

// Dispensable reports whether a replica may go without such proof: it holds nothing and has lost nothing, or it has
// been given up. That it has applied its own removal is not enough, since the others may be restored to before that.
func (m *Machine) Dispensable() bool {
	return m.log.Applied().Group.Index == 0 && !m.record.Damaged() || m.phase == GivenUp
}

// tickUnlisted asks the members for their groups. A replica that is not normal does so anyway.
func (m *Machine) tickUnlisted(now time.Duration) {
	if m.Dispensable() {
		m.leaveSoon()
		return
	}
	if m.phase != Normal || now < m.askAt {
		return
	}
	m.askAt = now + askInterval
	// The members' nodes may all keep unlisted replicas too, so its own voters are asked as well.
	for _, member := range slices.Concat(m.plan().GetMembers(), m.log.Applied().Group.Voters) {
		if member.Replica != m.self {
			m.ask(member.Node, m.question(member.Replica))
		}
	}
}

func (m *Machine) leaveSoon() {
	m.do.Soon(func() {
		if m.unlisted {
			m.do.Leave()
		}
	})
}

// isOutdone reports whether an answer shows a group that does without a replica, and a log that has all of its log.
//
// A replica that has only just been removed may alone know that this is committed, and the others may need its vote.
// A disk that may be old shows nothing yet, since it may turn out to have been given up or abandoned.
func isOutdone(self api.ReplicaID, applied *wire.Group, last Position, a *wire.RejoinAnswer) bool {
	g := a.Group
	needed := contains(g.GetVoters(), self) || contains(g.GetLearners(), self) || g.GetRemoved().GetReplica() == self
	return a.Current && g.GetIndex() >= applied.Index && !needed && !logEnd(a).Before(last)
}
