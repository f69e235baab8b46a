package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Fewer than half of the clocks are wrong at any moment. Every write must then get a commit time that is nearly right,
// no record may expire, and a backup's hold must last.
func TestAMinorityOfWrongClocksDeletesNothingAndMovesNoCommitTime(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*sessions){
		"all start":           (*sessions).startAll,
		"beside a dead node":  (*sessions).startBesideADeadNode,
		"without the catalog": (*sessions).startWithoutTheCatalog,
		"one after another":   (*sessions).goWrongInTurn,
		"leaps":               (*sessions).leapInTurn,
	} {
		for seed := *first; seed < *first+min(*schedules, 16); seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newSessions(plainWorld(t, seed))
				s.keepWriting()
				fault(s)
				s.awaitWrites(s.table().Ranges...)
				s.sleep(3 * time.Second)
				s.check()
			})
		}
	}
}

// sessions is a table with a feed and a backup's hold, whose records have an hour to live.
type sessions struct {
	*client
	// off is what wrong clocks are wrong by.
	off time.Duration
	// sent has the time at which each id was written, and acknowledged the shard of each write that succeeded.
	sent         []time.Time
	acknowledged map[int64]api.ShardID
	stopped      bool
}

func newSessions(w *world) *sessions {
	s := &sessions{client: w.newClient("sessions"), acknowledged: map[int64]api.ShardID{}}
	s.timeout, s.off = time.Second, oneOf(w.schedule, 2*time.Hour, 2*time.Hour, 10_000*time.Hour, -2*time.Hour)
	create := &api.CreateTable{Name: "sessions", Key: []string{"id"}, Shards: 6, Expires: "until", Changes: &api.ChangeRetention{KeepS: 3600}}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, s.renewHold)
	w.rest()
	w.sleep(3 * time.Second)
	return s
}

func (s *sessions) table() *api.Table { return s.view.TableNamed("sessions") }

func (s *sessions) renewHold() {
	hold := &api.SetChanges{Table: "sessions", Backup: 1, Retention: &api.ChangeRetention{KeepS: 3600}}
	s.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: hold}}, nil)
}

func (s *sessions) shardOf(id int64) api.ShardID {
	return schema.RecordShard(s.table(), must(schema.ExactKey(s.table(), fields{"id": id}.Encode())))
}

func (s *sessions) keepWriting() {
	if s.stopped {
		return
	}
	id := int64(len(s.sent))
	s.sent = append(s.sent, s.trueTime())
	put := &api.WriteRequest{Table: "sessions", Op: api.WriteRequest_PUT, Fields: fields{"id": id, "until": s.trueTime().Unix() + 3600}.Encode()}
	s.call(s.shardOf(id), &wire.Request{Op: &wire.Request_Write{Write: put}}, func(_ history.Call, _ *wire.Reply, err error) {
		if err == nil {
			s.acknowledged[id] = s.shardOf(id)
		}
	})
	s.after(30*time.Millisecond, s.keepWriting)
}

// awaitWrites waits until each of some shards has taken a write that was sent from now on.
func (s *sessions) awaitWrites(ranges ...*api.Range) {
	since := len(s.sent)
	for _, r := range ranges {
		s.await(fmt.Sprint("a write to shard ", r.Shard), func() bool {
			for id := max(since, len(s.sent)-100); id < len(s.sent); id++ {
				if s.acknowledged[int64(id)] == r.Shard {
					return true
				}
			}
			return false
		})
	}
}

