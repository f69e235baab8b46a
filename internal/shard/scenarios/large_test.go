package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

func (s *scenario) putBody(id string, at, bytes int) *call {
	return s.write(id, withBody(id, at, bytes))
}

// trickle lets one of some steps be taken in each interval, as a slow link or disk would.
func (s *scenario) trickle(match steps, interval, d time.Duration, each func()) {
	for end := s.Now() + d; s.Now() < end; {
		held := s.Hold(match)
		for next := s.Now() + interval; s.Now() < next; s.Run(moment) {
			each()
		}
		if held.Count() > 0 {
			first := held.Await()
			held.Release()
			s.Hold(func(step *shardtest.Step) bool { return step == first }).Steal()
			first.Take()
		}
		held.Release()
	}
}

func TestLargeEntriesAreHeldBackBeforeTheirIndexLagsByTwoSeconds(t *testing.T) {
	s := begin(t)
	documents := s.including(1)
	ids := s.neighbours("ann", 8)
	var writes []*call
	// The answers come at a third of the rate of the writes, and never make a queue at the index.
	s.trickle(func(step *shardtest.Step) bool { return answered(fetch)(step) && step.To == s.home("ann").ID }, 9*moment, 6*time.Second, func() {
		writes = append(writes, s.putBody(ids[len(writes)%len(ids)], len(writes), 300_000))
		lag := documents.shard().Report().Index.GetLagMs()
		s.expect(lag <= 2000, "lag is %d ms", lag)
	})
	outcomes := map[api.Error_Code]int{}
	for _, w := range writes {
		outcomes[w.code()]++
	}
	s.expect(len(outcomes) == 2 && outcomes[api.Error_OVERLOADED] > 0 && outcomes[ok] >= 100, "outcomes: %v", outcomes)
}

// lagOfABurst sends 20 large entries at once to an index shard that gets one fetch in each interval, as one among many on a busy node does.
func lagOfABurst(t *testing.T, interval time.Duration) (broken error) {
	s := begin(t)
	documents := s.including(1)
	ids := s.neighbours("ann", 20)
	s.trickle(func(step *shardtest.Step) bool { return answered(fetch)(step) && step.To == s.home("ann").ID }, interval, 6*time.Second, func() {
		for i, id := range ids {
			s.putBody(id, i, 390_000)
		}
		ids = nil
		if lag := documents.shard().Report().Index.GetLagMs(); lag > 2000 {
			broken = fmt.Errorf("the lag reached %d ms", lag)
		}
	})
	s.putBody("ann", 0, 390_000).succeeds()
	return broken
}

func TestABurstOfLargeEntriesIsCountedBeforeItCommits(t *testing.T) {
	if err := lagOfABurst(t, 20*moment); err != nil {
		t.Error(err)
	}
}

func TestABurstOfLargeEntriesKeepsASlowIndexWithinTwoSeconds(t *testing.T) {
	if err := lagOfABurst(t, 40*moment); err != nil {
		t.Error(err)
	}
}

// slowLink lets changes reach an index shard in order, at some bytes a second and after a delay. It returns the worst lag, if that is over 2 s.
func (x build) slowLink(rate int, delay, d time.Duration, each func(moments int)) (broken error) {
	type flight struct {
		step    *shardtest.Step
		arrives time.Duration
	}
	var (
		flights []flight
		freeAt  time.Duration
		worst   uint64
	)
	for i := range int(d / moment) {
		held := x.Hold(of(x.shard(), func(step *shardtest.Step) bool { return sent(push)(step) || answered(fetch)(step) }))
		for ; len(flights) > 0 && flights[0].arrives <= x.Now(); flights = flights[1:] {
			flights[0].step.Take()
		}
		each(i)
		x.Run(moment)
		for _, step := range held.Steal() {
			freeAt = max(freeAt, x.Now()) + time.Duration(step.Request.SizeVT()+step.Reply.SizeVT())*time.Second/time.Duration(rate)
			flights = append(flights, flight{step, freeAt + delay})
		}
		if lag := uint64(x.shard().Report().Index.GetLagMs()); lag > max(worst, 2000) {
			worst, broken = lag, fmt.Errorf("the lag reached %d ms", lag)
		}
	}
	return broken
}

func succeeded(calls []*call) (n int) {
	for _, c := range calls {
		if c.code() == ok {
			n++
		}
	}
	return n
}

