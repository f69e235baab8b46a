package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A newcomer is to relieve some replicas, but it dies before it has any, and is drained. No other node is left for them.
func TestAMoveWithNowhereToGoIsCalledOff(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		newWorkload(w).createTables()
		w.rest()
		m := w.newMachine()
		m.boot()
		w.await("the newcomer to join", func() bool { return m.process != nil })
		m.stranded = noShard
		w.await("a move", func() bool { return w.holds(m) })
		m.crash(false)
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: m.String()}}, nil)
		w.await("the moves to be given up", func() bool { return !w.holds(m) })
		m.stranded = 0
		m.boot()
		w.rest()
	}
}

// noShard strands a machine from the catalog's news alone.
const noShard = 1 << 30

// Only a newcomer has the newest view when the catalog goes down, and the others' views do not list it.
func TestANodeGetsTheNewestViewFromOneThatItHasNeverHeardOf(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		leader := w.truths[api.CatalogShard].leader().machine
		followers := w.othersThan(leader)
		behind := followers[0]
		behind.stranded = api.CatalogShard // A replica of the catalog would tell its own node.
		newcomer := w.newMachine()
		newcomer.boot()
		w.await("the newcomer to join", func() bool { return newcomer.process != nil })
		leader.crash(true)
		for _, m := range followers[1:] {
			m.crash(true) // A catalog of five replicas would outlive two.
		}
		w.sleep(time.Second)
		if behind.process.host.View().Node(newcomer.disk.node) != nil {
			w.fail("%s has heard of the newcomer too soon", behind)
		}
		behind.stranded = 0
		w.await("the views to agree", func() bool { return behind.process.host.View().Version == newcomer.process.host.View().Version })
	}
}

// No frame tells of a stranger here, so only asking around brings the view.
func TestANodeGetsTheNewestViewFromOneThatItKnows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		w.newMachine().boot()
		w.await("the newcomer to join", func() bool { return len(w.processes()) == len(w.machines) })
		w.rest()
		leader, holders := w.truths[api.CatalogShard].leader().machine, w.holders(api.CatalogShard)
		behind := holders[slices.IndexFunc(holders, func(m *machine) bool { return m != leader })]
		other := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
		behind.stranded = api.CatalogShard
		create := &api.CreateTable{Name: "news", Key: []string{"id"}, Shards: 1}
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, nil)
		knows := func(m *machine) bool { return m.process.host.View().TableNamed(create.Name) != nil }
		w.await("the table", func() bool { return knows(other) })
		for _, m := range holders {
			if m != behind {
				m.crash(true)
			}
		}
		if w.sleep(time.Second); knows(behind) {
			w.fail("%s has heard of the table too soon", behind)
		}
		behind.stranded = 0
		w.await("the views to agree", func() bool { return knows(behind) })
	}
}

// A leader that is to leave hands over as soon as its relief is promoted. Raft ignores that on a successor which has yet to apply the change.
func TestAHandOverRightAfterAChangeOfTheGroupSucceeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		var log strings.Builder
		w.trace.To = &log
		w.rest()
		newWorkload(w).createTables()
		w.rest()
		leaving := w.machines[0]
		w.newMachine().boot()
		w.await("the newcomer to join", func() bool { return len(w.processes()) == len(w.machines) })
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: leaving.String()}}, nil)
		w.await("the drain", func() bool { return !w.holds(leaving) })
		w.rest()
		if n := strings.Count(log.String(), "pending configuration changes"); n > 0 {
			w.fail("%d hand-overs were ignored", n)
		}
	}
}
