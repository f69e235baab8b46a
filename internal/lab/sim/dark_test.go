package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// outsideCatalog returns the machines that hold no replica of the catalog.
func (w *world) outsideCatalog() []*machine {
	members := w.holders(api.CatalogShard)
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(members, m) })
}

func (w *world) waitsFor(shard api.ShardID, m *machine) bool {
	return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool {
		return r.Shard == shard && slices.Contains(r.WaitingFor, m.disk.node)
	})
}

func TestAMachineThatDiesInAPowerCutIsAwaitedUntilOneGiveUp(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, fleetSize)
	dark := w.outsideCatalog()[0]
	w.cutPower(dark)
	w.sleep(6 * time.Second)
	if !w.waitsFor(api.CatalogShard, dark) {
		w.fail("the catalog does not wait for the dark machine")
	}
	w.giveUp(dark)
	w.serves("after one give-up")
	w.rest()
	w.cutPower()
	w.sleep(time.Second)
	w.serves("after the next power cut")
}

func TestACanvassWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*world) []*machine{
		"a member":     func(w *world) []*machine { return w.holders(api.CatalogShard)[:1] },
		"another node": func(w *world) []*machine { return w.outsideCatalog()[:1] },
	} {
		w, _ := worldWithOneShard(t, fleetSize)
		dark := choose(w)
		if w.cutPower(dark...); w.leadsAndAnswers(api.CatalogShard, w.machines...) {
			w.fail("the catalog goes on without %s", name)
		}
		if !w.waitsFor(api.CatalogShard, dark[0]) {
			w.fail("the catalog does not say that it waits for %s", name)
		}
	}
}

func TestAPowerCutNeedsNoAnswerFromANodeThatIsGivenUpAndEmpty(t *testing.T) {
	t.Parallel()
	for size := 3; size <= 6; size++ {
		w, _ := worldWithTables(t, uint64(size), size)
		dead := w.machines[size-1]
		dead.crash(true)
		dead.held++
		w.sleep(2 * time.Second)
		w.giveUp(dead)
		w.sleep(20 * time.Second)
		w.cutPower()
		w.sleep(3 * time.Second)
		w.serves("after the power cut")
	}
}

// Every other machine runs on a snapshot from before a table was made, and the one that knows of it boots last.
func TestACanvassHearsAMachineThatIsSlowToBoot(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(fleetSize) })
	w.rest()
	late, last := w.outsideCatalog()[0], w.outsideCatalog()[1]
	snapshots := w.copyDisks(w.othersThan(last))
	w.makeOneShard()
	last.crash(true)
	w.putBack(snapshots)
	delete(snapshots, late)
	w.bootAll(snapshots)
	w.sleep(5 * time.Second)
	late.boot()
	w.sleep(15 * time.Second)
	last.boot()
	if w.sleep(5 * time.Second); w.err == nil && late.process.host.View().TableNamed(orders) == nil {
		w.fail("the catalog has gone on without the table")
	}
}

// cutPower reboots every machine. Some stay dark, and are kept down.
func (w *world) cutPower(dark ...*machine) {
	for _, m := range w.machines {
		m.crash(true)
		if slices.Contains(dark, m) {
			m.held++
		}
	}
	for _, m := range w.machines {
		m.boot()
	}
}

// The index's machines return on snapshots from before a sign-up, whose own shard is stalled by the dark machine.
// The survivors of that shard have only logged the sign-up, or have applied it, or have trimmed it from their change log.
func TestSignUpsGoOnBesideAStalledShardAndTakeNoneOfItsValues(t *testing.T) {
	t.Parallel()
	signUpBesideAStalledShard(t, 1, 0, 1200*time.Millisecond, time.Minute)
}

// The power cut comes soon after the index was made. In some seeds it sets a replica's state back to before that.
func TestSignUpsGoOnThoughAStalledShardHasOnlyLoggedTheIndex(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed <= 10; seed++ {
		signUpBesideAStalledShard(t, seed, 0)
	}
}

func signUpBesideAStalledShard(t *testing.T, seed uint64, ages ...time.Duration) {
	for _, age := range ages {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(fleetSize) })
		load := newWorkload(w)
		load.byEmail.definition.Shards = 1
		create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
		w.operator.alter(&api.AlterRequest{Change: create}, func() { load.createIndex(load.byEmail) })
		w.await("the table", func() bool { return w.altering == 0 })
		w.rest()
		table := w.view.TableNamed(users)
		index := w.holders(table.Indexes[0].Ranges[0].Shard)
		shardOf := func(id int64) api.ShardID {
			return schema.RecordShard(table, must(schema.ExactKey(table, fields{"id": id}.Encode())))
		}
		holdersOf := func(id int64) []*machine { return w.holders(shardOf(id)) }
		firstAwayFrom := func(machines []*machine) (id int64) {
			for slices.ContainsFunc(holdersOf(id), func(m *machine) bool { return slices.Contains(machines, m) }) {
				id++
			}
			return id
		}
		signsUp := func(id int64, email string) (done bool) {
			c, ended := w.newClient("client"), false
			c.timeout = 2 * time.Second
			put := load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{"email": email})
			c.write(put, func(reply *api.WriteReply) { done, ended = reply != nil, true })
			w.await("the sign-up", func() bool { return ended })
			return done
		}
		first := firstAwayFrom(index)
		stalled := holdersOf(first)
		dark := stalled[slices.IndexFunc(stalled, func(m *machine) bool { return slices.Contains(w.outsideCatalog(), m) })]
		second := firstAwayFrom([]*machine{dark})

		snapshots := w.copyDisks(index)
		if !signsUp(first, "ada") {
			w.fail("the first sign-up fails")
		}
		w.sleep(age)
		w.putBack(snapshots)
		// The machine runs just long enough to answer the catalog, and the other replicas of the shard never hear it.
		dark.parted = shardOf(first)
		w.cutPower()
		w.await("the catalog", func() bool {
			return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == api.CatalogShard && r.Term != 0 })
		})
		dark.crash(true)
		dark.held++
		if w.sleep(8 * time.Second); signsUp(second, "ada") {
			w.fail("a value of the stalled shard was taken again, %v after its sign-up", age)
		}
		if !w.waitsFor(shardOf(first), dark) {
			w.fail("the shard is not stalled")
		}
		if age < time.Minute && !signsUp(second, "bob") {
			w.fail("a new value is refused, %v after the first sign-up", age)
		}
	}
}