// burstAtEveryShard sends ten large entries to each of the table's three shards, for an index that gets some bytes a second.
func burstAtEveryShard(t *testing.T, rate int) error {
	s := begin(t)
	return s.including(1).slowLink(rate, 0, 5*time.Second, func(moments int) {
		for _, of := range []string{"ann", "bob", "cat"} {
			for i := 0; i < 10 && moments == 0; i++ {
				s.putBody(s.neighbours(of, 10)[i], i, 390_000)
			}
		}
	})
}

func TestBurstsAtSeveralShardsKeepASlowIndexWithinTwoSeconds(t *testing.T) {
	if err := burstAtEveryShard(t, 4<<20); err != nil {
		t.Error(err)
	}
}

// Each base shard lets one write through, since none knows what the others send.
func TestAnIndexThatCannotTakeOneEntryFromEachShardStaysWithinTwoSeconds(t *testing.T) {
	xfail.Known(t, "one large entry from each shard", burstAtEveryShard(t, 500_000))
}

func TestANewLeaderHoldsLargeEntriesBackBeforeItsIndexHasFetched(t *testing.T) {
	s := begin(t)
	documents, ids := s.including(1), s.neighbours("ann", 40)
	s.home("ann").FailOver()
	err := documents.slowLink(4<<20, 0, 5*time.Second, func(moments int) {
		if moments < len(ids) {
			s.putBody(ids[moments], moments, 390_000)
		}
	})
	s.expect(err == nil, "%v", err)
}

// A fetch reads past the entries of other indexes.
func TestTheLargeEntriesOfOneIndexDoNotLeaveAnotherBehind(t *testing.T) {
	s := begin(t)
	s.including(1)
	orders, ids := s.ready(openOrders()), s.neighbours("ann", 50)
	lost := s.Hold(of(orders.shard(), sent(push)))
	s.open("ann", 0).succeeds()
	lost.Steal()
	err := orders.slowLink(100<<20, 150*time.Millisecond, 2200*time.Millisecond, func(moments int) {
		s.putBody(ids[moments%10], moments, 300_000)
		if moments%10 == 0 {
			s.open(ids[10+moments/10], moments)
		}
	})
	s.expect(err == nil, "%v", err)
}

func TestLargeEntriesThatAnIndexCannotTakeLeaveRoomForSmallOnes(t *testing.T) {
	s := begin(t)
	documents, ids := s.including(1), s.neighbours("ann", 100)
	var small, large []*call
	err := documents.slowLink(3<<20, 0, 3*time.Second, func(moments int) {
		if moments%6 == 0 {
			large = append(large, s.putBody(ids[moments/6], moments, 390_000))
			small = append(small, s.putBody(ids[50+moments/6], moments, 100))
		}
	})
	s.expect(err == nil, "%v", err)
	s.expect(succeeded(small) == len(small) && succeeded(large) >= 10, "of %d writes each, %d small ones succeeded and %d large", len(small), succeeded(small), succeeded(large))
}

// A change that waits for its turn has its marks and its claim, and must give them up if it gets none.
func TestAWriteThatGetsNoTurnIsRefusedAndLeavesNothing(t *testing.T) {
	s := begin(t)
	emails, documents, ids := s.ready(unique("email")), s.including(1), s.neighbours("ann", 2)
	s.putBody("ann", 1, 100).succeeds()
	held := s.Hold(commits(documents.shard()))
	for _, id := range ids {
		s.putBody(id, 2, 390_000).succeedsAtOnce()
	}
	w := withBody("ann", 3, 390_000)
	w.Fields = record.Doc(w.Fields).With("email", record.Text("a@x"))
	waiting := s.write("ann", w).waits(500 * time.Millisecond)
	emails.lookUp("a@x").shows()
	waiting.gets(api.Error_OVERLOADED)
	held.Release()
	s.signUp("bob", "a@x").succeedsAtOnce()
	s.Run(time.Second)
	s.expect(documents.intents()+emails.intents() == 0, "intents are left")
	s.expect(documents.list().ids()[0] == "ann", "the refused write has moved its row")
}

func TestAnIndexIsNotTakenForDeadWhileItsEntriesAreOnTheirWay(t *testing.T) {
	s := begin(t)
	documents, ids := s.including(1), s.neighbours("ann", 40)
	var writes []*call
	err := documents.slowLink(1_200_000, 0, 4*time.Second, func(moments int) {
		if moments%10 == 0 {
			writes = append(writes, s.putBody(ids[moments/10], moments, 390_000))
		}
	})
	s.expect(err == nil && succeeded(writes) >= 4, "%d writes succeeded; %v", succeeded(writes), err)
}

