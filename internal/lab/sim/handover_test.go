package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A machine hears nothing from the catalog, which places the leaders anew since a node has joined.
func TestALeaderWithAnOlderViewDoesNotHandBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		w := plainWorld(t, seed)
		w.rest()
		newWorkload(w).createTables()
		w.rest()
		catalog := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(catalog)
		others[0].stranded = api.CatalogShard
		before := map[api.ShardID]int{}
		for id, truth := range w.truths {
			before[id] = len(truth.leaders)
		}
		w.addMachine()
		w.sleep(8 * time.Second)
		for _, s := range w.view.Shards() {
			if elections := len(w.truths[s.Id].leaders) - before[s.Id]; elections > 3 {
				w.fail("shard %d had %d elections", s.Id, elections)
			}
		}
		others[0].stranded = 0
		w.rest()
	}
}

// Each sync is just short of the time after which the node would pass for dead.
func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	const syncTime = 2500 * time.Millisecond
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 1}}}, nil)
		w.rest()
		c, shard := w.newClient("writer"), w.view.TableNamed(orders).Ranges[0].Shard
		var write, sync func()
		write = func() {
			put := &api.WriteRequest{Table: orders, Fields: fields{"id": int64(w.now)}.Encode()}
			c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: put}}, func(history.Call, *wire.Reply, error) {})
			w.after(20*time.Millisecond, write)
		}
		write()
		slow := w.truths[shard].leader()
		sync = func() {
			slow.sync()
			slow.syncDue = true
			w.after(syncTime, sync)
		}
		w.await("a moment with no sync under way", func() bool { return !slow.syncDue })
		sync()
		if w.sleep(syncTime); w.truths[shard].leader() == slow {
			w.fail("%s still leads", slow.machine)
		}
	}
}

// syncOnlyEvery has some machines' disks sync together, and at no other times.
func (w *world) syncOnlyEvery(period time.Duration, machines []*machine) {
	for _, m := range machines {
		w.await("a moment with no sync under way", func() bool { return !m.process.syncDue })
		m.process.syncDue = true
	}
	var sync func()
	sync = func() {
		for _, m := range machines {
			m.process.sync()
			m.process.syncDue = true
		}
		w.after(period, sync)
	}
	sync()
}

// An election takes two syncs in a row, here far longer than voters wait for a successor on good disks.
func TestLeadershipsGoBackThoughEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := plainWorld(t, seed)
		w.rest()
		newWorkload(w).createTables()
		w.rest()
		w.machines[0].crash(false)
		w.sleep(time.Second)
		w.machines[0].boot()
		w.sleep(time.Second)
		w.syncOnlyEvery(400*time.Millisecond, w.machines)
		for _, s := range w.view.Shards() {
			truth := w.truths[s.Id]
			w.await("the preferred leader", func() bool { return truth.leader().node == s.PreferredLeader })
		}
	}
}

// Every sync takes longer than a voter waits between two pre-votes that fail.
func TestALeaderIsElectedThoughEveryDiskIsVerySlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		catalog := w.truths[api.CatalogShard]
		lost, term := catalog.leader().machine, catalog.term
		w.syncOnlyEvery(2*time.Second, w.othersThan(lost))
		lost.crash(false)
		w.await("a new leader", func() bool { return catalog.term > term })
	}
}

// It takes the candidate's sync, a voter's, and that of the term's first entry. One term may be lost in learning the disks' pace.
func TestAnElectionOnVerySlowDisksTakesFewSyncs(t *testing.T) {
	t.Parallel()
	const sync = 2800 * time.Millisecond
	for seed := range uint64(8) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		w.rest()
		catalog := w.truths[api.CatalogShard]
		lost := catalog.leader().machine
		w.syncOnlyEvery(sync, w.othersThan(lost)[:1+seed%2])
		w.sleep(w.upTo(2 * sync))
		term := catalog.term
		if lost.crash(false); !w.wait(8*sync, func() bool { return catalog.term > term }) {
			w.fail("nobody is elected after eight syncs")
		}
	}
}

// Elections take some syncs where every majority needs a very slow disk. One such disk beside a healthy majority must not slow them.
func TestOneVerySlowDiskDelaysNoElectionOfAHealthyMajority(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		w.rest()
		catalog := w.truths[api.CatalogShard]
		restarted := catalog.leader().machine
		w.syncOnlyEvery(2800*time.Millisecond, w.othersThan(restarted)[:1])
		w.sleep(w.upTo(6 * time.Second))
		term := catalog.term
		restarted.crash(false)
		w.sleep(w.upTo(20 * time.Second))
		restarted.boot()
		if !w.wait(2*time.Second, func() bool { return catalog.term > term }) {
			w.fail("two healthy replicas have elected nobody")
		}
	}
}

// While only two replicas run, the slow one wins about every other election. The third returns just after that.
func TestASlowDiskThatHasWonAnElectionYieldsBeforeItsNextSync(t *testing.T) {
	t.Parallel()
	for seed, staged := uint64(0), 0; staged < 3; seed++ {
		if seed == 100 {
			t.Fatal("the slow replica hardly ever wins")
		}
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		w.rest()
		catalog := w.truths[api.CatalogShard]
		restarted, term := catalog.leader().machine, catalog.term
		slow := w.othersThan(restarted)[0]
		w.syncOnlyEvery(2800*time.Millisecond, []*machine{slow})
		w.sleep(w.upTo(6 * time.Second))
		restarted.crash(false)
		won := func() bool { return slow.process.host.Stats().Elections > 0 }
		if w.wait(time.Minute, func() bool { return won() || catalog.term > term }); !won() {
			continue
		}
		staged++
		restarted.boot()
		if !w.wait(2*time.Second, func() bool { return catalog.term > term }) {
			w.fail("two healthy replicas wait for the slow one")
		}
	}
}
