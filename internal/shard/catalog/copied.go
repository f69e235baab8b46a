package catalog

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const adoptAdvice = "If it was started by mistake, stop the node and start it on its own directory. " +
	"If the cluster is to go on from the copy, at the risk of losing the writes since it was made, " +
	"stop the node and run `ledgerline adopt DIR`."

// onCopies names the nodes that run on copied directories which have yet to catch up.
func (c census) onCopies(view *topology.View) (names []string) {
	for _, n := range view.Nodes() {
		if c.up(n.Id) && c[n.Id].OtherHistories.GetCopied() {
			names = append(names, n.Name)
		}
	}
	return names
}

func (c census) copiedProblems(view *topology.View) []string {
	return note(nil, "Running on a copied directory, which may be old: %s. A copy catches up unaided beside a majority "+
		"that serves. Otherwise its shards wait, since they never go on from it. "+adoptAdvice, "node", c.onCopies(view))
}

// RefuseCopies returns an error if some of the nodes that were heard run on copied directories. No give-up is taken
// then: it cannot be taken back, and the shards would not go on from those copies anyway.
func RefuseCopies(view *topology.View, heard map[api.NodeID]Heard) error {
	names := census(heard).onCopies(view)
	if len(names) == 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "nothing was done, since a copied directory that may be old is in use on %s. %s",
		listOf("node", names), adoptAdvice)
}
