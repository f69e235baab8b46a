package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

// The node was down during the revocation, and hears nobody afterwards. So the others' release makes no difference.
// TestNoCredentialsThatCanBeRevokedGiveNodesUp in test/process shows that a node of this release refuses.
func TestANodeOfFormat3TakesNoGiveUpUnderARevokedCertificate(t *testing.T) {
	t.Parallel()
	old := oldRelease(t, version.FirstFormat).program
	cluster := localtest.StartAnyRelease(t, local.Config{Binary: old, Nodes: 3, TLS: true})
	nodes, alice := cluster.Nodes(), filepath.Join(cluster.CertsDir(), "admins", "alice")
	ask := func(node int, credentials string, args ...string) (string, error) {
		args = append(args, "--certs", credentials, "--addr", cluster.Addresses()[node], "--timeout", waitTimeout.String())
		said, err := exec.CommandContext(t.Context(), old, args...).CombinedOutput()
		return string(said), err
	}
	must(t, exec.CommandContext(t.Context(), old, "certs", "admin", "alice", "--dir", cluster.CertsDir()).Run())
	config, err := client.LoadTLS(alice)
	must(t, err)
	authority := t.TempDir() // The nodes share the cluster's directory, and would all read a revocation there.
	for _, name := range []string{"ca.crt", "ca.key", "admin.crt", "admin.key"} {
		must(t, os.Link(filepath.Join(cluster.CertsDir(), name), filepath.Join(authority, name)))
	}
	must(t, os.CopyFS(filepath.Join(authority, "issued"), os.DirFS(filepath.Join(cluster.CertsDir(), "issued"))))
	cluster.Kill(2)
	said, _ := ask(0, authority, "certs", "revoke", certs.Serial(config.Certificates[0].Leaf))
	if !strings.Contains(said, "may accept") {
		t.Fatalf("the revocation does not warn of the node that is down: %s", said)
	}
	cluster.Kill(0)
	cluster.Kill(1)
	must(t, cluster.Restart(2))
	said, err = ask(2, alice, "give-up", nodes[0].Name, nodes[1].Name, "--accept-data-loss")
	var taken error
	if t.Log(said); err == nil {
		taken = errors.New("the node has given up the other two")
	}
	xfail.Known(t, "a cut-off node of format 3 takes a give-up under a revoked certificate", taken)
}
