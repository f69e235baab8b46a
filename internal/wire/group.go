package wire

import "github.com/ledgerline/ledgerline/api"

// Voting returns the voters, but for one that is demoted. The result must not be changed.
func (g *Group) Voting() []*api.Member {
	if g.GetDemoted() == 0 {
		return g.GetVoters()
	}
	return g.Voters[:len(g.Voters)-1]
}
