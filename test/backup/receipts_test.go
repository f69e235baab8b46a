package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

func TestOfTheTransactionsBeforeARestoreOnlyThoseBeforeTheBackupAreRefused(t *testing.T) {
	p := smallPair(t)
	p.transactsByToken("", "before the backup", increment(1))
	p.place = p.folder()
	p.backup = p.open(p.place)
	p.cut()
	p.transactsByToken("", "before the restore", increment(2), dynamoPart("Delete", 3, ""))
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); !promoted.TokensFrom.IsZero() {
		t.Errorf("tokens are said to be refused until %v", promoted.TokensFrom)
	}
	counted := func(r rig) {
		t.Helper()
		r.transactsByToken("it is not taken until", "before the backup", increment(1))
		r.transactsByToken("", "new", increment(4))
		for _, id := range []int{1, 2, 4} {
			r.counts(id, 1)
		}
	}
	p.standby.transactsByToken("", "before the restore", increment(2), dynamoPart("Delete", 3, ""))
	counted(p.standby)

	t.Log("The list comes along on the way back.")
	western := p.folder()
	p.demote(p.place)
	p.standby.backUp(western)
	p.check(p.followOnce(western, lossNamedIn(p.followOnce(western, "").Error())))
	_, err = p.promoteHere("")
	p.check(err)
	p.transactsByToken("it is not taken until", "before the backup", increment(1))
	p.transactsByToken("it is not taken until", "new", increment(4))
	p.transactsByToken("", "newer", increment(5))
}

func TestTokensAreRefusedWhileATableMayShowAnUnlistedTransactionWithoutItsReceipt(t *testing.T) {
	p := smallPair(t)
	p.transactsByToken("", "before the prune", increment(1))
	p.cut()
	_, err := backup.PruneOlder(t.Context(), p.place, 0)
	p.check(err)
	p.check(p.standby.followOnce(p.place, ""))
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); time.Until(promoted.TokensFrom) < 10*time.Minute {
		t.Errorf("tokens are said to be refused until %v", promoted.TokensFrom)
	}
	p.standby.transactsByToken("it is not taken until", "before the prune", increment(1))
	p.standby.counts(1, 1)
}

func TestAPromotedStandbyTakesNewTransactionsThoughTheBackupBeganAmidMany(t *testing.T) {
	p := smallPair(t)
	var callers errgroup.Group
	callers.SetLimit(16)
	for n := range idtime.MaxCalls + 1 {
		callers.Go(func() error {
			p.transactsByToken("", fmt.Sprint(n), increment(100+n))
			return nil
		})
	}
	p.check(callers.Wait())
	p.place = p.folder()
	p.backUp(p.place)
	p.check(p.standby.followOnce(p.place, ""))
	promoted, err := p.promote(backup.PromoteOptions{})
	p.check(err)
	p.standby.transactsByToken("it is not taken until", "0", increment(100))
	var broken error
	if !promoted.TokensFrom.IsZero() {
		broken = fmt.Errorf("all tokens are refused until %v", promoted.TokensFrom)
	}
	xfail.Known(t, "a standby refuses DynamoDB's transactions if its backup has just begun amid many", broken)
}

// The records of a cut may have come without their receipts.
func TestTokensAreRefusedAfterAPromotionInTheMiddleOfACut(t *testing.T) {
	p := smallPair(t)
	stop := p.follow(withheld{p.place, "accounts"}, backup.FollowOptions{})
	p.catchUp()
	p.transactsByToken("", "in the cut", increment(1))
	p.cut()
	p.warned(errFaulty.Error())
	p.check(stop())
	promoted, err := p.promote(backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	if p.check(err); time.Until(promoted.TokensFrom) < 10*time.Minute {
		t.Errorf("tokens are said to be refused until %v", promoted.TokensFrom)
	}
	p.standby.transactsByToken("it is not taken until", "in the cut", increment(1))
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

func TestWritesToOneRecordOfManyShardsStopNoTransactionAfterAPromotion(t *testing.T) {
	p := smallPair(t)
	p.check(p.Table("wide").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 64}))
	for n := range 50 {
		p.transactsByToken("", fmt.Sprint(n), strings.Replace(increment(1), "accounts", "wide", 1))
	}
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); !promoted.TokensFrom.IsZero() {
		t.Errorf("tokens are refused until %v", promoted.TokensFrom)
	}
}

func TestAReceiptSaysWhenItsTokenWasUsed(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	p.transactsByToken("", "used", increment(1))
	p.cut()

	// The change is made to say that the token's ten minutes are over.
	m, err := archive.Load(t.Context(), p.place)
	p.check(err)
	file := &m.Copies[0].Files[len(m.Copies[0].Files)-1]
	changes, err := file.Read(t.Context(), p.place)
	if p.check(err); len(changes) != 1 {
		t.Fatalf("the last file has %v", changes)
	}
	call, timeMs := schema.SplitReceiptEnd(slices.Concat(changes[0].Receipt, changes[0].ReceiptEnd))
	if time.Since(time.UnixMilli(timeMs)).Abs() > 5*time.Minute {
		t.Fatalf("the receipt has the time %d", timeMs)
	}
	changes[0].ReceiptEnd = schema.ReceiptEnd(call+1, timeMs-(11*time.Minute).Milliseconds())
	var aged archive.Buffer
	aged.Add(changes[0])
	*file, err = aged.Write(t.Context(), p.place, "accounts", archive.Changes)
	p.check(errors.Join(err, m.Save(t.Context(), p.place)))

	_, err = p.promote(backup.PromoteOptions{})
	p.check(err)
	p.standby.transactsByToken("", "used", increment(1))
	p.standby.counts(1, 2)
}
