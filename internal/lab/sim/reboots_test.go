package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// worldWithTables is a plain world at rest.
func worldWithTables(t *testing.T, seed uint64, machines int) (*world, *workload) {
	w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(machines) })
	load := newWorkload(w)
	load.createTables()
	w.await("the tables", func() bool { return w.altering == 0 })
	w.rest()
	return w, load
}

func (m *machine) reboot() {
	m.crash(true)
	m.boot()
}

// A node that has just started has yet to find any peer down. If it promoted the absent voter, the next reboot would wait for that.
func TestALeaderThatHasJustStartedPromotesNoAbsentVoter(t *testing.T) {
	for seed := range uint64(6) {
		w, _ := worldWithTables(t, seed, 3)
		first := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(first)
		others[0].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		w.onPromotion = func(shard api.ShardID, leader *machine) {
			w.fail("%s promotes a voter of shard %d that is down", leader, shard)
		}
		for _, m := range []*machine{first, others[1], first} {
			m.reboot()
			w.sleep(3 * time.Second)
		}
	}
}

// A rolling restart stops the next node as soon as this one is ready.
func TestANodeIsNotReadyWhileItsVotersAreBehind(t *testing.T) {
	w, load := worldWithTables(t, 1, 3)
	m := w.machines[2]
	m.crash(false)
	load.startClients()
	w.sleep(3 * time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	m.stranded = w.view.TableNamed(orders).Ranges[0].Shard
	m.boot()
	if w.wait(3*time.Second, m.process.host.CaughtUp) {
		w.fail("%s is ready, and lacks the writes of shard %d", m, m.stranded)
	}
	m.stranded = 0
	w.await("the node to be ready", m.process.host.CaughtUp)
}
