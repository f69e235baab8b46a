package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// racedPages is a feed in which something happens between the calls to its shards.
type racedPages struct {
	*scenario
	between func()
}

func (s racedPages) Changes(_ context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	return pages{s.scenario}.page(req, time.Second, s.between)
}

func (s racedPages) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (string, error) {
	reply, err := s.Changes(ctx, stream.CutRequest(req, untilUs))
	return reply.GetCursor(), err
}

// onCall returns a function that acts at one of its calls, counted from 0.
func onCall(n int, act func()) func() {
	return func() {
		if n--; n == -1 {
			act()
		}
	}
}

func (s *scenario) retain(r *api.ChangeRetention) {
	s.table.Changes = r
	s.Publish(s.table)
	s.Run(time.Second)
}

// churn changes a record so many times, and gives its shard the time to trim.
func (s *scenario) churn(id string, times int) {
	for n := range times {
		s.put(id, `"n":%d`, n).succeeds()
	}
	s.Run(time.Second)
}

func TestAFreshSequenceNumberIsTakenWhileItsShardTrims(t *testing.T) {
	forSeeds(t, 40, func(s *scenario, rng *rand.Rand) {
		s.retain([]*api.ChangeRetention{{KeepS: 8}, {KeepS: 3600, MaxShardBytes: 2000}}[rng.IntN(2)])
		for range 14 {
			s.churn("ann", 4)
		}
		place := must(s.stream().Latest(s.t.Context()))
		s.churn("ann", 1)
		raced := s.stream()
		raced.Feed = racedPages{s, onCall(rng.IntN(10), func() { s.churn("ann", 8) })}
		_, err := raced.Resume(s.t.Context(), s.readStream(place, 1)[0].Sequence, rng.IntN(2) == 0)
		s.expect(err == nil, "a resume got %v", err)
		raced.Feed = racedPages{s, onCall(rng.IntN(6), func() { s.churn("ann", 8) })}
		_, err = raced.Oldest(s.t.Context())
		s.expect(err == nil, "a start at the oldest got %v", err)
	})
}

func TestAStreamGoesOnAfterARecordWheneverThatIsTrimmed(t *testing.T) {
	for call := range 16 {
		t.Run(fmt.Sprint("after call ", call), func(t *testing.T) {
			s := begin(t)
			s.retain(&api.ChangeRetention{KeepS: 5})
			s.churn("ann", 1)
			last := s.readStream(must(s.stream().Oldest(t.Context())), 1)[0]
			raced := s.stream()
			raced.Feed = racedPages{s, onCall(call, func() { s.Run(10 * time.Second) })}
			place, err := raced.Resume(t.Context(), last.Sequence, false)
			s.expect(err == nil, "got %v", err)
			s.Run(10 * time.Second)
			s.churn("bob", 1)
			s.readStream(place, 1)
		})
	}
}

func TestAFirstPageThatATrimOvertakesHasNoGapAndIsNotRefused(t *testing.T) {
	forSeeds(t, 40, func(s *scenario, rng *rand.Rand) {
		s.retain(&api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000})
		s.churn("ann", 30)
		req := &api.ChangesRequest{Table: s.table.Name, Limit: []uint32{8, 100}[rng.IntN(2)]}
		if rng.IntN(3) == 0 {
			req.Backup = &api.BackupRead{}
		}
		linger := time.Duration(rng.IntN(2)) * time.Minute
		page, err := pages{s}.page(req, linger, onCall(rng.IntN(5), func() { s.churn("ann", 30) }))
		s.expect(len(page.GetChanges()) > 0, "got no changes, and %v", err)
		for i, c := range page.Changes[1:] {
			s.expect(c.Version == page.Changes[i].Version+1, "version %d follows %d", c.Version, page.Changes[i].Version)
		}
	})
}

