package dynamodb_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/ledgerline/ledgerline/client"
)

func (r *rig) dottedNames(t *testing.T) {
	table, ctx := new("dotted"), t.Context()
	hash := func(name string) []types.KeySchemaElement {
		return []types.KeySchemaElement{{AttributeName: &name, KeyType: types.KeyTypeHash}}
	}
	create := &dynamodb.CreateTableInput{
		TableName: table, BillingMode: types.BillingModePayPerRequest, KeySchema: hash("p.k"),
		Tags: []types.Tag{{Key: new("ledgerline:unique"), Value: new("unique")}},
	}
	for _, name := range []string{"p.k", "a.b"} {
		create.AttributeDefinitions = append(create.AttributeDefinitions, types.AttributeDefinition{AttributeName: &name, AttributeType: "S"})
	}
	indexes := []string{"plain", "unique"}
	for _, name := range indexes {
		create.GlobalSecondaryIndexes = append(create.GlobalSecondaryIndexes, types.GlobalSecondaryIndex{
			IndexName: &name, KeySchema: hash("a.b"), Projection: &types.Projection{ProjectionType: "INCLUDE", NonKeyAttributes: []string{"a.c"}},
		})
	}
	must(r.CreateTable(ctx, create))
	inside := func(it item) types.AttributeValue { return &types.AttributeValueMemberM{Value: it} }
	var puts []types.TransactWriteItem
	for _, it := range []item{
		{"p.k": s("nested"), "a": inside(item{"b": s("x")})},
		{"p.k": s("of another type"), "a": inside(item{"b": n(1)})},
		{"p.k": s("both"), "a.b": s("x"), "a": inside(item{"b": s("y"), "c": s("z")}), "p": inside(item{"k": s("w")})},
	} {
		puts = append(puts, types.TransactWriteItem{Put: &types.Put{TableName: table, Item: it}})
	}
	written, err := r.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: puts})
	if err != nil {
		t.Fatal(err)
	}
	current := withToken(headerOf(written.ResultMetadata, "Ledgerline-Token"))
	want := []item{{"p.k": s("both"), "a.b": s("x")}}
	for _, index := range indexes {
		scanned := must(r.Scan(ctx, &dynamodb.ScanInput{TableName: table, IndexName: &index}, current)).Items
		queried := must(r.Query(ctx, &dynamodb.QueryInput{
			TableName: table, IndexName: &index, KeyConditionExpression: new("#k = :v"),
			ExpressionAttributeNames: map[string]string{"#k": "a.b"}, ExpressionAttributeValues: item{":v": s("x")},
		}, current)).Items
		if !reflect.DeepEqual(scanned, want) || !reflect.DeepEqual(queried, want) {
			t.Errorf("index %s: a scan gives %v, and a query %v", index, scanned, queried)
		}
	}
	if got := must(r.Scan(ctx, &dynamodb.ScanInput{TableName: table})).Items; len(got) != len(puts) {
		t.Errorf("the table has %v", got)
	}
}

func (r *rig) spelledKeys(t *testing.T) {
	ctx := t.Context()
	c := must(client.Dial(ctx, client.Config{Addresses: r.Addresses(), TLS: r.TLS(), Timeout: time.Minute}))
	defer c.Close()
	if err := c.Table("users").Create(ctx, client.TableSpec{
		Key: []string{"pk"}, Shards: 1, Indexes: map[string]client.IndexSpec{"folded": {Partition: []string{"pk"}, CaseInsensitive: true}},
	}); err != nil {
		t.Fatal(err)
	}
	var token string
	for _, name := range []string{"ANN", "Ann", "ann", "bob"} {
		put := must(r.PutItem(ctx, &dynamodb.PutItemInput{TableName: new("users"), Item: item{"pk": s(name)}}))
		token = headerOf(put.ResultMetadata, "Ledgerline-Token")
	}
	for _, want := range [][]string{{"ann", "bob"}, {"ANN", "bob"}, {"ANN", "Ann", "ann"}} {
		for _, limit := range []int32{1, 2, 3, 100} {
			statement := "SELECT * FROM users.folded WHERE pk IN ['" + strings.Join(want, "', '") + "']"
			input := &dynamodb.ExecuteStatementInput{Statement: &statement, Limit: &limit}
			var got []string
			for pages := 0; pages == 0 || input.NextToken != nil && pages < 20; pages++ {
				page := must(r.ExecuteStatement(ctx, input, withToken(token)))
				got, input.NextToken = append(got, namesOf(page.Items)...), page.NextToken
			}
			if !reflect.DeepEqual(got, want) || input.NextToken != nil {
				t.Errorf("pages of %d for %v give %v, or never end", limit, want, got)
			}
		}
	}
}
