package dynamo

import (
	"encoding/json"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func TestACreationIsTheSameChangeAtEveryFormat(t *testing.T) {
	const body = `{"TableName": "orders", "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
		"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "a.b", "AttributeType": "S"}],
		"GlobalSecondaryIndexes": [{"IndexName": "dotted", "KeySchema": [{"AttributeName": "a.b", "KeyType": "HASH"}],
			"Projection": {"ProjectionType": "ALL"}}],
		"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"}}`
	at := func(format uint32) uint64 {
		var r createTableRequest
		if err := json.Unmarshal([]byte(body), &r); err != nil {
			t.Fatal(err)
		}
		create, err := r.table(int64(format), format)
		if err != nil {
			t.Fatal(err)
		}
		return schema.AlterFingerprint(&api.AlterRequest{Stamped: true, Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	}
	if at(version.Format4) != at(version.Format5) {
		t.Error("two tries have different ids")
	}
}
