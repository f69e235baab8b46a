package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// attested has an index by email that is in use, and a record whose shard is on none of that index's machines.
type attested struct {
	*signUps
	leader *process
	index  api.ShardID
	id     int64
}

func newAttested(t *testing.T, definition *api.IndexDefinition) *attested {
	w := &attested{signUps: &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim, s.networkDelay = aimAt(fleetSize), time.Millisecond })}}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition = definition
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	w.index = w.table.Indexes[0].Ranges[0].Shard
	w.leader, w.id = w.truths[w.index].leader(), w.firstAwayFrom(0, w.holders(w.index)...)
	w.ask("nobody")
	w.sleep(3 * time.Second)
	return w
}

func (w *attested) ask(email string) (page *api.QueryReply) {
	c, done := w.newClient("reader"), false
	c.first, c.timeout, c.alwaysInquires = w.leader.node, 10*time.Second, true
	query := &api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": email}.Encode()}
	c.query(query, func(reply *api.QueryReply) { page, done = reply, true })
	w.await("the answer", func() bool { return done })
	return page
}

func TestAnAttestedQueryWaitsForNoRound(t *testing.T) {
	t.Parallel()
	for name, unique := range map[string]bool{"login": true, "page": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAttested(t, &api.IndexDefinition{Partition: []string{"email"}, Shards: 1, Unique: unique})
			w.signsUp(w.id, "ann")
			w.sleep(time.Second)
			began := w.now
			for _, m := range w.othersThan(w.leader.machine) {
				m.links[w.leader.machine.number].busyUntil = began + 80*time.Millisecond
			}
			hit, miss := w.ask("ann"), w.ask("nobody")
			if took := w.now - began; len(hit.GetRecords()) != 1 || miss == nil || len(miss.Records) != 0 || took > 40*time.Millisecond {
				t.Errorf("two queries took %v, and got %v and %v", took, hit, miss)
			}
		})
	}
}

// After a longer pause a follower attests to nothing until its leader has met a challenge. This one only its clock can show.
func TestAProvisoDoesNotHoldAfterAShortPauseOfItsLeader(t *testing.T) {
	t.Parallel()
	const pause = 850 * time.Millisecond
	w := newAttested(t, &api.IndexDefinition{Partition: []string{"email"}, Shards: 1})
	for lag := uint32(1000); lag > 400; lag = w.ask("ann").GetLagMs() {
		w.sleep(20 * time.Millisecond)
	}
	holders, resumeAt := w.holders(w.index), w.now+pause
	for _, m := range w.othersThan(w.leader.machine) {
		m.links[w.leader.machine.number].busyUntil = resumeAt + 20*time.Millisecond
	}
	w.cut("the followers cannot elect", pause+time.Second, func(from, to *machine) bool {
		return from != w.leader.machine && to != w.leader.machine && slices.Contains(holders, from) && slices.Contains(holders, to)
	})
	w.leader.machine.stopClocks(pause)
	w.leader.freeze(pause)
	w.signsUp(w.id, "ann")
	writtenAt := w.now
	w.sleep(resumeAt - w.now)
	if page := w.ask("ann"); page == nil || len(page.Records) == 0 && page.LagMs != nil && int64(*page.LagMs) < (resumeAt-writtenAt).Milliseconds() {
		t.Errorf("%v after the write, its email gets %v", resumeAt-writtenAt, page)
	}
}

// The leader has not seen the attestation, whose clock may show a pause as long as the proviso allows.
func TestALagUnderAProvisoAllowsForAPauseThatWouldGoUnnoticed(t *testing.T) {
	t.Parallel()
	const pause = 40 * time.Millisecond
	w := newAttested(t, &api.IndexDefinition{Partition: []string{"email"}, Shards: 1})
	for range 3 { // A fetch between the two queries lowers the second lag, and then they show nothing.
		under := w.ask("ann").GetLagMs()
		c, after := w.newClient("reader"), uint32(0)
		c.first, c.timeout, c.audit = w.leader.node, time.Second, true // It asks no follower.
		c.query(&api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": "ann"}.Encode()}, func(page *api.QueryReply) { after = page.GetLagMs() })
		began := w.now
		w.await("the answer", func() bool { return after != 0 })
		if took := w.now - began; time.Duration(int64(under)-int64(after))*time.Millisecond < pause-2*took {
			t.Errorf("the lag is %d ms under a proviso, and %d ms after a round that took %v", under, after, took)
		}
	}
}
