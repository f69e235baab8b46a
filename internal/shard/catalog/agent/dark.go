package agent

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// In a large cluster some machine is always dead, and a power cut kills a few more. A canvass that waited for every
// node would never end there without an operator. So it does without a few dark nodes.
//
// It never does without a member of the catalog. Every change is on the disk of some member, even one that was made
// after the others had been given up. So a dark node can know better only if a member runs on a block-exact snapshot,
// and so does every other node that answers and had heard of the change. model/dark.pml checks this, and
// journal/recovery/dark-machines.md has the reasons.

const (
	// At most one in so many of the awaited nodes may be dark. A smaller cluster waits for all.
	darkOneIn = 10
	// darkAfter is how long a round must have heard nothing new. Machines that are merely slow to boot keep it open.
	darkAfter = 2 * time.Second
)

// awaited returns the nodes that may have a later view than this one: all but those that are out of use and empty.
func (a *agent) awaited() (nodes []api.NodeID) {
	view := a.env.View()
	for _, n := range view.Nodes() {
		inUse := n.State == api.Node_ACTIVE || n.State == api.Node_AWAY
		if view.Holds(n.Id) || inUse || slices.Contains(a.needed, n.Id) {
			nodes = append(nodes, n.Id)
		}
	}
	return nodes
}

// doesWithout reports whether a round may end although some of the nodes that it awaits have not answered.
func (a *agent) doesWithout(c *canvass, silent []api.NodeID, awaited int) bool {
	few := len(silent) <= awaited/darkOneIn
	return few && a.env.Now()-c.heardAt >= darkAfter && !slices.ContainsFunc(silent, a.mustAnswer)
}

// mustAnswer reports whether a node cannot count as dark. One that shows another history is running, and may be right.
func (a *agent) mustAnswer(node api.NodeID) bool {
	_, isRival := a.rivals[node]
	return isRival || a.isMember(node) || slices.Contains(a.needed, node)
}

// awaitLaterView keeps the rounds open, since some node has shown a later view, which has yet to arrive.
func (a *agent) awaitLaterView() {
	for _, c := range []*canvass{a.canvass, a.poll} {
		if c != nil {
			c.heardAt = a.env.Now()
		}
	}
}
