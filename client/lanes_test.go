package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// With so many lanes, the table's shard and that of index "x" are on different ones.
const fakeLanes = 16

func TestABusyLaneGetsAConnectionOfItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.welcome = func(*api.NativeHello) *api.NativeReply { return &api.NativeReply{Lanes: fakeLanes} }
		c := f.dial(patient)
		cameBy := func() api.ShardID { return f.requests()[len(f.requests())-1].dialledFor }
		if _, err := c.Get(t.Context(), get()); err != nil || cameBy() != 2 {
			t.Fatal(err, cameBy())
		}
		if _, err := c.Query(t.Context(), query("x")); err != nil || cameBy() != 2 {
			t.Fatalf("a single query: %v, by the connection of shard %d", err, cameBy())
		}
		f.await("queries come by a connection to their lane", func() bool {
			if _, err := c.Query(t.Context(), query("x")); err != nil {
				t.Fatal(err)
			}
			return cameBy() == 4
		})

		// A node looks for the request that is cancelled among those of the same connection.
		ctx, cancel := context.WithCancel(t.Context())
		f.with(func() {
			f.seesCancels = true
			f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { cancel(); return nil }
		})
		_, err := c.Query(ctx, query("x"))
		wantError(t, err, context.Canceled)
		f.await("that connection cancels it", func() bool {
			return slices.ContainsFunc(f.requests(), func(s seen) bool { return s.Cancel && s.dialledFor == 4 })
		})
	})
}

func TestASlowCallBringsNoEarlyPingWhileItsNodeAnswersOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const silence = time.Second
		f := newFake(t)
		f.welcome = func(*api.NativeHello) *api.NativeReply { return &api.NativeReply{Lanes: fakeLanes} }
		c := f.dial(Config{Silence: silence})
		getOnce := func() {
			if _, err := c.Get(t.Context(), get()); err != nil {
				t.Fatal(err)
			}
		}
		getOnce()
		f.await("queries come by a connection to their lane", func() bool {
			_, err := c.Query(t.Context(), query("x"))
			return err == nil && f.requests()[len(f.requests())-1].dialledFor == 4
		})
		f.with(func() {
			f.seesPings = true
			f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
				if node == 1 && req.Query != nil {
					return nil
				}
				return ledBy(1)(node, req)
			}
		})
		began := time.Now()
		if err := c.StartQuery(query("x"), time.Minute, func(*api.QueryReply, error) {}); err != nil {
			t.Fatal(err)
		}
		f.await("the silent connection is pinged", func() bool {
			getOnce()
			return slices.ContainsFunc(f.requests(), func(s seen) bool { return s.node == 1 && s.Shard == 0 && s.dialledFor == 4 })
		})
		if after := time.Since(began); after < 2*silence {
			t.Errorf("the ping came after %v", after)
		}
	})
}

func TestANodeThatRefusesFurtherConnectionsStillGetsEveryCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		var dials atomic.Int64
		f.welcome = func(*api.NativeHello) *api.NativeReply {
			if dials.Add(1) > 1 {
				return refusal(api.Error_OVERLOADED, false)
			}
			return &api.NativeReply{Lanes: fakeLanes}
		}
		c, calls := f.dial(patient), 1
		if _, err := c.Get(t.Context(), get()); err != nil {
			t.Fatal(err)
		}
		f.await("two more connections have been refused", func() bool {
			if _, err := c.Query(t.Context(), query("x")); err != nil {
				t.Fatal(err)
			}
			calls++
			return dials.Load() == 3
		})
		if tries := len(f.requests()); tries != calls {
			t.Errorf("%d calls took %d tries", calls, tries)
		}
	})
}
