package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// pages reads the feed as a gateway does, which keeps nothing from one call to the next.
type pages struct{ *scenario }

func (s pages) Changes(_ context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	return s.page(req, time.Second, func() {})
}

// page lets something happen after each of the shards' answers. The pages of a watch do not linger.
func (s pages) page(req *api.ChangesRequest, linger time.Duration, between func()) (*api.ChangesReply, error) {
	r, err := changefeed.NewReader(req)
	if err == nil {
		err = r.Bind(s.View())
	}
	if err != nil {
		return nil, err
	}
	r.BeginPage(s.Wall(), linger, 0)
	return s.finishPage(r, between)
}

func (s pages) finishPage(r *changefeed.Reader, between func()) (*api.ChangesReply, error) {
	for range 1000 {
		if page := r.Page(s.Wall()); page != nil {
			return page, nil
		}
		for _, c := range r.Calls(s.View(), s.Wall()) {
			at := slices.IndexFunc(s.table.Ranges[1:], func(r *api.Range) bool { return r.Start > c.Request.From.First })
			to := s.Shard(s.table.Ranges[(at+len(s.table.Ranges))%len(s.table.Ranges)].Shard)
			call := s.submit(to, &wire.Request{Op: &wire.Request_Changes{Changes: c.Request}})
			if call.code() == ok {
				r.Answer(c, call.reply.GetChanges(), s.Wall())
			} else if call.code() != api.Error_CURSOR_EXPIRED || !r.Fail(c, call.reply.Error, s.Wall()) {
				return nil, call.reply.Error
			}
			between()
		}
	}
	return nil, r.TimedOut()
}

func (s pages) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (string, error) {
	reply, err := s.Changes(ctx, stream.CutRequest(req, untilUs))
	return reply.GetCursor(), err
}

func (s *scenario) stream() stream.Shard {
	return stream.Shard{Feed: pages{s}, Table: s.table, Past: changefeed.LongPast}
}

func forSeeds(t *testing.T, seeds uint64, test func(*scenario, *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(begin(t), rand.New(rand.NewPCG(seed, 0))) })
	}
}

func filled(id string, version, size int) *api.WriteRequest {
	return putOf(id, `"n":%d,"filler":"%s"`, version, strings.Repeat("x", size))
}

func TestEveryPageOfAFeedOrAStreamHasTheOldestUnreadChange(t *testing.T) {
	forSeeds(t, 8, func(s *scenario, rng *rand.Rand) {
		s.keepChanges(true, false)
		s.Run(time.Second)
		ctx, limit := s.t.Context(), []int{7, 100, 1000}[rng.IntN(3)]
		req := &api.ChangesRequest{Table: s.table.Name, Start: api.ChangesRequest_NOW, Limit: uint32(limit)}
		req.Cursor = must(pages{s}.Changes(ctx, req)).Cursor
		place, written := must(s.stream().Latest(ctx)), 0
		for n := range 12 {
			size := []int{10, 10, 40_000, 390_000}[rng.IntN(4)]
			var parts []*api.WriteRequest
			for id := range 1 + rng.IntN(min(api.MaxTransaction, 4_000_000/size)) {
				parts = append(parts, filled(fmt.Sprint(size, id), n, size))
			}
			s.transact(fmt.Sprint(size, 0), uint64(n), parts...).succeeds()
			if written += len(parts); n == 8 && rng.IntN(3) == 0 {
				s.mergeAll().completes()
			}
		}
		var unread []int64
		for len(unread) < written {
			records, next, err := s.stream().Read(ctx, place, limit)
			s.expect(len(records) > 0, "the stream stands after %d of %d changes: %v", len(unread), written, err)
			for _, r := range records {
				unread = append(unread, r.TimeUs)
			}
			place = next
		}
		s.expect(len(unread) == written && slices.IsSorted(unread), "the stream has the times %v", unread)
		for len(unread) > 0 {
			page, oldest := must(pages{s}.Changes(ctx, req)), unread[0]
			s.expect(slices.ContainsFunc(page.Changes, func(c *api.Change) bool { return c.TimeUs == oldest }),
				"a page of %d changes lacks the oldest", len(page.Changes))
			for _, c := range page.Changes {
				at := slices.Index(unread, c.TimeUs)
				s.expect(at >= 0, "a change has come twice")
				unread = slices.Delete(unread, at, at+1)
			}
			req.Cursor = page.Cursor
		}
	})
}

