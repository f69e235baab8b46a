package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func emailsBetween(from, to int) string {
	var emails []string
	for i := from; i < to; i++ {
		emails = append(emails, fmt.Sprintf(`"e%05d"`, i))
	}
	return `"emails":[` + strings.Join(emails, ",") + "]"
}

func TestOneOfTwoWritesThatWaitForEachOthersValuesGivesWay(t *testing.T) {
	s := begin(t)
	s.ready(uniqueEmails(1))
	claims := s.Hold(sent(intent))
	ann, bob := s.put("ann", "%s", emailsBetween(0, 100)), s.put("bob", "%s", emailsBetween(10, 100))
	s.Run(time.Millisecond)
	claims.Release()
	s.Run(time.Second)
	s.expect(ann.reply != nil && bob.reply != nil, "the writes still wait")
	ann.succeeds()
}

func TestAfterKeepsTheOwnerOfAUniqueValueIfItLiesBeyond(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("bob", "e").succeeds()
	after := func(id string) *call {
		return emails.query(&api.QueryRequest{Match: doc(`"email":"e"`), After: doc(`"email":"e","id":%q`, id)})
	}
	after("ann").shows("bob")
	after("bob").shows()
}

func TestAProjectionOfAListsItemKeepsTheList(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	token := s.put("ann", `"merchant":1,"open":true,"at":1,"lines":[{"sku":7}]`).token()
	page := orders.query(&api.QueryRequest{Full: true, Project: []string{"lines[0].sku", "at[0]"}, Tokens: []string{token}}).succeeds()
	_, kept := record.Doc(page.reply.GetQuery().Records[0]).Get("lines")
	s.expect(kept, "the row lacks the list")
	_, kept = record.Doc(page.reply.GetQuery().Records[0]).Get("at")
	s.expect(!kept, "the row has a number that was asked for as a list")
}

func TestSmallUpdatesKeepAUniqueIndexOverLongListsWithinTwoSeconds(t *testing.T) {
	s := begin(t)
	emails, ids := s.ready(uniqueEmails(1)), s.neighbours("ann", 40)
	for i, id := range ids {
		s.put(id, "%s", emailsBetween(250*i, 250*(i+1))).succeeds()
	}
	s.Run(time.Second)
	var updates []*call
	err := emails.slowLink(4<<20, 0, 4*time.Second, func(moments int) {
		if moments < len(ids) {
			updates = append(updates, s.write(ids[moments], addOne(ids[moments])))
		}
	})
	s.expect(err == nil && succeeded(updates) > 1, "%d updates were made: %v", succeeded(updates), err)
}

func TestTheEmailOfAFailedSignUpBecomesFreeOnAQuietShard(t *testing.T) {
	s := begin(t)
	emails, ids := s.ready(unique("email")), s.neighbours("ann", 2)
	within := func(d time.Duration, req *wire.Request) { s.home("ann").Submit(req, d, func(*wire.Reply) {}) }
	paused := s.Hold(of(emails.shard(), func(*shardtest.Step) bool { return true }))
	within(1250*time.Millisecond, transactionOf(s.table, 1, addOne("ann"), putOf("bob", `"email":"friend"`)))
	s.Run(time.Second / 2)
	for _, id := range ids {
		within(time.Second/5, &wire.Request{Op: &wire.Request_Write{Write: putOf(id, `"email":"e"`)}})
	}
	s.Run(time.Second)
	paused.Release()
	s.Run(10 * time.Second)
	s.expect(emails.intents() == 0, "%d claims are left", emails.intents())
	s.signUp("cat", "e").succeeds()
}