func TestLargeEntriesTakeTheirTurnsInOrder(t *testing.T) {
	s := begin(t)
	documents, ids := s.including(1), s.neighbours("ann", 4)
	held := s.Hold(commits(documents.shard()))
	s.putBody(ids[0], 0, 390_000).succeedsAtOnce()
	s.putBody(ids[1], 1, 390_000).succeedsAtOnce()
	first, second := s.putBody(ids[2], 2, 390_000).waits(moment), s.putBody(ids[3], 3, 10_000).waits(moment)
	s.putBody("ann", 4, 100).succeedsAtOnce()
	held.Release()
	s.expect(first.succeedsAtOnce().version() < second.succeedsAtOnce().version(), "the smaller write has overtaken the larger")
}

func TestTheLargestWriteGetsInBesideAStreamOfSmallerOnes(t *testing.T) {
	s := begin(t)
	documents, ids := s.including(10), s.neighbours("ann", 50)
	var largest []*call
	err := documents.slowLink(100<<20, 2*moment, 50*moment, func(moments int) {
		if s.putBody(ids[moments], moments, 20_000); moments%25 == 20 {
			largest = append(largest, s.write("ann", large("ann", moments)))
		}
	})
	s.expect(err == nil && succeeded(largest) == len(largest), "%d of %d succeeded; %v", succeeded(largest), len(largest), err)
}

func TestNothingStaysCountedOfLargeEntriesThatCameToNothing(t *testing.T) {
	for name, end := range map[string]func(*scenario, build){
		"the leader changes":   func(s *scenario, _ build) { s.home("ann").FailOver() },
		"the index is dropped": func(_ *scenario, x build) { x.becomes(api.Index_DROPPING) },
		"its shard dies":       func(_ *scenario, x build) { x.shard().Crash() },
		"its log stands still": func(*scenario, build) {},
		"another is built":     func(s *scenario, _ build) { s.startBuild(openOrders()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.ready(unique("email"))
			documents, home, ids := s.including(1), s.home("ann"), s.neighbours("ann", 12)
			home.Memory = quota.NewPool(1 << 30)
			s.signUp("bob", "taken").succeeds()
			s.Hold(commits(documents.shard()))
			for i, id := range ids {
				w := withBody(id, i, 390_000)
				w.Fields = record.Doc(w.Fields).With("email", record.Text([]string{id, "taken"}[i%2]))
				s.write(id, w)
			}
			s.Run(moment)
			end(s, documents)
			s.Run(6 * time.Second)
			s.expect(home.Memory.Used() == 0, "%d bytes are charged", home.Memory.Used())
			s.putBody("ann", 0, 390_000).succeeds()
			s.Run(3 * time.Second)
			var again []*call
			for i, id := range s.neighbours("ann", 30)[20:] {
				again = append(again, s.putBody(id, i, 390_000))
			}
			s.expect(succeeded(again) == len(again), "only %d writes were let in", succeeded(again))
			for _, id := range ids {
				s.signUp("cat", id).code()
				s.delete(id).code()
				s.signUp("cat", id).succeeds()
			}
		})
	}
}

func TestTheLargeEntriesOfAllIndexesCountTogether(t *testing.T) {
	s := begin(t)
	s.including(10)
	held := s.Hold(commits(s.home("ann")))
	ids := s.neighbours("ann", 3)
	first, second, small := s.putBody(ids[0], 1, 390_000), s.putBody(ids[1], 2, 390_000), s.putBody(ids[2], 3, 100)
	s.Run(moment)
	held.Release()
	first.succeeds()
	small.succeeds()
	s.expect(second.code() == api.Error_OVERLOADED, "a second write of 4 MB of entries gets %v", second.code())
	s.Run(time.Second)
	s.putBody(ids[1], 2, 390_000).succeeds()
}

func TestAWriterIsChargedForLargeEntriesUntilALiveIndexHasLoggedThem(t *testing.T) {
	s := begin(t)
	documents, home := s.including(2), s.home("ann")
	home.Memory = quota.NewPool(64 << 20)
	charged := func(want bool, when string) {
		t.Helper()
		s.expect(home.Memory.Used() > 0 == want, "%d bytes are charged %s", home.Memory.Used(), when)
	}
	held := s.Hold(commits(documents.shard()))
	s.putBody("ann", 1, 100_000).succeedsAtOnce()
	charged(true, "while one index has not logged them")
	held.Release()
	s.Run(moment)
	charged(false, "once it has")

	s.Hold(commits(documents.shard()))
	s.putBody(s.neighbours("ann", 1)[0], 2, 100_000).succeedsAtOnce()
	s.Run(3 * time.Second)
	charged(false, "for an index whose log stands still")
	s.putBody(s.neighbours("ann", 2)[1], 2, 100_000).succeedsAtOnce()
	charged(false, "for one that is known to")
}

