package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

// What is let in is bounded in bytes, whatever the index can take in that time.
func TestABurstOfLargeEntriesKeepsASlowIndexWithinTwoSeconds(t *testing.T) {
	xfail.Known(t, "a burst of large entries", lagOfABurst(t, 40*moment))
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
