package dynamodb_test

import (
	"errors"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func (r *rig) failedBatch(t *testing.T) {
	r.putAll(item{"pk": s("owner"), "sk": n(0), "email": s("taken@example.com")})
	other := item{"pk": s("rival"), "sk": n(1)} // It shares the duplicate's shard, which is then known to have answered.
	written, err := r.BatchWriteItem(t.Context(), &dynamodb.BatchWriteItemInput{RequestItems: map[string][]types.WriteRequest{"shop": {
		{PutRequest: &types.PutRequest{Item: other}},
		{PutRequest: &types.PutRequest{Item: item{"pk": s("rival"), "sk": n(0), "email": s("taken@example.com")}}},
	}}})
	if err != nil || len(written.UnprocessedItems["shop"]) == 0 {
		t.Fatalf("got %+v and %v", written, err)
	}
	for err == nil {
		written, err = r.BatchWriteItem(t.Context(), &dynamodb.BatchWriteItemInput{RequestItems: written.UnprocessedItems})
	}
	wantCode(t, err, "ConditionalCheckFailedException")
	if must(r.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: new("shop"), Key: other})).Item == nil {
		t.Error("the item that was processed is missing")
	}
}

func (r *rig) itemCount(t *testing.T) {
	r.putAll(item{"pk": s("counted"), "sk": n(0)}, item{"pk": s("counted"), "sk": n(1), "email": s("counted@example.com")})
	reader := signedBy(r.credentials(t, "counter", "shop:read"))
	scanned := func(index *string) int64 {
		return int64(must(r.Scan(t.Context(), &dynamodb.ScanInput{TableName: new("shop"), IndexName: index})).Count)
	}
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		table := must(r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: new("shop")}, reader)).Table
		emails := table.GlobalSecondaryIndexes[0]
		got, want := [2]int64{aws.ToInt64(table.ItemCount), aws.ToInt64(emails.ItemCount)}, [2]int64{scanned(nil), scanned(emails.IndexName)}
		if got == want {
			return
		} else if time.Now().After(end) {
			t.Fatalf("the table and its index are described with %v items, and have %v", got, want)
		}
	}
}

func (r *rig) absentIsNotNull(t *testing.T) {
	key, equal := item{"pk": s("unpaid"), "sk": n(0)}, new("paid = owed")
	r.putAll(key)
	_, err := r.DeleteItem(t.Context(), &dynamodb.DeleteItemInput{TableName: new("shop"), Key: key, ConditionExpression: equal})
	wantCode(t, err, "ConditionalCheckFailedException")
	_, err = r.TransactWriteItems(t.Context(), &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
		{Delete: &types.Delete{TableName: new("shop"), Key: key, ConditionExpression: equal}},
	}})
	wantCode(t, err, "TransactionCanceledException")
}

func (r *rig) onlyChecks(t *testing.T) {
	key := item{"pk": s("checked"), "sk": n(0)}
	absent := types.TransactWriteItem{ConditionCheck: &types.ConditionCheck{TableName: new("shop"), Key: key, ConditionExpression: new("attribute_not_exists(pk)")}}
	transact := func(token string, part types.TransactWriteItem, options ...func(*dynamodb.Options)) error {
		_, err := r.TransactWriteItems(t.Context(), &dynamodb.TransactWriteItemsInput{ClientRequestToken: &token, TransactItems: []types.TransactWriteItem{part}}, options...)
		return err
	}
	// A reader uses up no token of a writer's, and a writer's checks get the same answer again.
	for i, err := range []error{
		transact("put", absent, signedBy(r.credentials(t, "checker", "shop:read"))),
		transact("check", absent),
		transact("put", types.TransactWriteItem{Put: &types.Put{TableName: new("shop"), Item: key}}),
		transact("check", absent),
	} {
		if err != nil {
			t.Errorf("call %d got %v", i, err)
		}
	}
	wantCode(t, transact("another", absent), "TransactionCanceledException")
}

func (r *rig) guessedToken(t *testing.T) {
	key := item{"pk": s("guessed"), "sk": n(0)}
	call := &dynamodb.TransactWriteItemsInput{ClientRequestToken: new("order-1"), TransactItems: []types.TransactWriteItem{
		{ConditionCheck: &types.ConditionCheck{TableName: new("shop"), Key: key, ConditionExpression: new("attribute_not_exists(pk)")}},
	}}
	neighbour, check := signedBy(r.credentials(t, "neighbour", "shop:read", "notes:write")), call.TransactItems
	must(r.TransactWriteItems(t.Context(), call, neighbour))
	call.TransactItems = []types.TransactWriteItem{{Put: &types.Put{TableName: new("shop"), Item: key}}}
	must(r.TransactWriteItems(t.Context(), call))
	// The check would fail now, but its token still has the first answer.
	call.TransactItems = check
	must(r.TransactWriteItems(t.Context(), call, neighbour))
	must(r.TransactWriteItems(t.Context(), call))
}

