package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// oneAccount is an account with the email "old", whose shard shares no machine with the index.
type oneAccount struct {
	*signUps
	id            int64
	source, shard api.ShardID
}

func forEachKindOfIndex(t *testing.T, test func(*testing.T, oneAccount)) {
	forEachKindOfIndexOver(t, 9, test)
}

func forEachKindOfIndexOver(t *testing.T, sources uint32, test func(*testing.T, oneAccount)) {
	t.Parallel()
	for _, unique := range []bool{false, true} {
		t.Run(fmt.Sprint("unique=", unique), func(t *testing.T) {
			t.Parallel()
			w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim, s.giveUpAfter, s.awayAfter = aimAt(fleetSize), time.Minute, time.Hour })}
			w.operator.setReplicas("", api.MaxReplicas)
			w.load = newWorkload(w.world)
			w.load.byEmail.definition = &api.IndexDefinition{Partition: []string{"email"}, Shards: 1, Unique: unique}
			create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: sources}}
			w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
			w.await("the table", func() bool { return w.altering == 0 })
			w.rest()
			w.table = w.view.TableNamed(users)
			a := oneAccount{signUps: w, shard: w.table.Indexes[0].Ranges[0].Shard}
			a.id = w.firstAwayFrom(0, w.holders(a.shard)...)
			a.source = w.shardOf(a.id)
			test(t, a)
			if err := w.truths[a.shard].check(a.shard, w.truths); err != nil {
				t.Error(err)
			}
		})
	}
}

// page returns nil if the query fails.
func (a oneAccount) page() (page *api.QueryReply) {
	c, ended := a.newClient("reader"), false
	c.timeout = 3 * time.Second
	query := &api.QueryRequest{Table: users, Index: a.table.Indexes[0].Name, Match: fields{"email": "old"}.Encode()}
	c.query(query, func(reply *api.QueryReply) { page, ended = reply, true })
	a.await("the page", func() bool { return ended })
	return page
}

func (a oneAccount) mustBeListed(when string) {
	if page := a.page(); len(page.GetRecords()) != 1 || page.LagMs == nil && !a.load.byEmail.definition.Unique {
		a.fail("%s the page is %v", when, page)
	}
}

// dropEmail reports whether the write is confirmed in time.
func (a oneAccount) dropEmail(timeout time.Duration) (confirmed bool) {
	c, ended, req := a.newClient("writer"), false, a.load.newWrite(api.WriteRequest_PUT, users, fields{"id": a.id}, fields{})
	c.timeout, req.IfAbsent, req.RequestId = timeout, false, nil
	c.write(req, func(reply *api.WriteReply) { confirmed, ended = reply != nil, true })
	a.await("the write", func() bool { return ended })
	return confirmed
}

func TestPagesGoOnBesideAStalledSource(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{time.Second, time.Minute} { // After the second, the index shard rests.
		t.Run(idle.String(), func(t *testing.T) {
			forEachKindOfIndex(t, func(t *testing.T, a oneAccount) {
				a.signsUp(a.id, "old")
				a.sleep(idle)
				switchOff(a.holders(a.source)[:2]...)
				if idle == time.Minute && a.load.byEmail.definition.Unique {
					a.page() // The login that wakes the index shard is not held for its leases, and goes to the source.
				}
				for range 40 {
					a.sleep(300 * time.Millisecond)
					a.mustBeListed("beside the stalled source")
				}
				if a.dropEmail(time.Second) {
					a.fail("the source is not stalled")
				}
			})
		})
	}
}

func TestAnIndexLeaderKeepsItsLeadBesideAStalledSource(t *testing.T) {
	forEachKindOfIndex(t, func(_ *testing.T, a oneAccount) {
		a.signsUp(a.id, "old")
		preferred := a.truths[a.shard].leader().machine
		preferred.crash(false)
		a.sleep(4 * time.Second)
		a.silenced = a.source
		a.sleep(4 * time.Second)
		preferred.boot()
		for range 30 {
			a.sleep(500 * time.Millisecond)
			// The lag may be unknown, since the clock of a process that started later cannot time the source's last proof.
			if page := a.page(); len(page.GetRecords()) != 1 {
				a.fail("once the preferred leader is back the page is %v", page)
			}
		}
		a.silenced = 0
		a.await("the hand-over", func() bool { return a.truths[a.shard].leader() == preferred.process })
	})
}

