package backup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

func dynamoPart(action string, id int, more string) string {
	return fmt.Sprintf(`{%q: {"TableName": "accounts", "Key": {"id": {"N": "%d"}}%s}}`, action, id, more)
}

func increment(id int) string {
	return dynamoPart("Update", id, `, "UpdateExpression": "ADD n :n", "ExpressionAttributeValues": {":n": {"N": "1"}}`)
}

// transactsByToken wants the named exception, or none.
func (r rig) transactsByToken(exception, token string, parts ...string) {
	r.Helper()
	const call = `{"ClientRequestToken": %q, "ReturnConsumedCapacity": "TOTAL", "TransactItems": [%s]}`
	reply, _ := r.post("/", "TransactWriteItems", fmt.Sprintf(call, token, strings.Join(parts, ",")))
	if strings.Contains(reply, "__type") != (exception != "") || !strings.Contains(reply, exception) {
		r.Errorf("the transaction %q gave %s, want the exception %q", token, reply, exception)
	}
}

func (r rig) counts(id, want int) {
	r.Helper()
	var counted struct {
		N int `json:"n"`
	}
	_, err := r.Table("accounts").Get(r.Context(), client.Fields{"id": id}, &counted)
	if r.check(err); counted.N != want {
		r.Errorf("record %d has counted to %d, want %d", id, counted.N, want)
	}
}

func TestAPromotedStandbyKnowsTheOtherSidesClientRequestTokens(t *testing.T) {
	p := smallPair(t)
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	checked := []string{increment(1), increment(2), increment(3), dynamoPart("ConditionCheck", 4, `, "ConditionExpression": "attribute_not_exists(n)"`)}
	p.transactsByToken("", "checked", checked...)
	p.transactsByToken("", "later in the cut", increment(2), increment(4))
	p.transactsByToken("", "of nothing", dynamoPart("Delete", 50, ""))
	p.cut()
	p.transactsByToken("", "after the cut", increment(5))
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); !promoted.TokensFrom.IsZero() {
		t.Errorf("tokens are refused until %v", promoted.TokensFrom)
	}

	p.standby.put("accounts", account{50, "new", ""})
	for range 2 {
		p.standby.transactsByToken("", "checked", checked...)
		p.standby.transactsByToken("", "later in the cut", increment(2), increment(4))
		p.standby.transactsByToken("", "of nothing", dynamoPart("Delete", 50, ""))
		p.standby.transactsByToken("", "after the cut", increment(5))
		p.standby.transactsByToken("", "new", increment(6))
		p.standby.transactsByToken("IdempotentParameterMismatch", "checked", increment(1))
	}
	for id, want := range map[int]int{1: 1, 2: 2, 3: 1, 4: 1, 5: 1, 6: 1, 50: 0} {
		p.standby.counts(id, want)
	}
}

func TestTokensAreRefusedWhileATableMayShowATransactionWithoutItsReceipt(t *testing.T) {
	p := smallPair(t)
	p.transactsByToken("", "before the restore", increment(1))
	p.cut()
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); time.Until(promoted.TokensFrom) < 10*time.Minute {
		t.Errorf("tokens are said to be refused until %v", promoted.TokensFrom)
	}
	p.standby.transactsByToken("none with a token is taken until", "before the restore", increment(1))
	p.standby.counts(1, 1)
}

func TestAFeedShowsNoReceipt(t *testing.T) {
	p := smallPair(t)
	p.alter(&api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: "accounts", Retention: &api.ChangeRetention{KeepS: 60}}}})
	start, err := p.Changes(t.Context(), &api.ChangesRequest{Table: "accounts", Start: api.ChangesRequest_NOW})
	p.check(err)
	p.transactsByToken("", "once", dynamoPart("Delete", 50, ""), increment(1))
	page, err := p.Changes(t.Context(), &api.ChangesRequest{Table: "accounts", Cursor: start.Cursor})
	if p.check(err); len(page.Changes) != 1 || len(page.Changes[0].Receipt) > 0 {
		t.Errorf("the feed has %v", page.Changes)
	}
}

// A client marks a try as a retry when it goes by way of another node, or when the leader is slow.
func TestAPromotedStandbyTakesTheRetriesOfItsOwnClients(t *testing.T) {
	p := smallPair(t)
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	_, err := p.promote(backup.PromoteOptions{})
	p.check(err)
	fields, _ := record.Marshal(account{1, "a", ""})
	for i, here := range []bool{true, false} {
		id := func(n int) []byte { return schema.NewRequestID(time.Now().Add(time.Second), uint64(2*i+n)).Bytes() }
		_, ofWrite := p.standby.Write(t.Context(), &api.WriteRequest{Table: "accounts", Fields: fields, RequestId: id(0), Retry: true, TriedOnlyHere: here})
		_, ofTransaction := p.standby.Transact(t.Context(), &api.TransactRequest{
			Writes: []*api.WriteRequest{{Table: "accounts", Fields: fields}}, RequestId: id(1), Retry: true, TriedOnlyHere: here,
		})
		for _, err := range []error{ofWrite, ofTransaction} {
			if here && err != nil || !here && !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("a retry that was tried only here (%v) gave %v", here, err)
			}
		}
	}
}