func (r *rig) tokenForOtherItems(t *testing.T) {
	must(r.CreateTable(t.Context(), plainTable("elsewhere")))
	put := func(token, table, pk string) error {
		_, err := r.TransactWriteItems(t.Context(), &dynamodb.TransactWriteItemsInput{
			ClientRequestToken: &token, ReturnConsumedCapacity: types.ReturnConsumedCapacityTotal,
			TransactItems: []types.TransactWriteItem{{Put: &types.Put{TableName: &table, Item: item{"pk": s(pk), "sk": n(0)}}}},
		})
		return err
	}
	const named, random = "order-2", "0b6f3c1e-52d7-4a90-8c34-7e1d9f2a6b58"
	for _, token := range []string{named, named, random} {
		if err := put(token, "shop", "first"); err != nil {
			t.Fatal(err)
		}
	}
	wantCode(t, put(named, "shop", "second"), "IdempotentParameterMismatchException")
	wantCode(t, put(random, "shop", "second"), "IdempotentParameterMismatchException")
	if must(r.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: new("shop"), Key: item{"pk": s("second"), "sk": n(0)}})).Item != nil {
		t.Error("the refused call has been made")
	}

	taken := func(err error) error {
		if err == nil {
			return errors.New("the call is made")
		}
		wantCode(t, err, "IdempotentParameterMismatchException")
		return nil
	}
	xfail.Known(t, "a token for another table", taken(put(named, "elsewhere", "second")))
}

// The token's holder has a key that the table's types allow, which may then be that of an item. It has room beside 100 items.
func (r *rig) tokenHolders(t *testing.T) {
	must(exec.CommandContext(t.Context(), localtest.Binary(t), "table", "create", "letters", "--key", "pk", "--type", "pk=text:1",
		"--addr", r.Addresses()[0], "--certs", r.CertsDir(), "--timeout", "1m").Output())
	put := func(token, table string, keys ...item) error {
		call := &dynamodb.TransactWriteItemsInput{ClientRequestToken: &token}
		for _, key := range keys {
			call.TransactItems = append(call.TransactItems, types.TransactWriteItem{Put: &types.Put{TableName: &table, Item: key}})
		}
		_, err := r.TransactWriteItems(t.Context(), call)
		return err
	}
	var digits, hundred []item
	for _, digit := range "0123456789abcdef" {
		digits = append(digits, item{"pk": s(string(digit))})
	}
	for i := range 100 {
		hundred = append(hundred, item{"pk": s("hundred"), "sk": n(i)})
	}
	if err := errors.Join(put("one", "letters", item{"pk": s("x")}), put("all", "letters", digits...), put("full", "shop", hundred...)); err != nil {
		t.Error(err)
	}
	for token, err := range map[string]error{
		"one": put("one", "letters", item{"pk": s("y")}), "all": put("all", "letters", item{"pk": s("y")}),
		"full": put("full", "shop", item{"pk": s("beside a hundred"), "sk": n(0)}),
	} {
		t.Run(token, func(t *testing.T) { wantCode(t, err, "IdempotentParameterMismatchException") })
	}
}

func (r *rig) lateStream(t *testing.T) {
	create, first := plainTable("streamed"), &heldBack{rig: r}
	must(r.CreateTable(t.Context(), create))
	must(exec.CommandContext(t.Context(), localtest.Binary(t), "table", "changes", "streamed", "--addr", r.Addresses()[0], "--certs", r.CertsDir(), "--timeout", "1m").Output())
	on := &types.StreamSpecification{StreamEnabled: new(true), StreamViewType: types.StreamViewTypeNewImage}
	must(r.UpdateTable(t.Context(), &dynamodb.UpdateTableInput{TableName: create.TableName, StreamSpecification: on}, first.hold))
	must(r.UpdateTable(t.Context(), &dynamodb.UpdateTableInput{TableName: create.TableName, StreamSpecification: &types.StreamSpecification{StreamEnabled: new(false)}}))
	first.deliver(t, http.StatusOK)
	if must(r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: create.TableName})).Table.StreamSpecification != nil {
		t.Error("the late try has enabled the stream again")
	}
}
