package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The missing node may be all that is left of a write, if the other disks are old copies. That is so even if they have it as demoted.
func TestFiveReplicasWaitAfterAPowerCutForANodeThatIsMissing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, goneBefore := plainWorld(t, seed), seed < 3
		for len(w.machines) < api.MaxReplicas {
			w.addMachine()
		}
		w.settle("at the start")
		load := newWorkload(w)
		load.createTables()
		w.settle("with tables")
		for _, name := range []string{"", users, orders} {
			w.setReplicas(name, api.MaxReplicas)
		}
		w.rest()
		load.startClients()
		w.sleep(time.Second)

		absent := w.othersThan(w.suspect)[0] // Nobody gives up on a machine that is not the suspect.
		absent.crash(true)
		absent.held++
		if goneBefore {
			w.sleep(shard.DefaultAbsentAfter + 5*time.Second)
		}
		for _, m := range w.machines {
			m.crash(true)
		}
		for _, m := range w.machines {
			m.boot()
		}
		load.stopped = true
		elections := len(w.truths[api.CatalogShard].leaders)
		if w.sleep(5 * time.Second); len(w.truths[api.CatalogShard].leaders) > elections {
			w.fail("the catalog has gone on without %s", absent)
		}
		absent.held--
		absent.boot()
		w.settle("after the power cut")
	}
}

// With four nodes, a shard of five can never let go of the member on a replaced store. Its copies must count as done all the same.
func TestShardsThatLackANodeDoNotHoldUpTheRepairOfOthers(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1)
	for len(w.machines) < api.MaxReplicas {
		w.addMachine()
	}
	w.settle("at the start")
	for name, replicas := range []uint32{api.MaxReplicas, api.DefaultReplicas} {
		table := &api.CreateTable{Name: fmt.Sprint("t", name), Key: []string{"id"}, Shards: 16, Replicas: replicas}
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
		w.rest()
	}
	lost, emptied := w.machines[4], w.machines[3]
	lost.crash(true)
	lost.held++
	w.sleep(5 * time.Second)
	giveUp := &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{lost.disk.node}}}
	w.operator.askCatalog(&wire.CatalogRequest{Op: giveUp}, func(*wire.CatalogReply, *api.Error) {})
	w.sleep(w.awayAfter)
	w.rest()
	emptied.crash(true)
	emptied.replaceDisk()
	emptied.boot()
	w.rest()
}
