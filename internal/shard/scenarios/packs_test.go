package scenarios

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// results returns how many results a shard counts, or its rows of results if those are more.
func results(sh *shardtest.Shard) int {
	return max(int(sh.Report().Base.IdempotencyRecords), rowsOfResults(sh))
}

func rowsOfResults(sh *shardtest.Shard) int { return sh.Stored('i') + sh.Stored('j') }

// acknowledged is a write with its answer.
type acknowledged struct {
	id    string
	write *api.WriteRequest
	reply *api.WriteReply
}

// writeMany increments some of Ann's neighbours, under ids that were drawn up to some time ago.
func (s *scenario) writeMany(n int, disorder time.Duration) (all []acknowledged) {
	rng := rand.New(rand.NewPCG(uint64(s.Now()), uint64(n)))
	for _, id := range s.neighbours("ann", n) {
		drawn := s.Wall().Add(s.ClockError - time.Duration(rng.Int64N(int64(disorder)+1)))
		w := under(schema.NewRequestID(drawn, rng.Uint64()).Bytes(), increment(id), false)
		all = append(all, acknowledged{id, w, s.write(id, w.CloneVT()).succeeds().reply.GetWrite()})
	}
	return all
}

func (s *scenario) retriesGetTheirAnswers(all []acknowledged) {
	s.t.Helper()
	for _, a := range all {
		again := s.write(a.id, a.write.CloneVT()).succeeds().reply.GetWrite()
		s.expect(again.EqualVT(a.reply), "a retry got %v, and its first try %v", again, a.reply)
	}
}

func TestResultsShareRowsAndAreFoundUntilTheyExpire(t *testing.T) {
	s := begin(t, shortRetention)
	home := s.home("ann")
	s.Run(time.Second)
	all := s.writeMany(500, 100*time.Millisecond)
	s.expect(results(home) == 500 && rowsOfResults(home) < 50, "%d results take %d rows", results(home), rowsOfResults(home))
	s.retriesGetTheirAnswers(all)
	home.FailOver()
	s.retriesGetTheirAnswers(all)
	s.Run(retention * 3 / 4) // Into the next epoch.
	all = append(all, s.writeMany(100, 0)...)
	s.retriesGetTheirAnswers(all)

	s.Run(expiry)
	s.expect(results(home) == 0, "results are left")
	for _, a := range all {
		s.isUntimely(s.write(a.id, a.write), "too old")
	}
}

func TestPackedResultsFollowTheirRecordsThroughASplitAndAMerge(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	all := s.writeMany(230, 100*time.Millisecond)
	at := topology.Locate(s.table.Ranges, s.hash("ann"))
	split := s.reshard(at, at+1, s.table.Ranges[at].Start/2+topology.LastHash(s.table.Ranges, at)/2).catchesUp()
	all = append(all, s.writeMany(70, 0)...)
	split.cutsOver().ends()
	s.retriesGetTheirAnswers(all)
	all = append(all, s.writeMany(70, 0)...)
	s.mergeAll().completes()
	s.retriesGetTheirAnswers(all)
	s.expect(results(s.home("ann")) == len(all), "%d results for %d writes", results(s.home("ann")), len(all))
}

func TestACrowdOfIDsOfOneTimeIsNotAllPacked(t *testing.T) {
	s := begin(t)
	all := s.writeMany(2500, 0)
	s.expect(s.home("ann").Stored('i') >= 2500-2048, "a search would read the results of all")
	s.retriesGetTheirAnswers(all)
}

func TestADroppedTablePassesOnTheIDsOfItsPackedResults(t *testing.T) {
	for name, lead := range map[string]time.Duration{"of the past": 0, "of the future": time.Hour} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			s.ClockError = lead
			all := s.writeMany(130, 100*time.Millisecond)
			s.ClockError = 0
			s.createAgain("id")
			s.ClockError = lead
			for _, a := range all {
				s.isUntimely(s.write(a.id, a.write), "created again")
			}
		})
	}
}

func TestAStampedResultIsKeptForTwelveAndAHalfMinutes(t *testing.T) {
	s := begin(t)
	s.write("ann", s.stamped(1, false)).succeeds()
	s.Run(5*time.Minute - time.Second) // The worst moment: its epoch is about to end.
	version := s.write("ann", s.stamped(2, false)).version()
	s.Run(12*time.Minute + 29*time.Second)
	s.expect(s.write("ann", s.stamped(2, true)).version() == version, "the retry wrote again")
}
