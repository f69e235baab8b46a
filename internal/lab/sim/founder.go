package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/node/bootstrap"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A grown cluster began as its first machine alone, whose command line names no other
// node. On an empty disk that machine makes a real node's decisions, and now and then
// `ledgerline init` is run there again by mistake. If nobody can call it just then, it begins
// a second cluster, which no client of the first one uses. The operator then empties its disk again.

// redialTime is the longest that the real transport pauses between dials.
const redialTime = 500 * time.Millisecond

// blankStart is one start of the sole founder on an empty disk.
type blankStart struct {
	at  time.Duration
	run uint64
	// initialized says that `ledgerline init` has been run again.
	initialized bool
	// dialledInTime says that a member, with a working link, was dialling it from the start.
	dialledInTime bool
	caller        *wire.Identity
	calledAt      time.Duration
	// begun says that it has begun a second cluster.
	begun bool
}

func (m *machine) soleFounder() bool { return m.grown && m.number == 0 }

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

// emptyFounder often keeps the others from dialling the founder, for longer than it listens.
func (w *world) emptyFounder() {
	m := w.suspect
	w.emptyDisk()
	if w.chance(40) {
		w.cut(m.String()+" is cut off", 2*longest, func(from, to *machine) bool { return from == m || to == m })
		w.faultsUntil = max(w.faultsUntil, w.now+2*longest)
	}
}

func (m *machine) findCluster(run uint64, initialized bool) {
	m.joining, m.dark, m.blank = true, false, &blankStart{at: m.now, calledAt: m.now, run: run, initialized: initialized}
	m.decide()
}

func (m *machine) decide() {
	b := m.blank
	self := &wire.Identity{Node: m.identity(), Run: b.run, Initialized: b.initialized}
	evidence := bootstrap.Evidence{Self: self, Peers: []bootstrap.Answer{{Identity: self}}, Caller: b.caller, Quiet: m.now - b.calledAt}
	switch decision, err := bootstrap.Decide(evidence, m.view.Cluster+1); {
	case err != nil:
		m.after(m.upTo(redialTime), m.decide)
	case decision.Genesis != nil && !b.initialized:
		m.fail("%s has begun a second cluster without `ledgerline init`", m)
	case decision.Genesis != nil:
		m.note("%s begins a second cluster", m)
		b.begun = true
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
		case !b.begun:
			b.caller, b.calledAt = &wire.Identity{Cluster: p.view.Cluster, Node: p.machine.identity()}, p.now
		case b.dialledInTime:
			p.fail("%s has bootstrapped a second cluster while the first was dialling it", to)
		default:
			p.note("the operator empties %s again", to)
			to.replaceDisk()
			to.findCluster(p.rand.Uint64()|1, false)
		}
	})
}
