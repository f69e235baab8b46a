package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Version 0.1.0 writes definitions as JSON, which drops the fields that it does not know.
func TestABackupByTheLastReleaseKeepsThePlainNamesOfAnIndex(t *testing.T) {
	t.Parallel()
	this := thisRelease(t)
	f := startFleet(t, this, local.Config{Nodes: 1})
	awaitFormat(t, f.client, this.format)
	created := f.gateway(0).send(http.MethodPost, "/", `{"TableName": "orders", "BillingMode": "PAY_PER_REQUEST",
		"KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
		"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "a.b", "AttributeType": "S"}],
		"GlobalSecondaryIndexes": [{"IndexName": "dotted", "KeySchema": [{"AttributeName": "a.b", "KeyType": "HASH"}],
			"Projection": {"ProjectionType": "KEYS_ONLY"}}]}`, "X-Amz-Target", "DynamoDB_20120810.CreateTable")
	if created.Status != http.StatusOK {
		t.Log(created.text) // A creation that outlasts its call goes on, and is awaited below.
	}
	hasPlainNames := func(table string) bool {
		catalog, err := f.client.Catalog(t.Context())
		must(t, err)
		for _, listed := range catalog.Tables {
			if listed.Name == table && len(listed.Indexes) == 1 {
				return listed.Indexes[0].Definition.PlainNames
			}
		}
		t.Fatalf("there is no table %s with one index", table)
		return false
	}
	eventually(t, "the index", func() bool { return f.gateway(0).try("GET orders/indexes/dotted", "").State == "ready" })
	keptBy := func(r release) bool {
		place, name := t.TempDir(), fmt.Sprint("restored", r.format)
		run(t, r.program, f.Cluster, "backup", "--to", place)
		run(t, this.program, f.Cluster, "restore", "--from", place, "--table", "orders", "--as", name)
		return hasPlainNames(name)
	}
	if !keptBy(this) {
		t.Fatal("even a backup by this release loses them")
	}
	if !keptBy(oldRelease(t, version.Format4)) {
		t.Error("the restored index takes a.b for a path")
	}
}
