package changefeed

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