func TestADeadIndexShardHoldsNoLargeEntriesBack(t *testing.T) {
	s := begin(t)
	s.including(1).shard().Crash()
	home := s.home("ann")
	home.Memory = quota.NewPool(64 << 20)
	s.putBody("ann", 1, 100_000).succeeds()
	s.Run(time.Second)
	for i, id := range s.neighbours("ann", 20) {
		s.putBody(id, i, 100_000).succeedsAtOnce()
		s.expect(home.Memory.Used() == 0, "%d bytes are charged", home.Memory.Used())
	}
}

func TestAnIndexCatchesUpWithoutWaitingForTicks(t *testing.T) {
	s := begin(t)
	documents := s.including(1)
	held := s.Hold(changes)
	var token string
	for i, id := range s.neighbours("ann", 1000) {
		token = s.putBody(id, i, 7000).token()
	}
	held.Steal()
	documents.shard().FailOver()
	s.RunUntil(func() bool { return documents.shard().Report().Index.GetChanges() > 0 })
	s.Run(2 * tick)
	logged := documents.shard().Report().Index.GetChanges()
	s.expect(logged == 1000, "it has logged %d changes", logged)
	documents.list(token).succeedsAtOnce()
}

func TestSmallUpdatesOfLargeEntriesMakeNoLargeBatch(t *testing.T) {
	s := begin(t)
	documents := s.including(4)
	s.putBody("ann", 0, 300_000).succeeds()
	s.Run(time.Second)
	for _, r := range documents.table.Indexes {
		s.Shard(r.Ranges[0].Shard).Crash()
	}
	s.Run(3 * time.Second)
	before := s.home("ann").Stored('c')
	for i := range 20 {
		s.write("ann", &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), Fields: doc(`"at":%d`, i+1)}).succeeds()
	}
	s.expect(s.home("ann").Stored('c')-before >= 4*20, "80 large entries are in %d values", s.home("ann").Stored('c')-before)

	// An index that fetches them gets whole changes, a few at a time.
	documents.shard().Elect()
	for documents.shard().Report().Index.GetChanges() < 1+2*20 {
		held := s.Hold(answered(fetch))
		step := held.Await()
		s.expect(step.Reply.SizeVT() < 1<<20, "an answer has %d bytes", step.Reply.SizeVT())
		takeAll(held.Steal())
		s.Run(time.Microsecond)
	}
	documents.list().shows("ann")
	s.expect(documents.shard().Stored('e') == 1, "it has %d entries", documents.shard().Stored('e'))
}

func TestLargeEntriesAreHeldBackForAnIndexThatIsBeingBuilt(t *testing.T) {
	s := begin(t)
	documents := s.define(&api.IndexDefinition{Partition: []string{"merchant"}, Sort: []string{"at"}, Include: []string{"body"}})
	documents.Paused = true
	documents.becomes(api.Index_BUILDING)
	s.Run(2 * time.Second)
	held := s.Hold(commits(documents.shard()))
	taken := 0
	for i, id := range s.neighbours("ann", 20) {
		if s.putBody(id, i, 400_000).code() == ok {
			taken++
		}
	}
	s.expect(taken <= 11, "it took %d writes of 400 KB, of which the index has logged none", taken)
	s.putBody("ann", 0, 100).succeedsAtOnce()
	held.Release()
	s.Run(time.Second)
	s.putBody("ann", 1, 400_000).succeedsAtOnce()
}

// Real processes can stall, and large entries are then rightly refused. Here nothing but the resharding could cause that.
func TestASplitOrAMergeAloneRefusesNoLargeEntry(t *testing.T) {
	s := begin(t)
	s.including(2)
	var writes []*call
	write := func() {
		for end := s.Now() + time.Second; s.Now() < end; s.Run(50 * time.Millisecond) {
			for i, id := range []string{"ann", "bob", "cat", "dan", "eve"} {
				writes = append(writes, s.putBody(id, len(writes), 20_000+4000*i))
			}
		}
	}
	for _, begin := range []func() step{func() step { return s.split("ann") }, s.mergeAll} {
		resharding := begin()
		write()
		resharding.catchesUp().cutsOver()
		write()
		resharding.ends()
		write()
	}
	for _, w := range writes {
		// A parent sends the caller on to its children, which a client follows by itself.
		if w.code() != api.Error_SHARD_GONE {
			w.succeeds()
		}
	}
	writes[len(writes)-1].succeeds()
}
