package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

func TestRemembersTheLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = ledBy(3)
		c := f.dial(patient)
		for range 5 {
			reply, err := c.Write(t.Context(), put())
			if err != nil || reply.Version != 3 {
				t.Fatal(reply, err)
			}
		}
		if tries := len(f.requests()); tries != 6 {
			t.Errorf("five writes took %d tries", tries)
		}
		if first := f.requests()[0]; first.node != 1 || first.Write.Retry {
			t.Errorf("the first try was %v", first)
		}
	})
}

func TestAClientWhoseClockIsWrongDrawsIDsByTheClusters(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, told := newFake(t), time.Now().Add(-time.Hour)
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if schema.RequestID(req.Write.RequestId).Millis() > told.Add(time.Hour/2).UnixMilli() {
				return &api.NativeReply{Error: &api.Error{Code: api.Error_INVALID, ClusterTimeMs: told.UnixMilli()}}
			}
			return ledBy(1)(node, req)
		}
		c, own := f.dial(patient), put()
		for range 2 {
			if _, err := c.Write(t.Context(), put()); err != nil {
				t.Error(err)
			}
		}
		own.RequestId = NewRequestID()
		if _, err := c.Write(t.Context(), own); !errors.Is(err, ErrInvalid) || len(f.requests()) != 4 {
			t.Errorf("under the caller's own id: %v, after %d tries in all", err, len(f.requests()))
		}
	})
}

func TestTheFirstWriteByAFastClockOutlivesAFailover(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.told = time.Now().Add(-time.Hour)
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case !req.Write.Retry:
				return &api.NativeReply{Error: &api.Error{Code: api.Error_OUTCOME_UNKNOWN}}
			case schema.RequestID(req.Write.RequestId).Millis() > f.told.Add(time.Hour/2).UnixMilli():
				return &api.NativeReply{Error: &api.Error{Code: api.Error_INVALID, ClusterTimeMs: f.told.UnixMilli()}}
			}
			return ledBy(1)(node, req)
		}
		if _, err := f.dial(patient).Write(t.Context(), put()); err != nil {
			t.Error(err)
		}
	})
}

func TestAClientDoesNotFollowAFastClusterUnasked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.told = time.Now().Add(time.Hour)
		if ahead := time.Until(f.dial(patient).Now()); ahead > time.Minute {
			t.Errorf("its ids are %v ahead", ahead)
		}
	})
}

func TestLostWriteIsRetriedUnderItsID(t *testing.T) {
	for name, lose := range map[string]func(*fake){
		"killed":  func(f *fake) { f.servers[1].Stop() },
		"frozen":  func(f *fake) { f.with(func() { f.frozen[1] = true }) },
		"cut off": func(*fake) {}, // It answers pings, but can commit nothing.
	} {
		bubble.Run(t, name, func(t *testing.T) {
			f := newFake(t)
			leader := api.NodeID(1)
			f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
				if node == 1 {
					return nil
				}
				return ledBy(leader)(node, req)
			}
			c, req := f.dial(Config{}), put()
			var writer sync.WaitGroup
			writer.Go(func() {
				if reply, err := c.Write(t.Context(), req); err != nil || reply.Version != 3 {
					t.Error(reply, err)
				}
			})
			f.await("the leader has the write", func() bool { return slices.ContainsFunc(f.requests(), func(s seen) bool { return s.node == 1 }) })
			lose(f)
			f.await("the followers have named the old leader", func() bool { return len(f.requests()) >= 4 })
			f.with(func() { leader = 3 })
			writer.Wait()

			tries := f.requests()
			for _, try := range tries {
				if try.Write.Retry != (try.node != 1) || !bytes.Equal(try.Write.RequestId, tries[0].Write.RequestId) {
					t.Errorf("node %d got %v", try.node, try.Write)
				}
			}
			if !req.EqualVT(put()) {
				t.Errorf("the caller's request became %v", req)
			}
		})
	}
}

func TestWaitingCallsTakeTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.frozen[1] = true
		c := f.dial(Config{})
		const calls = 500
		began := time.Now()
		var readers sync.WaitGroup
		for range calls {
			readers.Go(func() {
				if _, err := c.Get(t.Context(), get()); err != nil {
					t.Error(err)
				}
			})
		}
		f.await("all wait, and some have asked", func() bool { return len(f.requests()) >= calls+10 })
		asked := len(f.requests()) - calls
		// A turn asks two followers, and comes every 5 ms at most.
		if most := 2 * (1 + int(time.Since(began)/(5*time.Millisecond))); asked > most {
			t.Errorf("the followers were asked %d times, and %d is the most", asked, most)
		}
		f.with(func() { f.answer = ledBy(2) })
		readers.Wait()
	})
}

func TestUniqueLookupNeedsNoElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.frozen[1] = true
		f.answer = func(node api.NodeID, _ *api.NativeRequest) *api.NativeReply { return served(node) }
		c := f.dial(Config{})
		if _, err := c.Query(t.Context(), query("u")); err != nil {
			t.Fatal(err)
		}
		// A follower's hit must not make it pass for the leader, so the next lookup goes to the leader too.
		if _, err := c.Query(t.Context(), query("u")); err != nil {
			t.Fatal(err)
		}
		f.await("the leader has both", func() bool {
			return len(slices.DeleteFunc(f.requests(), func(s seen) bool { return s.node != 1 })) == 2
		})
	})
}

// The leader gives the scripted answers in turn, and then repeats the last.
func TestWhatEndsAWrite(t *testing.T) {
	unknown := refusal(api.Error_OUTCOME_UNKNOWN, false)
	for name, test := range map[string]struct {
		retry   bool
		answers []*api.NativeReply
		want    error
	}{
		"a first try's refusal":        {false, []*api.NativeReply{refusal(api.Error_DUPLICATE, false), served(1)}, ErrDuplicate},
		"overload, at once":            {false, []*api.NativeReply{refusal(api.Error_OVERLOADED, false), served(1)}, ErrOverloaded},
		"success after an outage":      {false, []*api.NativeReply{refusal(api.Error_UNAVAILABLE, false), served(1)}, nil},
		"success after doubt":          {false, []*api.NativeReply{unknown, served(1)}, nil},
		"a logged refusal after doubt": {false, []*api.NativeReply{unknown, refusal(api.Error_DUPLICATE, true)}, ErrDuplicate},
		"no other refusal after doubt": {false, []*api.NativeReply{unknown, refusal(api.Error_DUPLICATE, false)}, ErrOutcomeUnknown},
		"nor overload":                 {false, []*api.NativeReply{unknown, refusal(api.Error_OVERLOADED, false)}, ErrOutcomeUnknown},
		"nor after the caller's doubt": {true, []*api.NativeReply{refusal(api.Error_CONDITION_FAILED, false)}, ErrOutcomeUnknown},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			f := newFake(t)
			next := 0
			f.answer = func(node api.NodeID, _ *api.NativeRequest) *api.NativeReply {
				if node != 1 {
					return notLeader(1)
				}
				next++
				return test.answers[min(next, len(test.answers))-1].CloneVT()
			}
			req := put()
			req.Retry, req.RequestId = test.retry, NewRequestID()
			_, err := f.dial(patient).Write(t.Context(), req)
			wantError(t, err, test.want)
			f.with(func() {
				if next > 5 {
					t.Errorf("the leader got %d tries", next)
				}
			})
		})
	}
}

func TestDeadline(t *testing.T) {
	bubble.Run(t, "a write that nobody received is unavailable", func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		for _, server := range f.servers {
			server.Stop()
		}
		_, err := c.Write(within(t, time.Second), put())
		wantError(t, err, ErrUnavailable)
	})
	bubble.Run(t, "a write that is unanswered is unknown, and a read is unavailable", func(t *testing.T) {
		f := newFake(t)
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { return nil }
		c := f.dial(Config{})
		_, err := c.Write(within(t, 300*time.Millisecond), put())
		wantError(t, err, ErrOutcomeUnknown)
		_, err = c.Get(within(t, 300*time.Millisecond), get())
		wantError(t, err, ErrUnavailable)
	})
	bubble.Run(t, "the shard gives up first, and within minutes", func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		for _, timeout := range []time.Duration{10 * time.Second, time.Hour} {
			c.Write(within(t, timeout), put())
			tries := f.requests()
			if sent := time.Duration(tries[len(tries)-1].TimeoutMs) * time.Millisecond; sent >= min(timeout, dispatch.MaxDuration) {
				t.Errorf("%v became %v", timeout, sent)
			}
		}
	})
}

func TestCancelAndClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { return nil }
		c := f.dial(patient)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error)
		for _, ctx := range []context.Context{ctx, t.Context()} {
			go func() {
				_, err := c.Write(ctx, put())
				results <- err
			}()
		}
		f.await("the leader has both", func() bool {
			return len(slices.DeleteFunc(f.requests(), func(s seen) bool { return s.node != 1 })) == 2
		})
		cancel()
		err := <-results
		wantError(t, err, ErrOutcomeUnknown)
		wantError(t, err, context.Canceled)
		c.Close()
		wantError(t, <-results, ErrOutcomeUnknown)
		_, err = c.Write(t.Context(), put())
		wantError(t, err, ErrUnavailable)
	})
}

func TestRecordsOfOneReplyDoNotOverlap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply {
			return &api.NativeReply{Query: &api.QueryReply{Records: [][]byte{key(1), key(2)}}}
		}
		reply, err := f.dial(patient).Query(t.Context(), query("x"))
		if err != nil {
			t.Fatal(err)
		}
		_ = append(reply.Records[0], "more"...)
		if !bytes.Equal(reply.Records[1], key(2)) {
			t.Error("an append to one record changed the next")
		}
	})
}

// BenchmarkWrite's time includes the fake nodes'.
func BenchmarkWrite(b *testing.B) {
	f := newFake(b)
	f.forget = true
	c := f.dial(Config{})
	b.ReportAllocs()
	b.SetParallelism(64)
	b.RunParallel(func(pb *testing.PB) {
		for req := put(); pb.Next(); {
			if _, err := c.Write(context.Background(), req); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestLeaderOutOfReachIsAskedByWayOfAFollower(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.frozen[1] = true // To this client only: the followers go on naming it.
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.NextHop == 1 {
				return served(node)
			}
			return ledBy(1)(node, req)
		}
		c := f.dial(Config{})
		servedBy := func() api.LSN {
			reply, err := c.Write(t.Context(), put())
			if err != nil {
				t.Fatal(err)
			}
			return reply.Version
		}
		if node := servedBy(); node == 1 {
			t.Fatal("the leader was reached")
		}
		f.with(func() { f.frozen[1] = false })
		f.await("the client goes straight to the leader again", func() bool { return servedBy() == 1 })
	})
}

func TestALookupGoesToTheLeaderThatAFollowersAnswerNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(node api.NodeID, _ *api.NativeRequest) *api.NativeReply {
			reply := served(node)
			if node != 3 {
				reply.Leader = 3
			}
			return reply
		}
		c := f.dial(patient)
		for id := range 20 {
			req := query("u")
			req.Match, _ = document(Fields{"id": id})
			if _, err := c.Query(t.Context(), req); err != nil {
				t.Fatal(err)
			}
		}
		if elsewhere := slices.DeleteFunc(f.requests(), func(s seen) bool { return s.node == 3 }); len(elsewhere) != 1 {
			t.Errorf("%d lookups went to followers, want only the first", len(elsewhere))
		}
	})
}

func TestFollowersShareUniqueLookupsAndLeaveMissesToTheLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Indexes[0].Definition.CheckOnRead = true
		f.answer = func(node api.NodeID, _ *api.NativeRequest) *api.NativeReply {
			if node == 3 {
				return notLeader(0)
			}
			return served(node)
		}
		c := f.dial(patient)
		for id := range 100 {
			req := query("u")
			req.Match, _ = document(Fields{"id": id})
			if _, err := c.Query(t.Context(), req); err != nil {
				t.Fatal(err)
			}
		}
		for node := range f.servers {
			if !slices.ContainsFunc(f.requests(), func(s seen) bool { return s.node == node }) {
				t.Errorf("node %d was never asked", node)
			}
		}
	})
}
