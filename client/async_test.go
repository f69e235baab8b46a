package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// withAndWithoutALoop runs a test for both ways in which callbacks are run.
func withAndWithoutALoop(t *testing.T, test func(t *testing.T, f *fake, dial func(Config) *Client)) {
	bubble.Run(t, "goroutines", func(t *testing.T) {
		f := newFake(t)
		test(t, f, f.dial)
	})
	t.Run("loop", func(t *testing.T) {
		// A loop waits in the kernel, so its clock is real. No call may count as slow because the machine has stalled.
		usual := router.ClientPolicy
		t.Cleanup(func() { router.ClientPolicy = usual })
		router.ClientPolicy.SlowAfter = time.Hour
		loop, f := newLoop(t), newFake(t)
		var turning sync.WaitGroup
		turning.Go(func() {
			for t.Context().Err() == nil {
				loop.Turn(5 * time.Millisecond)
			}
		})
		t.Cleanup(turning.Wait)
		test(t, f, func(config Config) *Client {
			config.Loop = loop
			return f.dial(config)
		})
	})
}

func newLoop(t *testing.T) *Loop {
	loop, err := NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	return loop
}

// started starts a call, and returns a function that waits for its result.
func started[Request, Reply any](
	t *testing.T, start func(Request, time.Duration, func(Reply, error)) error, req Request, timeout time.Duration,
) func() (Reply, error) {
	var reply Reply
	var failure error
	done := make(chan struct{})
	if err := start(req, timeout, func(r Reply, err error) {
		reply, failure = r, err
		close(done) // A second callback panics.
	}); err != nil {
		t.Fatal(err)
	}
	return func() (Reply, error) {
		<-done
		return reply, failure
	}
}

func TestStartedCallsFindTheLeader(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		f.answer = ledBy(3)
		c := dial(patient)
		for range 2 {
			if reply, err := started(t, c.StartWrite, put(), 0)(); err != nil || reply.Version != 3 {
				t.Error(reply, err)
			}
			if reply, err := started(t, c.StartGet, get(), 0)(); err != nil || reply.Version != 3 {
				t.Error(reply, err)
			}
			if reply, err := started(t, c.StartQuery, query("x"), 0)(); err != nil || reply.Versions[0] != 3 {
				t.Error(reply, err)
			}
		}
		if reply, err := c.Get(t.Context(), get()); err != nil || reply.Version != 3 || len(f.requests()) != 9 {
			t.Errorf("a blocking get: %v, %v, after %d tries in all", reply, err, len(f.requests()))
		}
	})
}

func TestAStartedWriteIsRetriedUnderItsID(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		f.frozen[1], f.answer = true, ledBy(3)
		result := started(t, dial(patient).StartWrite, put(), 0)
		f.await("the leader has the write", func() bool { return len(f.requests()) > 0 })
		f.servers[1].Stop()
		if reply, err := result(); err != nil || reply.Version != 3 {
			t.Fatal(reply, err)
		}
		tries := f.requests()
		for _, try := range tries {
			if try.Write.Retry != (try.node != 1) || !bytes.Equal(try.Write.RequestId, tries[0].Write.RequestId) {
				t.Errorf("node %d got %v", try.node, try.Write)
			}
		}
	})
}

func TestAStartedCallEndsAtItsTimeoutOrWithTheClient(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { return nil }
		c := dial(patient)
		write := started(t, c.StartWrite, put(), time.Minute)
		f.await("the leader has the write", func() bool { return len(f.requests()) > 0 })
		_, err := started(t, c.StartGet, get(), 30*time.Millisecond)()
		wantError(t, err, ErrUnavailable)
		c.Close()
		_, err = write()
		wantError(t, err, ErrOutcomeUnknown)
		_, err = started(t, c.StartWrite, put(), 0)()
		wantError(t, err, ErrUnavailable)
	})
}

