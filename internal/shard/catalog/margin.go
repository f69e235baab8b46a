package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A rolling restart must not stop a node that some shard needs for its majority. The probes of package frontend ask the
// catalog which nodes those are, since only it hears of every shard.

// marginLasts bounds the work that any number of probes can cause.
const marginLasts = 250 * time.Millisecond

// margin is the last answer to that question.
type margin struct {
	needed []api.NodeID
	until  time.Duration
}

func (l *leader) neededNodes(r *shard.Request) {
	l.await(r, l.roll.called, func() {
		if now := l.term.Now(); now >= l.margin.until {
			l.margin = margin{l.roll.heard.neededNodes(l.machine.view), now + marginLasts}
		}
		answer(r, &wire.CatalogReply{Needed: l.margin.needed})
	})
}

// neededNodes returns the nodes of each shard that has no healthy replica to spare, in order.
// A shard of one or two replicas never has one, so to wait would not help.
func (c census) neededNodes(view *topology.View) (needed []api.NodeID) {
	for _, s := range view.Shards() {
		voters := len(s.Members) - len(s.Joining)
		for _, m := range s.Members {
			if m.GivenUp {
				voters--
			}
		}
		_, report := c.leader(s)
		if len(s.Members) < api.DefaultReplicas || int(report.GetHealthyReplicas())-1 > voters/2 {
			continue
		}
		for _, m := range s.Members {
			needed = append(needed, m.Node)
		}
	}
	slices.Sort(needed)
	return slices.Compact(needed)
}