func TestAChildWithLittleMemoryFollowsACommitOfAnySize(t *testing.T) {
	forSeeds(t, 4, func(s *scenario, rng *rand.Rand) {
		s.keepChanges(rng.IntN(2) == 0, false)
		parent, ids := s.home("ann"), s.neighbours("ann", 30+rng.IntN(20))
		r := []func() step{s.mergeAll, func() step { return s.split(ids[0]) }}[rng.IntN(2)]().catchesUp()
		held := s.Hold(sent(pull))
		s.Run(time.Second / 2)
		var parts []*api.WriteRequest
		for _, id := range ids {
			parts = append(parts, filled(id, 1, 0))
		}
		s.transact(ids[0], 1, parts...).succeeds()
		for _, id := range ids[:len(ids)-1] {
			s.write(id, filled(id, 1, 390_000)).succeeds()
		}
		parent.Memory = quota.NewPool(8 << 20)
		held.Release()
		r.cutsOver().ends()
		for _, id := range ids {
			s.get(id).counts(1)
		}
	})
}

func TestASplitEndsThoughEachPullTakesSeconds(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	r := s.split("ann").catchesUp()
	slow := s.Hold(answered(pull))
	r.cutsOver()
	var underWay [3][]*shardtest.Step
	for second := range 30 {
		s.Run(time.Second)
		takeAll(underWay[second%3])
		underWay[second%3] = slow.Steal()
		slow = s.Hold(answered(pull))
	}
	s.get("ann").counts(1)
}

func TestRecordsExpireBesideOneThatIsUndecided(t *testing.T) {
	s := begin(t)
	s.expireBy("until")
	other := s.neighbours("bob", 1)[0]
	s.put("bob", `"until":5`).succeeds()
	s.put(other, `"until":10`).succeeds()
	held := s.Hold(sent(resolution))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	s.runTo(11)
	s.get(other).gets(api.Error_NOT_FOUND)
	held.Release()
	s.runTo(15)
	s.get("bob").gets(api.Error_NOT_FOUND)
}

func TestAChildReportsAParentThatItCannotPullFrom(t *testing.T) {
	s := begin(t)
	parent := s.home("ann")
	parent.Memory = quota.NewPool(1)
	r := s.split("ann")
	report := func() *wire.BaseReport { return s.Shard(r.Children[0].Shard).Report().Base }
	s.Run(time.Minute)
	s.expect(report().StalledAt == parent.ID && strings.Contains(report().StalledBy, "memory"), "got %v", report())
	parent.Memory = nil
	r.catchesUp()
	s.expect(report().StalledAt == 0, "got %v", report())
}

func TestAParentSlowsItsWritesForAChildThatCannotKeepUp(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 1 })
	ids := s.neighbours("ann", 200)
	r := s.split(ids[0]).catchesUp()
	held, written := s.Hold(sent(pull)), 0
	behind := func(c *api.Range) bool { return !s.Shard(c.Shard).Report().Base.CaughtUp }
	for round := 0; round < 10 || slices.ContainsFunc(r.Children, behind); round++ {
		s.expect(round < 300, "the children never catch up")
		for range 50 {
			written++
			code := s.put(ids[written%len(ids)], `"n":%d`, written).code()
			s.expect(code == ok || code == api.Error_OVERLOADED && round > 20, "got %v in round %d", code, round)
		}
		s.Run(time.Second / 2)
		pulls := held.Steal()
		held = s.Hold(sent(pull))
		takeAll(pulls)
	}
	held.Release()
	r.cutsOver().ends()
	s.put(ids[0], `"n":0`).succeeds()
}

// A give-up makes the LSNs jump, which a brake that outlasted it would take for commits.
func TestAGiveUpEndsAParentsBrake(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 1 })
	ids := s.neighbours("ann", 200)
	s.split(ids[0]).catchesUp()
	held := s.Hold(sent(pull))
	for written := 1; s.put(ids[written%len(ids)], `"n":%d`, written).code() == ok; written++ {
		if s.expect(written < 15_000, "the parent never brakes"); written%50 == 0 {
			s.Run(time.Second / 2)
			pulls := held.Steal()
			held = s.Hold(sent(pull))
			takeAll(pulls)
		}
	}
	s.put(ids[0], `"n":0`).gets(api.Error_OVERLOADED)
	s.home(ids[0]).GiveUpOne()
	for _, id := range ids {
		s.put(id, `"n":0`).succeeds()
	}
}
