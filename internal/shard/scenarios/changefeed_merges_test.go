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
)

// trimOnlyAt has one shard trim its feed, by writes that change nothing, and then gives the feed room.
func (s *scenario) trimOnlyAt(id string) {
	s.retain(&api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000})
	for range 50 {
		s.put(id, `"n":1`).succeeds()
	}
	s.Run(time.Second)
	s.retain(&api.ChangeRetention{KeepS: 3600})
}

// The two records of the transaction have one time, and either may be the one that is trimmed.
func TestAStreamResumesAtWhatTheQuietParentOfAMergeHasKept(t *testing.T) {
	for _, busy := range []string{"ann", "bob"} {
		for _, past := range []changefeed.Modulus{0, changefeed.LongPast} {
			for mergeAt := -1; mergeAt < 7; mergeAt++ {
				t.Run(fmt.Sprint(busy, past, mergeAt), func(t *testing.T) {
					s := begin(t)
					s.retain(&api.ChangeRetention{KeepS: 3600})
					s.transact("ann", 1, addOne("ann"), addOne("bob")).succeeds()
					quiet := map[string]string{"ann": "bob", "bob": "ann"}[busy]
					s.put(quiet, `"n":2`).succeeds()
					shard := s.stream()
					shard.Past = past
					records, _, err := shard.Read(t.Context(), must(shard.Oldest(t.Context())), 100)
					s.expect(len(records) == 3, "got %d records, and %v", len(records), err)
					s.trimOnlyAt(busy)
					merge := func() { s.mergeAll().completes() }
					if mergeAt < 0 {
						merge()
					}
					shard.Feed = mergingFeed{pages{s}, onCall(mergeAt, merge)}
					for i, r := range records {
						place, err := shard.Resume(t.Context(), r.Sequence, false)
						if missesTrimmed := i == 0 && string(records[1].Key) == string(keyOf(busy)); missesTrimmed {
							s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "before a trimmed record: %v", err)
							continue
						}
						s.expect(err == nil, "after record %d: %v", i, err)
						s.readStream(place, 2-i)
					}
				})
			}
		}
	}
}

// mergingFeed lets something happen after each page.
type mergingFeed struct {
	pages
	after func()
}

func (f mergingFeed) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	defer f.after()
	return f.pages.Changes(ctx, req)
}

func (f mergingFeed) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (string, error) {
	return stream.Privileged(f.Changes).Cut(ctx, req, untilUs)
}

// readFeed returns the pages up to the first without more. A watch keeps its reader from one to the next.
func (s *scenario) readFeed(req *api.ChangesRequest, watches bool) (all [][]*api.Change) {
	s.t.Helper()
	r := must(changefeed.NewReader(req.CloneVT()))
	s.expect(r.Bind(s.View()) == nil, "the table is not found")
	for more, wait := true, time.Duration(0); more; wait = changefeed.WatchWait {
		var page *api.ChangesReply
		if r.BeginPage(s.Wall(), 0, wait); watches {
			page = must(pages{s}.finishPage(r, func() {}))
		} else {
			page = must(pages{s}.Changes(s.t.Context(), req))
		}
		all, req.Cursor, more = append(all, page.Changes), page.Cursor, page.More
		s.expect(len(all) < 1000, "the feed does not end")
	}
	return all
}

func TestAFeedBeginsAtTheOldestChangesOfEachParentOfAMerge(t *testing.T) {
	forSeeds(t, 6, func(s *scenario, rng *rand.Rand) {
		limit, watches := 1+rng.Uint32N(8), rng.IntN(2) == 0
		s.retain(&api.ChangeRetention{KeepS: 3600})
		s.churn("ann", 5)
		s.trimOnlyAt("bob")
		count := func() (changes int) {
			for _, page := range s.readFeed(&api.ChangesRequest{Table: s.table.Name, Limit: limit}, watches) {
				changes += len(page)
			}
			return changes
		}
		before := count()
		s.mergeAll().completes()
		after := count()
		s.expect(after == before, "the feed had %d changes before the merge, and has %d", before, after)
	})
}

func TestACursorFromBeforeAMergeGetsEachLaterTransactionInOnePage(t *testing.T) {
	forSeeds(t, 20, func(s *scenario, rng *rand.Rand) {
		s.retain(&api.ChangeRetention{KeepS: 3600})
		s.churn("ann", 2)
		s.churn("bob", 2)
		req := &api.ChangesRequest{Table: s.table.Name, Start: api.ChangesRequest_Start(rng.IntN(3)), Limit: 2 + rng.Uint32N(8)}
		req.Cursor = must(pages{s}.Changes(s.t.Context(), req)).Cursor
		s.churn("ann", rng.IntN(5))
		s.mergeAll().completes()
		const transactions = 20
		for n := range uint64(transactions) {
			s.transact("ann", n+1, addOne("ann"), addOne("bob")).succeeds()
			s.put("ann", `"n":%d`, n).succeeds()
		}
		whole := 0
		for _, page := range s.readFeed(req, rng.IntN(2) == 0) {
			parts := map[string]int{}
			for _, c := range page {
				if parts[c.Transaction]++; c.Transaction != "" && parts[c.Transaction] == 2 {
					whole++
				}
			}
		}
		s.expect(whole == transactions, "%d of %d transactions came in one page", whole, transactions)
	})
}

func TestAnAlignedFeedHasTheFirstWritesOfItsSlowerShard(t *testing.T) {
	s := begin(t)
	s.keepChanges(false, true)
	fast := s.consume("ann", api.ChangesRequest_NOW)
	fast.ask(&api.ShardChangesRequest{UntilUs: s.Wall().Add(time.Hour).UnixMicro()}).succeeds()
	s.keepChanges(true, true)
	s.Run(time.Second)
	s.expect(stream.Align(t.Context(), pages{s}, s.table) == nil, "the feed is not aligned")
	s.put("bob", `"n":1`).succeeds()
	s.readStream(must(s.stream().Oldest(t.Context())), 1)
	s.mergeAll().completes()
	s.consume("bob", api.ChangesRequest_OLDEST).reads("bob")
}
