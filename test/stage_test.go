package test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

type fields = history.Record

// clusters has a place for each cluster that may run at once. A small machine runs one at a time.
var clusters = make(chan struct{}, max(runtime.NumCPU()/6, 1))

// sideBySide lets a test that has a cluster of its own run beside others, as far as there are cores for them.
func sideBySide(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
}

// stage is what a scene works with.
type stage struct {
	*testing.T
	*workload.Caller
	lab  *chaos.Lab
	last int64
}

func (s *stage) id() int64 {
	s.last++
	return s.last
}

func (s *stage) email() string { return fmt.Sprint(s.id(), "@example.com") }

func (s *stage) put(table string, r fields) *api.WriteRequest {
	r["stamp"] = s.id()
	return &api.WriteRequest{Table: table, Fields: r.Encode(), RequestId: client.NewRequestID()}
}

func (s *stage) signUp(id int64, email string) *api.WriteRequest {
	return s.put(s.lab.Accounts, fields{"id": id, "email": email})
}

func (s *stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *stage) await(complaint func() error) {
	s.Helper()
	s.must(workload.Await(s.Context(), func(context.Context) error { return complaint() }))
}

func (s *stage) expect(op *history.Op, want history.Failure) *history.Op {
	s.Helper()
	if op.Failure != want {
		s.Fatalf("%s %s got %q (%s), not %q", op.Kind, op.Fields, op.Failure, op.Message, want)
	}
	return op
}

// hasty sends a write and soon gives up on it. Later tries are retries.
func (s *stage) hasty(req *api.WriteRequest) {
	hasty := *s.Caller
	hasty.Timeout = 300 * time.Millisecond
	hasty.Write(req)
	req.Retry = true
}

// settle sends a write until it is answered, as an application would: again
// under its id if the outcome is unknown, and under a new one if nothing was written.
func (s *stage) settle(req *api.WriteRequest) (op *history.Op) {
	req = req.CloneVT()
	_ = workload.Await(s.Context(), func(context.Context) error {
		if op = s.Write(req); op.Answered() {
			return nil
		}
		if req.Retry = op.Failure == history.Unknown; !req.Retry {
			req.RequestId = client.NewRequestID()
		}
		return errors.New(op.Message)
	})
	return op
}

func (s *stage) together(writes ...*api.WriteRequest) []*history.Op {
	ops := make([]*history.Op, len(writes))
	var wg sync.WaitGroup
	for i, req := range writes {
		wg.Go(func() { ops[i] = s.settle(req) })
	}
	wg.Wait()
	return ops
}

func (s *stage) ask(query *api.QueryRequest) (page *history.Op) {
	s.Helper()
	s.await(func() error {
		if page = s.Query(query); !page.Answered() {
			return errors.New(page.Message)
		}
		return nil
	})
	return page
}

// oneOwner asserts that one write got the email, that the others were refused, and that a login agrees.
func (s *stage) oneOwner(email string, writes []*history.Op) {
	s.Helper()
	var winners []any
	for _, op := range writes {
		if op.Failure != history.Duplicate {
			winners = append(winners, s.expect(op, "").Fields["id"])
		}
	}
	login := s.ask(&api.QueryRequest{Table: s.lab.Accounts, Index: workload.ByEmail, Match: fields{"email": email}.Encode()})
	if len(winners) != 1 || len(login.Rows) != 1 || login.Rows[0].Record["id"] != winners[0] {
		s.Fatalf("accounts %v got %s, and a login finds %v", winners, email, login.Rows)
	}
}

// leaderOf waits until the cluster is whole, and returns the node that leads an account's shard.
func (s *stage) leaderOf(id int64) (leader int) {
	s.await(func() error {
		catalog, err := s.lab.Admin().Catalog(s.Context())
		if err != nil {
			return err
		}
		table := catalog.Tables[slices.IndexFunc(catalog.Tables, func(t *api.Table) bool { return t.Name == s.lab.Accounts })]
		key, err := schema.ExactKey(table, fields{"id": id}.Encode())
		s.must(err)
		leader, err = s.lab.Leader(s.Context(), schema.RecordShard(table, key))
		return err
	})
	return leader
}
