package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// TestRaces stages each race on one cluster with 300 base shards. A scene asserts
// who must win. All its calls also go to the checker, which judges the rest.
func TestRaces(t *testing.T) {
	sideBySide(t)
	scenes := []struct {
		name string
		play func(*stage)
	}{
		{"many sign-ups race for one email", manySignUps},
		{"a retry meets its own claim", retryMeetsItsClaim},
		{"an email is released and taken at once", releasedAndTaken},
		{"two accounts cross emails", crossedEmails},
		{"a record is deleted and re-created", deletedAndRecreated},
		{"two unique values are claimed in opposite orders", oppositeOrders},
		{"pages neither skip nor repeat", pagesAmidChurn},
		{"a unique build over duplicates fails and lists them", buildOverDuplicates},
		{"indexing is held back", indexingHeldBack},
		{"a deposed leader commits late", deposedLeader},
		{"the leader dies before it claims", leaderDiesAt("claim-sending")},
		{"the leader dies with its claim granted", leaderDiesAt("claim-granted")},
		{"the leader dies with its commit proposed", leaderDiesAt("commit-proposed")},
		{"the leader dies with its commit applied", leaderDiesAt("commit-applied")},
	}
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 300}, Nodes: 3, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		for i, scene := range scenes {
			t.Run(scene.name, func(t *testing.T) {
				defer lab.Heal()
				scene.play(&stage{T: t, lab: lab, Caller: lab.Caller(fmt.Sprint(i)), last: int64(i+1) * 1e6})
			})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

const rounds = 10

func manySignUps(s *stage) {
	for range rounds {
		email := s.email()
		var writes []*api.WriteRequest
		for range 20 {
			writes = append(writes, s.signUp(s.id(), email))
		}
		s.oneOwner(email, s.together(writes...))
	}
}

func retryMeetsItsClaim(s *stage) {
	for range rounds {
		email := s.email()
		write := s.signUp(s.id(), email)
		write.Retry = true
		tries := s.together(slices.Repeat([]*api.WriteRequest{write}, 6)...)
		for _, try := range tries {
			s.expect(try, "")
		}
		s.oneOwner(email, tries[:1])
	}
}

func releasedAndTaken(s *stage) {
	email, owner := s.email(), s.id()
	s.expect(s.settle(s.signUp(owner, email)), "")
	for range rounds {
		s.expect(s.settle(s.signUp(owner, s.email())), "")
		owner = s.id()
		s.oneOwner(email, s.together(s.signUp(owner, email)))
	}
}

// Each wants what the other will keep unless it wins, so neither can.
func crossedEmails(s *stage) {
	a, b, emailA, emailB := s.id(), s.id(), s.email(), s.email()
	first := s.together(s.signUp(a, emailA), s.signUp(b, emailB))
	for range rounds {
		for _, op := range s.together(s.signUp(a, emailB), s.signUp(b, emailA)) {
			s.expect(op, history.Duplicate)
		}
	}
	s.oneOwner(emailA, first[:1])
	s.oneOwner(emailB, first[1:])
}

func deletedAndRecreated(s *stage) {
	id, email := s.id(), s.email()
	for range rounds {
		created := s.together(s.signUp(id, email))
		s.oneOwner(email, created)
		s.expect(s.settle(s.signUp(s.id(), email)), history.Duplicate)
		s.expect(s.settle(&api.WriteRequest{Table: s.lab.Accounts, Op: api.WriteRequest_DELETE, Key: fields{"id": id}.Encode(), RequestId: client.NewRequestID()}), "")
	}
}

// Two claims go to two shards, so each write may get one and wait for the other.
func oppositeOrders(s *stage) {
	for range 3 * rounds {
		email, handle := s.email(), s.email()
		var writes []*api.WriteRequest
		for range 4 {
			writes = append(writes, s.put(s.lab.Accounts, fields{"id": s.id(), "email": email, "handle": handle}))
		}
		s.oneOwner(email, s.together(writes...))
	}
}

func pagesAmidChurn(s *stage) {
	buyer := s.id()
	order := func(id int64, n int) *api.WriteRequest {
		return s.put(s.lab.Orders, fields{"id": id, "buyer_id": buyer, "tag": []string{"", "a", "a\x00"}[n%3], "created_at": int64(n%5 - 2)})
	}
	var still []*api.WriteRequest
	for n := range 45 {
		still = append(still, order(s.id()*int64(1-n%2*2), n))
	}
	query := &api.QueryRequest{Table: s.lab.Orders, Index: workload.ByBuyer, Match: fields{"buyer_id": buyer}.Encode(), Limit: 4}
	written := s.together(still...)
	for _, op := range written {
		query.Tokens = append(query.Tokens, s.expect(op, "").Token)
	}
	movers := []int64{s.id(), s.id(), s.id()}
	// The movers cross the cursor, at which an exact walk would end with an error. The checker judges those under faults.
	query.Inexact = true
	for _, query.Descending = range []bool{false, true} {
		seen := map[any]int{}
		for n, more := 0, true; more; n++ {
			s.settle(order(movers[n%len(movers)], 7*n))
			page := s.ask(query)
			for _, row := range page.Rows {
				seen[row.Record["id"]]++
			}
			query.Cursor, more = page.Cursor, page.Cursor != ""
		}
		for _, op := range written {
			if times := seen[op.Fields["id"]]; times != 1 {
				s.Errorf("%s stood still, and was returned %d times", op.Fields, times)
			}
		}
	}
}

func buildOverDuplicates(s *stage) {
	for _, op := range s.together(s.put(s.lab.Accounts, fields{"id": s.id(), "phone": "1"}), s.put(s.lab.Accounts, fields{"id": s.id(), "phone": "1"})) {
		s.expect(op, "")
	}
	name := &api.IndexName{Table: s.lab.Accounts, Index: "by_phone"}
	create := &api.CreateIndex{Name: name, Definition: &api.IndexDefinition{Partition: []string{"phone"}, Unique: true, Shards: 4}}
	s.must(s.lab.Alter(s.Context(), &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}))
	built, err := s.lab.AwaitBuild(s.Context(), name)
	s.must(errors.Join(err, s.lab.Alter(s.Context(), &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}})))
	if built.State != api.Index_FAILED || len(built.Duplicates) != 1 || len(built.Duplicates[0].Keys) != 2 {
		s.Fatalf("the build ended as %v", built)
	}
}

