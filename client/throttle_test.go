package client

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// flooded is a client whose lookups of index "x" have their own lane at node 1.
type flooded struct {
	*fake
	client *Client
	// sent counts the lookups of that index that the node has got. It is under the fake's lock.
	sent int
}

// newFlooded has the node refuse those lookups unless it is told to answer them, by their number.
func newFlooded(t *testing.T, refused *api.NativeReply, answers func(int) bool) *flooded {
	f := &flooded{fake: newFake(t)}
	f.welcome = func(*api.NativeHello) *api.NativeReply { return &api.NativeReply{Lanes: fakeLanes} }
	f.forget, f.answer = true, func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
		if req.Shard == 4 {
			if f.sent++; !answers(f.sent) {
				return refused.CloneVT()
			}
		}
		return served(node)
	}
	f.client = f.dial(patient)
	return f
}

// offer makes lookups at 5,000 a second, and returns how many of them reach the node.
func (f *flooded) offer(n int) (sent int) {
	f.with(func() { sent = -f.sent })
	for range n {
		if _, err := f.client.Query(f.Context(), query("x")); err != nil {
			wantError(f, err, ErrOverloaded)
		}
		time.Sleep(200 * time.Microsecond)
	}
	f.with(func() { sent += f.sent })
	return sent
}

func byTheLane() *api.NativeReply {
	reply := refusal(api.Error_OVERLOADED, false)
	reply.Leader = 1
	return reply
}

func TestALaneThatRefusesMostLookupsGetsAboutTwiceWhatItAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var next time.Time
		calm := false
		f := newFlooded(t, byTheLane(), func(int) bool { // 500 a second
			if now := time.Now(); !calm && now.Before(next) {
				return false
			} else if next = next.Add(2 * time.Millisecond); next.Before(now) {
				next = now
			}
			return true
		})
		f.offer(2500)
		if sent := f.offer(2500); sent < 400 || sent > 800 {
			t.Errorf("%d lookups are sent while 250 are answered", sent)
		}
		for range 50 {
			f.offer(1)
			if _, err := f.client.Get(t.Context(), get()); err != nil {
				t.Fatalf("a lookup at another lane: %v", err)
			}
		}
		f.with(func() { calm = true })
		time.Sleep(100 * time.Millisecond)
		if sent := f.offer(500); sent != 500 {
			t.Errorf("%d of 500 are sent once the lane has stopped refusing", sent)
		}
	})
}

func TestTheClientItselfRefusesNothingForAFewRefusalsOrForThoseOfAShard(t *testing.T) {
	for name, node := range map[string]struct {
		refused *api.NativeReply
		answers func(int) bool
	}{
		"a third, by the lane": {byTheLane(), func(n int) bool { return n%3 != 0 }},
		"all, by the shard":    {refusal(api.Error_OVERLOADED, false), func(int) bool { return false }},
	} {
		bubble.Test(t, func(t *testing.T) {
			if sent := newFlooded(t, node.refused, node.answers).offer(1000); sent != 1000 {
				t.Errorf("%s: %d of 1000 are sent", name, sent)
			}
		})
	}
}

func TestANewLeaderGetsAllTheLookupsThatItsPredecessorRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFlooded(t, byTheLane(), func(int) bool { return false })
		f.offer(1000)
		f.with(func() { f.answer = ledBy(2) })
		failed := 0
		for range 500 { // No time passes, so only the news of the leader can end the refusals.
			if _, err := f.client.Query(t.Context(), query("x")); err != nil {
				failed++
			}
		}
		if failed > 16 {
			t.Errorf("%d are refused", failed)
		}
	})
}
