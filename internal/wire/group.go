package wire

import "github.com/ledgerline/ledgerline/api"

// Voting returns the voters, but for one that is demoted. The result must not be changed.
func (g *Group) Voting() []*api.Member {
	if g.GetDemoted() == 0 {
		return g.GetVoters()
	}
	return g.Voters[:len(g.Voters)-1]
}

// Joint reports whether one voter is taking another's place.
func (g *Group) Joint() bool { return g.GetOutgoing() != 0 }

// IsMajority reports whether a set has a majority of some of a group's voters. While all of a joint group count, that is a
// majority of the old voters and of the new. So the other voters can then do without both the outgoing and the incoming one.
func (g *Group) IsMajority(voters []*api.Member, in func(id api.ReplicaID) bool) bool {
	most := func(but api.ReplicaID) bool {
		lead := 0
		for _, v := range voters {
			switch {
			case v.Replica == but:
			case in(v.Replica):
				lead++
			default:
				lead--
			}
		}
		return lead > 0
	}
	if g.Joint() && len(voters) == len(g.Voters) {
		return most(g.Incoming) && most(g.Outgoing)
	}
	return most(0)
}
