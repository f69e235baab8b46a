package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// An index's leader is paused with both its clocks, and a source waits out its lease and changes an email. The followers
// cannot reach each other, so the leader still leads when it resumes. It hears nothing from the source until it has answered.
//
// But the followers heed it only once it has heard all its partners (package rollback), so a change that is merely held up
// races the answer. Where the source is silenced, its machine is heard and the change is not.
func TestALeaderWhoseClocksHaveStoppedGoesByItsFollowers(t *testing.T) {
	t.Parallel()
	for name, definition := range map[string]*api.IndexDefinition{
		"login":        {Partition: []string{"email"}, Shards: 1, Unique: true},
		"page":         {Partition: []string{"email"}, Shards: 1},
		"checked page": {Partition: []string{"email"}, Shards: 1, CheckOnRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			queryAfterAPause(t, definition, false)
			queryAfterAPause(t, definition, true)
		})
	}
}

func queryAfterAPause(t *testing.T, definition *api.IndexDefinition, silenced bool) {
	const pause = 5 * time.Second
	w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim, s.giveUpAfter = aimAt(fleetSize), time.Minute })}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition = definition
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	index := w.table.Indexes[0].Ranges[0].Shard
	leader := w.truths[index].leader()
	followers := slices.DeleteFunc(w.holders(index), func(m *machine) bool { return m == leader.machine })
	id := w.firstAwayFrom(0, w.holders(index)...)

	pages := map[string]*api.QueryReply{}
	ask := func(email string) {
		c := w.newClient("reader")
		c.first, c.timeout = leader.node, 10*time.Second
		query := &api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": email}.Encode()}
		c.query(query, func(page *api.QueryReply) { pages[email] = page })
	}
	w.signsUp(id, "old")
	ask("another")
	w.sleep(2 * time.Second)

	w.cut("the followers hear only their leader", pause+time.Second, func(from, to *machine) bool {
		return slices.Contains(followers, to) && from != leader.machine
	})
	resumeAt := w.now + pause
	for _, m := range w.machines {
		if !slices.Contains(w.holders(index), m) {
			m.links[leader.machine.number].busyUntil = resumeAt + 100*time.Millisecond
		}
	}
	if silenced {
		w.silenced, w.silencedFor = w.shardOf(id), []api.ShardID{index}
		w.after(pause+time.Second, func() { w.silenced = 0 })
	}
	leader.machine.stopClocks(pause)
	leader.freeze(pause)
	w.sleep(3 * time.Second)
	record, changed := fields{"email": "new"}, false
	if definition.Unique {
		record = fields{} // A claim would have to wait for the leader.
	}
	change := w.load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, record)
	change.IfAbsent = false // That is drawn at random, and the record exists.
	w.newClient("writer").write(change, func(r *api.WriteReply) { changed = r != nil })
	if w.await("the change", func() bool { return changed }); w.now >= resumeAt {
		t.Fatal("the change waited for the pause")
	}
	changedAt := w.now
	w.sleep(resumeAt - w.now - time.Millisecond)
	behind := w.now - changedAt
	ask("old")
	ask("new")
	w.await("the answers", func() bool { return len(pages) == 3 })

	if page := pages["old"]; page == nil || len(page.Records) > 0 {
		t.Errorf("silenced %t: the old email gets %v", silenced, page)
	}
	if definition.Unique {
		return
	}
	if page := pages["new"]; page == nil || len(page.Records) == 0 && page.LagMs != nil && int64(*page.LagMs) < behind.Milliseconds() {
		t.Errorf("%v after the change, the new email gets %v", behind, page)
	}
}

// An index's leader begins its leases when one follower has answered a little sooner than the other. That one then stalls.
func TestLookupsWaitForNoFollowerMerelyBecauseItsClockWasReadFirst(t *testing.T) {
	t.Parallel()
	w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.networkDelay = 100 * time.Microsecond })}
	w.load = newWorkload(w.world)
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	w.sleep(5 * time.Minute) // The index rests, and reads no clocks.
	leader := w.truths[w.table.Indexes[0].Ranges[0].Shard].leader()
	followers, c := w.othersThan(leader.machine), w.newClient("reader")
	c.first = leader.node
	logIn := func(late *machine, by time.Duration) time.Duration {
		began, took := w.now, time.Duration(0)
		late.links[leader.machine.number].busyUntil = began + by
		query := &api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": "nobody"}.Encode()}
		c.query(query, func(*api.QueryReply) { took = w.now - began })
		w.await("the login", func() bool { return took > 0 })
		return took
	}
	logIn(followers[0], 6*time.Millisecond)
	w.sleep(500 * time.Millisecond)
	if took := logIn(followers[1], 200*time.Millisecond); took > 50*time.Millisecond {
		t.Errorf("a login took %v", took)
	}
}