func indexingHeldBack(s *stage) {
	shop, old := s.id(), s.id()
	order := func(id int64, status string) *history.Op {
		return s.expect(s.settle(s.put(s.lab.Orders, fields{"id": id, "merchant_id": shop, "status": status, "created_at": id})), "")
	}
	query := &api.QueryRequest{Table: s.lab.Orders, Index: workload.OpenByMerchant, Match: fields{"merchant_id": shop}.Encode()}
	query.Tokens = []string{order(old, "open").Token}
	s.ask(query)

	s.lab.Arm("index-feed skip", s.lab.All()...)
	order(old, "closed")
	fresh := order(s.id(), "open")
	query.Tokens = nil
	// For longer than a lease lasts. The checker holds each page to its lag.
	s.await(func() error {
		page := s.ask(query)
		if len(page.Rows) > 0 {
			s.Fatalf("with indexing held back, the page has %v", page.Rows)
		}
		if order(s.id(), "closed"); page.Sent-fresh.Done < 3*time.Second {
			return errors.New("not long enough")
		}
		return nil
	})
	query.Tokens, s.Timeout = []string{fresh.Token}, 3*time.Second
	s.expect(s.Query(query), history.NotCurrent)

	s.lab.Heal()
	if page := s.ask(query); len(page.Rows) != 1 {
		s.Fatalf("with indexing let go, the page has %v", page.Rows)
	}
}

func deposedLeader(s *stage) {
	id, email := s.id(), s.email()
	leader, late := s.leaderOf(id), s.signUp(id, email)
	s.lab.Arm("claim-granted sleep 2s", leader)
	s.hasty(late)
	s.lab.Cluster.Freeze(leader)
	rival := s.settle(s.signUp(s.id(), email))
	s.lab.Heal()
	s.leaderOf(id)
	s.oneOwner(email, []*history.Op{rival, s.settle(late)})
}

func leaderDiesAt(step string) func(*stage) {
	return func(s *stage) {
		var email string
		var first *api.WriteRequest
		// A node that finds itself slow hands its shards over, and the write then passes the failpoint by.
		for deadline, died := time.Now().Add(time.Minute), false; !died; {
			if time.Now().After(deadline) {
				s.Fatal("the leader did not reach the failpoint")
			}
			id := s.id()
			email = s.email()
			first = s.signUp(id, email)
			died = s.diesOf(first.CloneVT(), s.leaderOf(id), step)
		}
		rival := s.settle(s.signUp(s.id(), email))
		first.Retry = true
		s.oneOwner(email, []*history.Op{rival, s.settle(first)})
	}
}

// diesOf sends a write, and reports whether that has made a node exit at a step.
func (s *stage) diesOf(write *api.WriteRequest, node int, step string) bool {
	// The client quits as the node dies, or its retry would settle the matter.
	var writing sync.WaitGroup
	defer writing.Wait()
	s.lab.Arm(step+" exit", node)
	ctx, giveUp := context.WithTimeout(s.Context(), 15*time.Second)
	defer giveUp()
	quitter := *s.Caller
	quitter.Store = quitting{quitter.Store, ctx}
	writing.Go(func() { quitter.Write(write) })
	for ; s.lab.Cluster.Running(node); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			s.lab.Heal()
			return false
		}
	}
	return true
}

// quitting is a store whose writes end with a context.
type quitting struct {
	workload.Store
	ctx context.Context
}

func (q quitting) Write(_ context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return q.Store.Write(q.ctx, req)
}
