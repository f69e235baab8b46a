package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
	page := orders.query(&api.QueryRequest{Full: true, Project: []string{"lines[0].sku"}, Tokens: []string{token}}).succeeds()
	_, kept := record.Doc(page.reply.GetQuery().Records[0]).Get("lines")
	s.expect(kept, "the row lacks the list")
}
