package escrow

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// maxWitnesses is enough, among three zones, to leave a majority when any one zone is lost.
const maxWitnesses = 8

// Candidates returns the nodes that one which stops asks to be its witnesses. The nodes come in order of id.
//
// They are taken from each zone in turn, and from the node's own zone last, since that often reboots with it. Within a
// zone they are those that follow the node, which spreads the escrows over the cluster.
func Candidates(nodes []*api.Node, self *api.Node, seemsUp func(api.NodeID) bool) []api.NodeID {
	at := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Id == self.Id })
	var chosen []api.NodeID
	turn, next := map[api.NodeID]int{}, map[string]int{self.Zone: 1}
	for _, n := range slices.Concat(nodes[at+1:], nodes[:max(at, 0)]) {
		if n.State == api.Node_ACTIVE && !n.GivenUp && seemsUp(n.Id) {
			chosen, turn[n.Id] = append(chosen, n.Id), next[n.Zone]
			next[n.Zone] += 2
		}
	}
	slices.SortStableFunc(chosen, func(a, b api.NodeID) int { return cmp.Compare(turn[a], turn[b]) })
	return chosen[:min(len(chosen), maxWitnesses)]
}

// Outlook is what a node that stops knows of its next start.
type Outlook struct {
	// LosesMarker says that the marker will not outlast the process, or its container.
	LosesMarker bool
	// BesideLostVoter says that a reboot would wait for a voter that is down, and not expected back soon.
	BesideLostVoter bool
}

// Witnesses returns how many of those that have given a receipt the ticket is to list. With none there is no ticket.
//
// An escrow has a price, since even a start with the marker then needs witnesses. With three or more, any one of them
// may die. With fewer, an escrow only trades one wait for another, and is made if it ends the likelier one.
func (o Outlook) Witnesses(receipts int) int {
	switch {
	case receipts >= 3:
		return receipts
	case o.LosesMarker:
		return min(receipts, 1) // Of two it would need both.
	case o.BesideLostVoter:
		return receipts
	}
	return 0
}