func TestAStartedCallFollowsTheCatalog(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Shard == 2 {
				return nil
			}
			return served(node)
		}
		c := dial(patient)
		moved := started(t, c.StartGet, get(), 0)
		f.alter(func(d *api.Delta) { d.Tables[0].Ranges[0].Shard = 9 })
		_, err := started(t, c.StartGet, &api.GetRequest{Table: "none", Key: key(1)}, 0)()
		wantError(t, err, ErrNoTable)
		if _, err := moved(); err != nil {
			t.Error(err)
		}
	})
}

func TestAStartedCallFindsATableThatTheCopyLacks(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		c := dial(patient)
		f.alter(func(d *api.Delta) { d.Tables[0].Name = "new" })
		if _, err := started(t, c.StartGet, &api.GetRequest{Table: "new", Key: key(1)}, 0)(); err != nil {
			t.Error(err)
		}
	})
}

func TestAStartedWriteDrawsAnotherIDIfTheClockIsWrong(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		told := time.Now().Add(-time.Hour)
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if schema.RequestID(req.Write.RequestId).Millis() > told.Add(time.Hour/2).UnixMilli() {
				return &api.NativeReply{Error: &api.Error{Code: api.Error_INVALID, ClusterTimeMs: told.UnixMilli()}}
			}
			return served(node)
		}
		if _, err := started(t, dial(patient).StartWrite, put(), 0)(); err != nil {
			t.Error(err)
		}
	})
}

func TestALoopBoundsTheCallsThatItHasYetToCallBack(t *testing.T) {
	loop := newLoop(t)
	c := newFake(t).dial(Config{Loop: loop})
	c.Close() // Each call now ends at once.
	var open atomic.Int64
	var err error
	for ; err == nil; open.Add(1) {
		err = c.StartGet(get(), 0, func(*api.GetReply, error) { open.Add(-1) })
	}
	wantError(t, err, ErrOverloaded)
	if open.Add(-1) != 65536 {
		t.Fatalf("%d calls are open before the first turn", open.Load())
	}
	retry := put()
	retry.RequestId, retry.Retry = NewRequestID(), true
	wantError(t, c.StartWrite(retry, 0, nil), ErrOutcomeUnknown)
	for open.Load() > 0 {
		loop.Turn(time.Millisecond)
	}
	if err := c.StartGet(get(), 0, func(*api.GetReply, error) {}); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheRepliesOfCallbacksAreLent(t *testing.T) {
	withAndWithoutALoop(t, func(t *testing.T, f *fake, dial func(Config) *Client) {
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Query.Limit == 0 {
				return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "%s", req.Query.Cursor)}
			}
			rows := slices.Repeat([][]byte{[]byte(req.Query.Cursor)}, int(req.Query.Limit))
			return &api.NativeReply{Query: &api.QueryReply{Records: rows}}
		}
		config := patient
		config.LendReplies = true
		c := dial(config)
		ask := func(rows int) *api.QueryRequest {
			req := query("x")
			req.Limit, req.Cursor = uint32(rows), fmt.Sprint("one of ", rows)
			return req
		}
		check := func(rows int, page *api.QueryReply, err error) {
			want := slices.Repeat([][]byte{[]byte(ask(rows).Cursor)}, rows)
			if !slices.EqualFunc(page.GetRecords(), want, bytes.Equal) {
				t.Errorf("a page of %d rows is %q, with the error %v", rows, page.GetRecords(), err)
			}
		}
		_, refusal := started(t, c.StartQuery, ask(0), 0)()
		kept, err := c.Query(t.Context(), ask(3))
		for round := range 20 {
			var calls sync.WaitGroup
			for i := range 10 {
				rows := 1 + (round+i*37)%100
				calls.Add(1)
				if err := c.StartQuery(ask(rows), 0, func(page *api.QueryReply, err error) {
					defer calls.Done()
					check(rows, page, err)
				}); err != nil {
					t.Fatal(err)
				}
			}
			calls.Wait()
		}
		check(3, kept, err)
		if refusal == nil || refusal.Error() != "invalid: one of 0" {
			t.Errorf("the error has become %q", refusal)
		}
	})
}