func (s *sessions) shuffled() []*machine {
	all := slices.Clone(s.machines)
	s.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// startAll has the machines with the wrong clocks start first.
func (s *sessions) startAll() {
	power, all := s.chance(50), s.shuffled()
	for i, m := range all {
		if i < (len(all)-1)/2 {
			m.keepDown(0, power)
			m.wallError = s.off
		} else {
			m.keepDown(s.upTo(2*time.Second), power)
		}
	}
	s.renewHold()
}

func (s *sessions) startBesideADeadNode() {
	all := s.shuffled()
	all[0].keepDown(20*time.Second, true)
	all[1].keepDown(s.upTo(time.Second), false)
	all[1].wallError = s.off
	s.renewHold()
	s.sleep(20 * time.Second)
}

// startWithoutTheCatalog demands that the shards which still have a majority take writes.
func (s *sessions) startWithoutTheCatalog() {
	dead := s.holders(api.CatalogShard)[:2]
	for _, m := range dead {
		m.crash(false)
	}
	isDead := func(m *machine) bool { return slices.Contains(dead, m) }
	wrong := slices.DeleteFunc(s.shuffled(), isDead)[0]
	wrong.keepDown(s.upTo(time.Second), false)
	wrong.wallError = s.off
	s.awaitWrites(slices.DeleteFunc(slices.Clone(s.table().Ranges), func(r *api.Range) bool {
		return len(slices.DeleteFunc(s.holders(r.Shard), isDead)) < 2
	})...)
	s.sleep(3 * time.Second)
	for _, m := range dead {
		m.boot()
	}
}

// goWrongInTurn switches off a machine with a wrong clock, which returns with a right one while another's is wrong.
func (s *sessions) goWrongInTurn() {
	all := s.shuffled()
	wrong := (len(all) - 1) / 2
	for _, m := range all[:wrong] {
		m.wallError = s.off
	}
	s.sleep(4 * time.Second)
	all[0].crash(true)
	all[0].wallError = 0
	s.sleep(oneOf(s.schedule, 100*time.Millisecond, 6*time.Second))
	all[wrong].wallError = s.off
	s.sleep(4 * time.Second)
	all[0].boot()
	s.sleep(4 * time.Second)
}

// leapInTurn has each machine's monotonic clock jump, alone or with its wall clock.
func (s *sessions) leapInTurn() {
	both := s.chance(50)
	for _, m := range s.shuffled() {
		m.process.startedAt -= 2 * time.Hour
		if both {
			m.wallError = 2 * time.Hour
		}
		s.sleep(5 * time.Second)
		m.wallError = 0
		s.awaitWrites(s.table().Ranges...)
	}
}

func (s *sessions) ask(shard api.ShardID, req *wire.Request) (reply *wire.Reply, err error) {
	done := false
	s.call(shard, req, func(_ history.Call, r *wire.Reply, e error) { done, reply, err = true, r, e })
	s.await("an answer", func() bool { return done })
	return reply, err
}

func (s *sessions) check() {
	s.stopped, s.timeout = true, leasesOver
	s.rest()
	all := schema.Segment(0, 1)
	for _, from := range changefeed.Divide(s.table(), &api.FeedPosition{First: all.First, Last: all.Last}) {
		for more := true; more && s.err == nil; {
			shard, _ := schema.SpanShard(s.table(), changefeed.Span(from))
			ask := &api.ShardChangesRequest{From: from, Start: api.ChangesRequest_OLDEST, Limit: 100}
			reply, err := s.ask(shard, &wire.Request{Op: &wire.Request_Changes{Changes: ask}})
			if err != nil {
				s.fail("the feed cannot be read: %v", err)
			}
			for _, change := range reply.GetChanges().GetChanges() {
				s.checkChange(change)
			}
			from, more = reply.GetChanges().GetTo(), reply.GetChanges().GetMore()
		}
	}
	if len(s.acknowledged) > 0 {
		s.fail("the feed lacks %d writes", len(s.acknowledged))
	}
	if holds := s.table().Backups; len(holds) != 1 || time.UnixMilli(holds[0].UntilMs).Sub(s.trueTime()) > time.Hour {
		s.fail("a hold of an hour has become %v", holds)
	}
}

func (s *sessions) checkChange(change *api.Change) {
	if len(change.Record) == 0 {
		s.fail("a live record has expired")
		return
	}
	id := history.Decode(change.Record)["id"].(int64)
	delete(s.acknowledged, id)
	if off := time.UnixMicro(change.TimeUs).Sub(s.sent[id]); off.Abs() > 5*time.Second {
		s.fail("the commit time of write %d is %v off", id, off)
	}
}
