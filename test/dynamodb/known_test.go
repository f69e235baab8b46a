package dynamodb_test

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func (r *rig) failedBatch(t *testing.T) {
	r.putAll(item{"pk": s("owner"), "sk": n(0), "email": s("taken@example.com")})
	other := item{"pk": s("rival"), "sk": n(1)} // It shares the duplicate's shard, which is then known to have answered.
	_, err := r.BatchWriteItem(t.Context(), &dynamodb.BatchWriteItemInput{RequestItems: map[string][]types.WriteRequest{"shop": {
		{PutRequest: &types.PutRequest{Item: other}},
		{PutRequest: &types.PutRequest{Item: item{"pk": s("rival"), "sk": n(0), "email": s("taken@example.com")}}},
	}}})
	wantCode(t, err, "ConditionalCheckFailedException")
	var made error
	if must(r.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: new("shop"), Key: other, ConsistentRead: new(true)})).Item != nil {
		made = errors.New("the batch's other item is there")
	}
	xfail.Known(t, "a failed BatchWriteItem has made its other writes", made)
}

func (r *rig) itemCount(t *testing.T) {
	r.putAll(item{"pk": s("counted"), "sk": n(0)})
	var uncounted error
	if *must(r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: new("shop")})).Table.ItemCount == 0 {
		uncounted = errors.New("a table that has items is described as empty")
	}
	xfail.Known(t, "ItemCount is always 0", uncounted)
}
