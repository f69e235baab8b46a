package replica

import "github.com/ledgerline/ledgerline/internal/sys/sched"

// Spare also heeds the followers. A majority commits without the slowest one, so nothing else would keep a build from
// burying a node that only follows, until that refuses the writes of the other shards which it leads.
// A node that is sick leads nothing, and is not waited for.
func (t *term) Spare() float64 {
	spare := t.r.set.Lane.Spare()
	for _, voter := range t.r.applied.Group.Voters {
		if peer := t.r.set.Peer(voter.Node); peer.Strained && !peer.Down && !peer.Sick {
			return sched.LeastShare
		}
	}
	return spare
}
