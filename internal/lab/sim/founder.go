package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/node/bootstrap"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A grown cluster began as its first machine alone, whose command line names no other
// node. On an empty disk that machine makes a real node's decisions. If it bootstraps a
// second cluster, only that cluster's catalog is kept: no client of the first one uses it.

// redialTime is the longest that the real transport pauses between dials.
const redialTime = 500 * time.Millisecond

// blankStart is one start of the sole founder on an empty disk.
type blankStart struct {
	at  time.Duration
	run uint64
	// dialledInTime says that a member, with a working link, was dialling it from the start.
	dialledInTime bool
	caller        *wire.Identity
	// second is the cluster that it has bootstrapped, or nil.
	second *topology.View
}

// founders is the machine's api.Node.Founders.
func (m *machine) founders() uint32 {
	if m.grown && m.number == 0 {
		return 1
	}
	return 0
}

// grow has the other machines join, once the first holds the tables. It waits until each shard can lose a disk.
func (w *world) grow() {
	if !w.await("the tables of a cluster of one", func() bool { return w.altering == 0 }) {
		return
	}
	for _, m := range w.machines {
		m.boot()
	}
	w.rest()
}

// emptyFounder often keeps the others from dialling the founder, until it has bootstrapped a second cluster.
func (w *world) emptyFounder() {
	m := w.suspect
	w.emptyDisk()
	if w.chance(40) {
		w.cut(m.String()+" is cut off", 2*longest, func(from, to *machine) bool { return from == m || to == m })
		w.faultsUntil = max(w.faultsUntil, w.now+2*longest)
	}
}

func (m *machine) findCluster(run uint64) {
	m.joining, m.dark, m.blank = true, false, &blankStart{at: m.now, run: run}
	m.decide()
}

func (m *machine) decide() {
	b := m.blank
	self := &wire.Identity{Node: m.identity(), Run: b.run}
	evidence := bootstrap.Evidence{Self: self, Peers: []bootstrap.Answer{{Identity: self}}, Caller: b.caller, Listened: m.now - b.at}
	switch decision, err := bootstrap.Decide(evidence, m.view.Cluster+1); {
	case err != nil:
		m.after(m.upTo(redialTime), m.decide)
	case decision.Genesis != nil:
		m.note("%s bootstraps a second cluster", m)
		b.second = new(topology.View).Apply(decision.Genesis)
	default:
		m.blank = nil
		m.join(b.run)
	}
}

// dial tells a machine that is looking for its cluster of a member that wants to reach it.
func (p *process) dial(to *machine) {
	b := to.blank
	if b == nil {
		return
	}
	b.dialledInTime = b.dialledInTime || p.now-b.at < redialTime
	p.after(p.upTo(redialTime), func() {
		switch {
		case to.blank != b:
		case b.second == nil:
			b.caller = &wire.Identity{Cluster: p.view.Cluster, Node: p.machine.identity()}
		case b.dialledInTime:
			p.fail("%s has bootstrapped a second cluster while the first was dialling it", to)
		case bootstrap.Meet(to.identity(), b.second, p.view.Cluster) == bootstrap.Yield:
			p.note("%s yields to the first cluster", to)
			to.replaceDisk()
			to.findCluster(p.rand.Uint64() | 1)
		}
	})
}
