package catalog

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A sick node leads nothing, so the other two of its copyset do its work, and if one of those fails the last does the
// work of three. The rest of the cluster cannot help until replicas move. So a node that stays sick is emptied, for as
// long as it does. journal/cluster/slow-machines.md has the measurements.

const (
	emptySickAfter = DefaultAwayAfter
	// Without its work a node may seem well. So it gets no replica back for this long.
	spareSickFor = 30 * time.Minute
	// Its replicas go to the other nodes of its zone. There must be so many of those for each that is spared, or they
	// would be as badly off as its copyset is.
	nodesPerSpared = 4
)

// sickness is what the catalog's leader knows of one node's.
type sickness struct {
	sick               bool
	since, sparedUntil time.Duration
	// spared says that no replica is to be copied to the node.
	spared bool
}

// note takes what a heartbeat says.
func (s *sickness) note(sick bool, now time.Duration) {
	if sick != s.sick {
		s.sick, s.since = sick, now
	}
	if sick && now-s.since >= emptySickAfter {
		s.sparedUntil = now + spareSickFor
	}
}

func (s *sickness) emptying() bool { return s.spared && s.sick }

// watchSickness decides which of the nodes that have long been sick their zones can do without.
func (r *roll) watchSickness(view *topology.View) {
	spared := map[string]int{}
	for _, n := range view.Nodes() {
		s := &r.contact(n.Id).sickness
		was := s.spared
		s.spared = r.env.Now() < s.sparedUntil && r.standIns(view, n) >= nodesPerSpared*(spared[n.Zone]+1)
		if s.spared {
			spared[n.Zone]++
		}
		if s.spared && !was {
			r.env.Log().Warn("node stays far slower than its peers; moving its replicas elsewhere", "name", n.Name)
		}
	}
}

// standIns counts the nodes that could take a sick one's replicas.
func (r *roll) standIns(view *topology.View, sick *api.Node) (count int) {
	for _, n := range view.Nodes() {
		fit := n.State == api.Node_ACTIVE && r.heard.up(n.Id) && r.heard[n.Id].Disk.GetState() == api.Disk_OK &&
			r.env.Now() >= r.contact(n.Id).sickness.sparedUntil
		if fit && n.Zone == sick.Zone && n.IndexNode == sick.IndexNode {
			count++
		}
	}
	return count
}

// slownessNotes are no problems, since every shard serves and nothing needs an operator yet.
func (c census) slownessNotes(view *topology.View) []string {
	var sick, behind []string
	for _, n := range view.Nodes() {
		if c[n.Id].Sick {
			sick = append(sick, n.Name)
		}
		if c[n.Id].EngineBehind {
			behind = append(behind, n.Name)
		}
	}
	all := note(nil, "Far slower than its peers, which lead its shards meanwhile: %s. Look at that machine's CPU, disk and network.", "node", sick)
	return note(all, "Builds, imports, restores and resharding are slowed, because the storage engine is behind on %s. Write less, or use faster disks.", "node", behind)
}
