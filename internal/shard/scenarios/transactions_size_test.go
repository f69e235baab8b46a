package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Ann's write holds her latch, and its claim waits for Bob's prepared branch, whose transaction waits for that latch.
func TestALargeTransactionSoonGivesWayToAClaimThatWaitsForIt(t *testing.T) {
	for _, ids := range [][2]string{{"ann", "bob"}, {"bob", "ann"}} {
		t.Run(ids[0], func(t *testing.T) {
			s, ann, bob := begin(t), ids[0], ids[1]
			s.ready(unique("email"))
			s.signUp(ann, "a@x").succeeds()
			s.signUp(bob, "b@x").succeeds()
			preparing := s.Hold(commits(s.home(bob)))
			large := &api.WriteRequest{Table: s.table.Name, Fields: doc(`"id":%q,"body":%q`, s.neighbours(bob, 2)[1], strings.Repeat("x", 300_000))}
			large.Op = api.WriteRequest_PUT
			transaction := s.transact(ann, 1, addOne(ann), addOne(bob), large)
			preparing.Await()
			claim := s.Hold(sent(intent))
			taken := s.signUp(ann, "b@x")
			claim.Await()
			preparing.Release()
			s.Run(20 * time.Millisecond)
			claim.Release()
			err := transaction.failsWithin(time.Second)
			s.expect(err == nil, "%v", err)
			taken.gets(api.Error_DUPLICATE)
		})
	}
}

func TestATransactionsLimitLeavesOutWhatIsKeptForFeedsAndRetries(t *testing.T) {
	for _, feed := range []bool{false, true} {
		t.Run(fmt.Sprint("feed ", feed), func(t *testing.T) {
			s := begin(t)
			s.keepChanges(feed, false)
			s.Run(time.Second)
			var deletes []*api.WriteRequest
			for i, id := range s.neighbours("ann", 18) {
				s.putBody(id, i, 390_000).succeeds()
				deletes = append(deletes, &api.WriteRequest{Table: s.table.Name, Op: api.WriteRequest_DELETE, Key: doc(`"id":%q`, id), ReturnOld: true})
			}
			s.transact("ann", 1, deletes...).succeeds()
		})
	}
}
