package replica

import "github.com/ledgerline/ledgerline/internal/sys/sched"

// Spare also heeds the followers. A majority commits without the slowest one, so nothing else would keep a build from
// burying a node that only follows, until that refuses the writes of the other shards which it leads.
func (t *term) Spare() float64 {
	spare := t.r.set.Lane.Spare()
	if t.Strained() {
		return sched.LeastShare
	}
	return spare
}

// Strained leaves out a node that is sick, since that leads nothing and has no writes to refuse.
func (t *term) Strained() bool {
	for _, voter := range t.r.applied.Group.Voters {
		if peer := t.r.set.Peer(voter.Node); peer.Strained && !peer.Down && !peer.Sick {
			return true
		}
	}
	return t.r.set.Lane.Strained()
}
