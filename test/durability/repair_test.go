package durability

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// smallLog makes a node forget its Raft log after about a hundred large records.
var smallLog = []string{"--log-retain", "1MiB"}

const largeNote = 8 << 10

func TestANodeThatMissedTheLogGetsSnapshots(t *testing.T) {
	l := newLab(t, 3, largeNote, smallLog...)
	l.load(5 * writePause)
	l.Kill(c)
	l.write(400)
	l.restart(c)
	l.awaitSnapshot(c)
	// The other shards are caught at any stage of theirs.
	l.restart(c)
	l.awaitStatus(healthy)
	l.kill(a, b, c)
	l.restart(a, b, c)
	l.recovers(a)
}

// The ledger's 9 shards and the catalog make 30 replicas.
func TestMovesSurviveTheDeathOfEitherEnd(t *testing.T) {
	l := newLab(t, 3, largeNote, smallLog...)
	l.load(5 * writePause)
	l.write(200)
	added, err := l.Add()
	must(t, err)
	l.awaitSnapshot(added)
	l.restart(added)
	l.awaitStatus(holds("n4", 6, 9))

	_, err = l.client.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n1"}})
	must(t, err)
	l.restart(a)
	l.awaitStatus(holds("n1", 0, 0))
	l.Terminate(a)
	l.recovers(b)
}

func TestAnAwayNodeIsRebuiltAndMayStillReturn(t *testing.T) {
	l := newLab(t, 4, 100, "--away-after", "5s")
	l.load(writePause)
	l.Kill(a)
	l.awaitStatus(holds("n1", 0, 0))
	l.verify()

	// Its disk is full of replicas that their shards have long removed.
	l.restart(a)
	l.verify()
	l.awaitStatus(holds("n1", 6, 9))
	l.recovers(b)
}

func TestDataIsServedWhileTheCatalogHasNoMajority(t *testing.T) {
	l := newLab(t, 7, 0)
	for i := range 12 {
		must(t, l.client.Table(fmt.Sprint("t", i)).Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	}
	status := l.awaitStatus(healthy)
	catalog, err := l.client.Catalog(t.Context())
	must(t, err)
	table, victims, survivor := sparedTable(t, catalog)
	index := func(id api.NodeID) int {
		name := status.Nodes[slices.IndexFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Id == id })].Node.Name
		return int(name[1] - '1')
	}
	for _, id := range victims {
		l.Kill(index(id))
	}
	l.awaitStatus(func(status *api.StatusReply) error {
		if status.CatalogUp {
			return fmt.Errorf("the catalog is up without nodes %v", victims)
		}
		return nil
	})

	// Neither a new client nor a node that restarts needs the catalog.
	for round := range 2 {
		records := dial(t, l.Addresses()).Table(table)
		_, err := records.Put(t.Context(), l.account(round))
		must(t, err)
		l.restart(index(survivor))
		_, err = records.Get(t.Context(), client.Fields{"id": round}, &account{})
		must(t, err)
	}

	for _, id := range victims {
		l.restart(index(id))
	}
	l.awaitStatus(healthy)
	l.verify()
}

// sparedTable picks a majority of the catalog's nodes, and a table of one shard
// that has one replica on them. The survivor has another.
func sparedTable(t *testing.T, catalog *api.Delta) (table string, victims []api.NodeID, survivor api.NodeID) {
	nodes := map[api.ShardID][]api.NodeID{}
	for _, s := range catalog.Shards {
		for _, m := range s.Members {
			nodes[s.Id] = append(nodes[s.Id], m.Node)
		}
	}
	voters := nodes[api.CatalogShard]
	for _, table := range catalog.Tables {
		own := nodes[table.Ranges[0].Shard]
		victims := slices.DeleteFunc(slices.Clone(voters), func(id api.NodeID) bool { return slices.Contains(own[1:], id) })
		if len(table.Ranges) == 1 && slices.Contains(victims, own[0]) && len(victims) > len(voters)/2 {
			return table.Name, victims, own[1]
		}
	}
	t.Fatal("no table can outlive the catalog")
	return "", nil, 0
}

// The copy knows no store that still exists. Once the node's replicas have been
// rebuilt elsewhere, nobody has a reason to call it either.
func TestADiskOlderThanAllOthersRejoins(t *testing.T) {
	for name, rebuilt := range map[string]bool{"at once": false, "after its replicas were rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 4, 100, "--away-after", "5s")
			l.load(5 * writePause)
			restore := copyRunning(l)
			for node := b; node < len(l.Nodes()); node++ {
				l.replaceDisk(node)
			}

			if l.Kill(a); rebuilt {
				l.awaitStatus(holds("n1", 0, 0))
			}
			restore()
			l.restart(a)
			l.awaitStatus(holds("n1", 6, 9))
			l.recovers(b)
		})
	}
}

// A is rolled back to when it shared shards with B and C. B was away, and knows no better. C's
// store is gone, but it had handed on all that it held, so those two must not go on without it.
func TestAnOldDiskAndAnAbsenteeReviveNoFormerGroup(t *testing.T) {
	const d, e = c + 1, c + 2
	l := newLab(t, 3, 100, "--away-after", "5s")
	restore := copyRunning(l)
	l.Kill(b)
	for range 2 {
		_, err := l.Add()
		must(t, err)
	}
	l.awaitStatus(holds("n2", 0, 0))
	l.replaceDisk(c)
	l.write(100)

	l.kill(a, c, d, e)
	restore()
	l.restart(a, b, c)
	l.probe(longEnough)

	l.restart(d, e)
	l.recovers(d)
}

// The same, but C has been re-imaged and cannot join, so its blank disk looks like the only loss.
func TestAnOldDiskAnAbsenteeAndABlankNodeReviveNoFormerCatalog(t *testing.T) {
	const d, e = c + 1, c + 2
	l := newLab(t, 3, 100, "--away-after", "5s")
	restore := copyRunning(l)
	l.Kill(b)
	for range 2 {
		_, err := l.Add()
		must(t, err)
	}
	l.awaitStatus(holds("n2", 0, 0))
	_, err := l.client.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n3"}})
	must(t, err)
	l.awaitStatus(holds("n3", 0, 0))
	l.write(100)

	l.kill(a, c, d, e)
	restore()
	l.wipe(c)
	l.restart(a, b, c)
	l.probe(3 * longEnough)

	l.restart(d, e)
	l.recovers(d)
}

// Nothing answers any more at the addresses that the copy knows.
func TestAnOldDiskFindsItsClusterByThePeersThatItIsGiven(t *testing.T) {
	l := newLab(t, 3, 100, "--away-after", "5s")
	restore := copyRunning(l)
	for node, name := range []string{"n1", "n2", "n3"} {
		_, err := l.Add()
		must(t, err)
		l.Kill(node)
		l.awaitStatus(holds(name, 0, 0))
	}
	restore()
	l.restart(a)
	l.awaitStatus(holds("n1", 6, 9))
	l.verify()
}