func TestAQuietSegmentKeepsItsSequenceNumbersThroughAMergeWithABusyOne(t *testing.T) {
	s := begin(t)
	s.retain(&api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000})
	quiet, id := s.stream(), ""
	for apart := false; !apart; {
		id += "q"
		quiet.Segment, quiet.Segments = uint32(s.hash(id)>>58), 64
		shard, whole := schema.SpanShard(s.table, schema.Segment(quiet.Segment, quiet.Segments))
		apart = whole && shard != s.home("bob").ID
	}
	s.churn(id, 2)
	records := s.readStream(must(quiet.Oldest(t.Context())), 2)
	for round := range 3 {
		s.churn("bob", 50)
		if round == 1 {
			s.split("ann").completes()
		} else {
			s.mergeAll().completes()
		}
		place, err := quiet.Resume(t.Context(), records[1].Sequence, false)
		s.expect(err == nil, "in round %d: %v", round, err)
		s.readStream(place, 0)
	}
	_, err := quiet.Resume(t.Context(), records[0].Sequence, false)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "before a trimmed record: %v", err)
}

func TestAReaderStartsAgainOnlyWhileThatLeavesNoGap(t *testing.T) {
	s := begin(t)
	for _, start := range []api.ChangesRequest_Start{api.ChangesRequest_OLDEST, api.ChangesRequest_NOW, api.ChangesRequest_SNAPSHOT} {
		for _, placed := range []bool{false, true} {
			r := must(changefeed.NewReader(&api.ChangesRequest{Table: s.table.Name, Start: start}))
			s.expect(r.Bind(s.View()) == nil, "the table is not found")
			r.BeginPage(s.Wall(), 0, time.Minute)
			for _, c := range r.Calls(s.View(), s.Wall()) {
				first := c.Request.From.CloneVT()
				first.TimeUs = 1
				r.Answer(c, &api.ShardChangesReply{To: first}, s.Wall())
			}
			s.expect(r.Page(s.Wall()) == nil, "the page does not wait for a change")
			s.expect(!placed || r.Page(s.Wall().Add(time.Minute)) != nil, "the page does not end")
			goesOn := r.Fail(r.Calls(s.View(), s.Wall())[0], &api.Error{Code: api.Error_CURSOR_EXPIRED}, s.Wall())
			s.expect(goesOn == (!placed && start != api.ChangesRequest_NOW), "from %v, placed %t: goes on %t", start, placed, goesOn)
		}
	}
}

func TestASnapshotThatOutlastsItsChangesIsRefused(t *testing.T) {
	s := begin(t)
	s.retain(&api.ChangeRetention{KeepS: 3})
	s.churn("ann", 1)
	c := s.consume("ann", api.ChangesRequest_SNAPSHOT)
	s.churn("ann", 1)
	s.Run(2 * time.Minute)
	c.next().gets(api.Error_CURSOR_EXPIRED)
}

func TestAnIteratorOutlastsOnlyTheWritesThatChangedNothing(t *testing.T) {
	s := begin(t)
	s.retain(&api.ChangeRetention{KeepS: 3})
	held := must(s.stream().Latest(t.Context()))
	s.churn("ann", 1)
	held = must(s.stream().Resume(t.Context(), s.readStream(held, 1)[0].Sequence, false))
	for range 20 {
		s.churn("ann", 1)
	}
	s.put("ann", `"n":7`).succeeds()
	s.Run(time.Second)
	s.readStream(held, 1)
	s.Run(20 * time.Second)
	_, _, err := s.stream().Read(t.Context(), held, 100)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "an iterator that has missed a record got %v", err)
}

func TestAnIteratorOutlastsUnchangedWritesUnderOtherLeadersAndShards(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"failover": func(s *scenario) { s.home("ann").FailOver() },
		"split":    func(s *scenario) { s.split("ann").catchesUp().cutsOver() },
		"merge":    func(s *scenario) { s.mergeAll().catchesUp().cutsOver() },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.retain(&api.ChangeRetention{KeepS: 3})
			held := must(s.stream().Latest(t.Context()))
			s.churn("ann", 1)
			sequence := s.readStream(held, 1)[0].Sequence
			held = must(s.stream().Resume(t.Context(), sequence, false))
			change(s)
			s.Run(time.Second)
			for range 20 {
				s.churn("ann", 1)
			}
			s.put("ann", `"n":7`).succeeds()
			s.Run(time.Second)
			s.readStream(held, 1)
			s.readStream(must(s.stream().Resume(t.Context(), sequence, false)), 1)
		})
	}
}