func TestASourceThatIsOnlyCutOffEndsItsLeasesBeforeItCommits(t *testing.T) {
	forEachKindOfIndex(t, func(_ *testing.T, a oneAccount) {
		a.signsUp(a.id, "old")
		a.sleep(time.Second)
		a.silenced, a.silencedFor = a.source, []api.ShardID{a.shard, api.CatalogShard}
		a.sleep(4 * time.Second)
		if a.dropEmail(6 * time.Second) {
			a.fail("the change is shown although neither the index nor the catalog has heard of it")
		}
		a.mustBeListed("while the change waits")

		a.silencedFor = a.silencedFor[:1]
		if !a.dropEmail(4 * time.Second) {
			a.fail("the change still waits although the catalog is in reach")
		}
		for range 3 {
			if page := a.page(); len(page.GetRecords()) > 0 {
				a.fail("the page has a row that has left")
			}
		}
	})
}

func TestASourceThatHasLostAWriteEndsItsLeasesBeforeItAnswers(t *testing.T) {
	forEachKindOfIndexOver(t, 6, func(t *testing.T, a oneAccount) {
		// A catalog that is set back with the source extends no lease.
		for a.catalogMachinesOf(a.source) > api.MaxReplicas/2 {
			if a.id = a.firstAwayFrom(a.id+1, a.holders(a.shard)...); a.id > 1000 {
				t.Fatal("no source is apart from both the index and most of the catalog")
			}
			a.source = a.shardOf(a.id)
		}
		a.loseTheSignUp()
	})
}

func (w *world) catalogMachinesOf(id api.ShardID) int {
	return len(slices.DeleteFunc(w.holders(id), func(m *machine) bool { return !slices.Contains(w.holders(api.CatalogShard), m) }))
}

// As the shards are placed, this source's machines are a majority of the catalog.
func TestASourceThatIsSetBackWithTheCatalogLeavesNoRowBehind(t *testing.T) {
	forEachKindOfIndex(t, func(_ *testing.T, a oneAccount) { a.loseTheSignUp() })
}

// loseTheSignUp sets the source back to before the account, and keeps that from the index.
func (a oneAccount) loseTheSignUp() {
	early := a.copyDisks(a.holders(a.source))
	a.signsUp(a.id, "old")
	a.sleep(time.Second)
	a.silenced, a.silencedFor = a.source, []api.ShardID{a.shard}
	a.putBack(early)
	a.bootAll(early)

	c, gone := a.newClient("reader"), false
	c.timeout = time.Second
	var get func()
	get = func() {
		c.get(&api.GetRequest{Table: users, Key: fields{"id": a.id}.Encode()}, func(*api.GetReply) {
			if gone = c.lastTry.Failure == "not_found"; !gone {
				a.after(100*time.Millisecond, get)
			}
		})
	}
	get()
	a.await("the record to be missed", func() bool { return gone })
	if page := a.page(); len(page.GetRecords()) > 0 {
		a.fail("the page has a row that has left")
	}
}

// Its callers leave the barrier to the leader, as those by HTTP do. That lacks a third clock, and the source does not answer either.
func TestLoginsGoOnBesideAStalledSourceAsAFollowerDiesAndReturns(t *testing.T) {
	forEachKindOfIndex(t, func(t *testing.T, a oneAccount) {
		if !a.load.byEmail.definition.Unique {
			return
		}
		a.signsUp(a.id, "old")
		leader := a.truths[a.shard].leader()
		follower := slices.DeleteFunc(a.holders(a.shard), func(m *machine) bool { return m == leader.machine })[0]
		p := &pausedPair{signUps: a.signUps, leader: leader}
		logIn := func(when string) {
			for until := a.now + 5*time.Second; a.now < until; a.sleep(70 * time.Millisecond) {
				if began := a.now; !p.finds() || a.now-began > 150*time.Millisecond {
					t.Fatalf("%s a login has missed, or took %v", when, a.now-began)
				}
			}
		}
		logIn("at first")
		a.silenced = a.source
		follower.crash(false)
		logIn("after the follower's death")
		follower.boot()
		logIn("after its return")
		a.silenced = 0
	})
}
