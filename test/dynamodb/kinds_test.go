package dynamodb_test

import (
	"os/exec"
	"reflect"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// Only a table that was made by Ledgerline's own API can have a sort field of several kinds.
func (r *rig) rangesOfKinds(t *testing.T) {
	must(exec.CommandContext(t.Context(), localtest.Binary(t), "table", "create", "mixed", "--key", "pk,sk", "--partition", "pk",
		"--addr", r.Addresses()[0], "--certs", r.CertsDir(), "--timeout", "1m").Output())
	b := func(i byte) types.AttributeValue { return &types.AttributeValueMemberB{Value: []byte{i}} }
	kinds := [][]types.AttributeValue{{n(-1), n(2), n(3)}, {s("1"), s("2"), s("3")}, {b(1), b(2), b(3)}}
	for _, values := range append(kinds, []types.AttributeValue{&types.AttributeValueMemberBOOL{Value: true}}) {
		for _, value := range values {
			must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: new("mixed"), Item: item{"pk": s("a"), "sk": value}}))
		}
	}
	for _, values := range kinds {
		for op, want := range map[string][]types.AttributeValue{"<": values[:1], "<=": values[:2], ">": values[2:], ">=": values[1:]} {
			var got []types.AttributeValue
			pages := dynamodb.NewQueryPaginator(r, &dynamodb.QueryInput{
				TableName: new("mixed"), KeyConditionExpression: new("pk = :pk AND sk " + op + " :sk"), Limit: new(int32(1)),
				ExpressionAttributeValues: item{":pk": s("a"), ":sk": values[1]},
			})
			for pages.HasMorePages() {
				page, err := pages.NextPage(t.Context())
				if err != nil {
					t.Fatalf("sk %s %v: %v", op, values[1], err)
				}
				for _, found := range page.Items {
					got = append(got, found["sk"])
				}
			}
			if !reflect.DeepEqual(got, want) {
				t.Errorf("sk %s %v has %d items, and should have %d", op, values[1], len(got), len(want))
			}
		}
	}
}
