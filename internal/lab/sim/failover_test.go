package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// slowestBesideAFailover kills a node, and times the writes and the gets of the shards that it did not lead.
func slowestBesideAFailover(t *testing.T, stuck bool) (writes, gets time.Duration) {
	w := &signUps{world: plainWorld(t, 1)}
	w.load = newWorkload(w.world)
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 12}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() {})
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	victim, id := w.truths[w.shardOf(0)].leader(), int64(0)
	submit := func(req *wire.Request, slowest *time.Duration) {
		began, leader := w.now, w.truths[w.shardOf(id)].leader()
		leader.do(func() {
			leader.host.Submit(w.shardOf(id), req, nil, func(reply *wire.Reply) {
				if *slowest = max(*slowest, w.now-began); reply.Error != nil && reply.Error.Code != api.Error_NOT_FOUND {
					t.Error(reply.Error)
				}
			})
		})
	}
	slowest := func() (writes, gets time.Duration) {
		for until := w.now + time.Second; w.now < until; w.sleep(2 * time.Millisecond) {
			for id++; w.view.Shard(w.shardOf(id)).PreferredLeader == victim.node; {
				id++
			}
			submit(&wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Table: users, Key: fields{"id": id}.Encode()}}}, &gets)
			submit(&wire.Request{Op: &wire.Request_Write{Write: w.put(id, "any")}}, &writes)
		}
		w.sleep(time.Second)
		return writes, gets
	}
	slowest() // Nodes at rest miss each other late.
	if stuck {
		w.silenced = w.shardOf(0)
	}
	victim.machine.crash(false)
	return slowest()
}

func TestWritesGiveWayToAFailoverUntilItEndsButNotForLong(t *testing.T) {
	t.Parallel()
	if writes, gets := slowestBesideAFailover(t, false); writes > 20*time.Millisecond || gets > 5*time.Millisecond {
		t.Errorf("beside a quick failover a write took %v, and a get %v", writes, gets)
	}
	if writes, gets := slowestBesideAFailover(t, true); writes < 50*time.Millisecond || writes > 100*time.Millisecond || gets > 5*time.Millisecond {
		t.Errorf("beside an election that does not end a write took %v, and a get %v", writes, gets)
	}
}
