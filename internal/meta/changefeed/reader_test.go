package changefeed

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// watchToEnd watches a table each of whose shards has some changes of one size, until a page says that there is no
// more. No time passes meanwhile. It returns how many changes came, and the most bytes that the reader held.
func watchToEnd(t *testing.T, shards uint32, changes int64, size int) (got, held int) {
	view := viewOfShards(shards)
	now, record := time.Unix(1, 0), make([]byte, size)
	r, err := NewReader(&api.ChangesRequest{Table: "t"})
	if err != nil || r.Bind(view) != nil {
		t.Fatal("the reader does not start")
	}
	r.BeginPage(now, 0, 0)
	for range 10_000 {
		for _, c := range r.Calls(view, now) {
			reply := &api.ShardChangesReply{To: c.Request.From.CloneVT(), More: true}
			switch to := reply.To; {
			case to.TimeUs == 0:
				to.TimeUs++
			case to.TimeUs > changes:
				reply.More = false
			case size > int(c.Request.MaxBytes):
				reply.NextBytes = uint32(size)
			default:
				to.TimeUs++
				reply.Changes = []*api.Change{{Record: record}}
			}
			r.Answer(c, reply, now)
		}
		held = max(held, r.HeldBytes())
		if page := r.Page(now); page != nil {
			if got += len(page.Changes); !page.More {
				return got, held
			}
			r.BeginPage(now, 0, WatchWait)
		}
	}
	t.Fatalf("after %d changes no page says that there is no more", got)
	return 0, 0
}

func TestAReaderOfManyShardsHoldsOnlyAFewLargeChanges(t *testing.T) {
	if got, held := watchToEnd(t, 200, 2, 1<<20); got != 400 || held > 3*pageBytes {
		t.Errorf("it got %d changes, and held %d bytes at once", got, held)
	}
}

func TestAWatchSaysAtOnceThatItHasCaughtUp(t *testing.T) {
	if got, _ := watchToEnd(t, 3, 0, 10); got != 0 {
		t.Errorf("it got %d changes", got)
	}
}

// idleWatch is a watch of two shards that has caught up, and has a call waiting at each.
func idleWatch(t *testing.T, now time.Time) (*Reader, *topology.View, []*Call) {
	view := viewOfShards(2)
	r, err := NewReader(&api.ChangesRequest{Table: "t", Start: api.ChangesRequest_NOW})
	if err != nil || r.Bind(view) != nil {
		t.Fatal("the reader does not start")
	}
	r.BeginPage(now, 0, 0)
	for _, c := range r.Calls(view, now) {
		answerAt(r, c, now)
	}
	if page := r.Page(now); page == nil || page.More {
		t.Fatalf("the first page is %v", page)
	}
	r.BeginPage(now, 0, WatchWait)
	return r, view, r.Calls(view, now)
}

func answerAt(r *Reader, c *Call, now time.Time, changes ...*api.Change) {
	to := c.Request.From.CloneVT()
	to.TimeUs = now.UnixMicro()
	r.Answer(c, &api.ShardChangesReply{To: to, NowUs: to.TimeUs, Changes: changes}, now)
}

func TestAWatchSaysMoreOnceAShardIsSilent(t *testing.T) {
	now := time.Unix(1, 0)
	r, view, calls := idleWatch(t, now)
	answerAt(r, calls[0], now.Add(shardWait))
	if page := r.Page(now.Add(shardWait)); page != nil {
		t.Fatalf("a page comes before the other shard is due: %v", page)
	}
	r.Calls(view, now.Add(shardWait))
	if page := r.Page(now.Add(WatchWait)); !page.GetMore() || page.LagMs != uint64(WatchWait.Milliseconds()) {
		t.Errorf("got %v", page)
	}
}

func TestAWatchAsksAgainIfItsAnswersHaveWaitedForItsCaller(t *testing.T) {
	for _, answers := range []bool{true, false} {
		now := time.Unix(1, 0)
		r, view, calls := idleWatch(t, now)
		answerAt(r, calls[0], now.Add(time.Second), &api.Change{})
		answerAt(r, calls[1], now.Add(time.Second))
		now = now.Add(time.Minute)
		r.BeginPage(now, 0, WatchWait)
		if page := r.Page(now); page != nil {
			t.Fatalf("a page is made of old answers alone: %v", page)
		}
		for _, c := range r.Calls(view, now) {
			if answers {
				answerAt(r, c, now, &api.Change{})
			}
		}
		page := r.Page(now.Add(renewalLinger))
		if answers && (len(page.GetChanges()) != 3 || page.More) || !answers && (len(page.GetChanges()) != 1 || page.LagMs != 60_000) {
			t.Errorf("if the shards answer is %t, and the page is %v", answers, page)
		}
	}
}
