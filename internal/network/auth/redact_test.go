package auth

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func granted(t *testing.T, grants ...string) (rights Rights) {
	t.Helper()
	for _, text := range grants {
		grant, err := ParseGrant(text)
		if err != nil {
			t.Fatal(err)
		}
		rights = append(rights, grant)
	}
	return rights
}

func twoTables(keys ...*api.APIKey) *topology.View {
	return new(topology.View).Apply(&api.Delta{
		Version: 1, ApiKeys: keys,
		Tables: []*api.Table{{Id: 1, Name: "orders"}, {Id: 2, Name: "payroll", Key: []string{"employee"}}},
		Shards: []*api.Shard{{Id: api.CatalogShard}, {Id: 11, Table: 1}, {Id: 12, Table: 2}},
	})
}

func TestAKeySeesOnlyItsOwnTables(t *testing.T) {
	rights := granted(t, "orders:admin", "later:read", "*:metrics")
	view := twoTables(&api.APIKey{Id: 1, Name: "shop", Hash: Hash("s"), Grants: rights})
	seen := new(topology.View).Apply(rights.Redact(view, view.Whole()))
	// Shards move without their table changing, and this node has not heard of table 3.
	moved := &api.Delta{Since: 1, Version: 2, Shards: []*api.Shard{{Id: 11, Table: 1, Version: 2}, {Id: 12, Table: 2}, {Id: 13, Table: 3}}}
	seen = seen.Apply(rights.Redact(view, moved))
	if len(seen.Tables()) != 1 || len(seen.APIKeys()) != 0 || seen.Shard(12) != nil {
		t.Errorf("it sees too much: %v", seen.Whole())
	}
	if seen.Shard(11).GetVersion() != 2 || seen.Shard(13) == nil || seen.Shard(api.CatalogShard) == nil {
		t.Errorf("it lacks a shard that it may route by: %v", seen.Whole())
	}
	for name, code := range map[string]api.Error_Code{"payroll": api.Error_FORBIDDEN, "absent": api.Error_FORBIDDEN, "later": api.Error_NOT_FOUND} {
		if err := seen.NoTable(name); err.Code != code {
			t.Errorf("%s: %v", name, err)
		}
	}
	err := Caller{KeyHash: Hash("s")}.CheckNative(view, &api.NativeRequest{Shard: 12})
	if err.GetCode() != api.Error_FORBIDDEN || strings.Contains(err.Message, "payroll") {
		t.Errorf("asking another table's shard: %v", err)
	}
}

func TestNobodySeesAHash(t *testing.T) {
	view := twoTables(&api.APIKey{Id: 1, Name: "shop", Hash: Hash("s")})
	seen := everything.Redact(view, view.Whole())
	if len(seen.Tables) != 2 || len(seen.ApiKeys) != 1 || seen.ApiKeys[0].Hash != nil || view.APIKey(1).Hash == nil {
		t.Errorf("the admin sees %v, and the node has %v", seen, view.Whole())
	}
}

func TestTheRightToMetricsGivesNothingElse(t *testing.T) {
	for _, right := range []api.Grant_Right{api.Grant_NONE, api.Grant_READ, api.Grant_WRITE, api.Grant_ADMIN} {
		if granted(t, "*:metrics").Allow("orders", right) || granted(t, "*:metrics").Allow(AllTables, right) {
			t.Errorf("it gives %v", right)
		}
	}
	for grant, wanted := range map[string]bool{"*:metrics": true, "*:read": true, "orders:admin": false} {
		if granted(t, grant).Allow(AllTables, api.Grant_METRICS) != wanted {
			t.Errorf("%s: want %v", grant, wanted)
		}
	}
	if _, err := ParseGrant("orders:metrics"); err == nil {
		t.Error("metrics can be granted for one table")
	}
}

func TestAKeyExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := twoTables(&api.APIKey{Id: 1, Hash: Hash("s"), Grants: everything, Expires: time.Now().Add(time.Hour).Unix()})
		for _, wanted := range []api.Error_Code{0, api.Error_UNAUTHENTICATED} {
			time.Sleep(time.Hour - time.Second)
			if err := (Caller{KeyHash: Hash("s")}).CheckNative(view, &api.NativeRequest{Shard: 11}); err.GetCode() != wanted {
				t.Errorf("at %v: %v", time.Now(), err)
			}
		}
	})
}

func TestTheLastBuildOfANameThatAClientSeesIsNeverAShadow(t *testing.T) {
	indexes := []*api.Index{{Name: "x", Build: 1}, {Name: "x", Build: 2}, {Name: "x", Build: 3, Replaces: 2}}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Format: 4, Tables: []*api.Table{{Id: 1, Indexes: indexes}}})
	shown := Rights{{Table: AllTables, Right: api.Grant_READ}}.Redact(view, view.Whole())
	if got := shown.Tables[0].Indexes; len(got) != 3 || got[2].Build != 2 || shown.Format != 4 {
		t.Errorf("a client sees %v", shown)
	}
	if indexes[2].Build != 3 {
		t.Error("the node's own view has changed")
	}
}

func TestABulkWriteNeedsTheRightToWrite(t *testing.T) {
	for grant, wanted := range map[string]api.Error_Code{"orders:read": api.Error_FORBIDDEN, "orders:write": 0} {
		view := twoTables(&api.APIKey{Id: 1, Name: "shop", Hash: Hash("s"), Grants: granted(t, grant)})
		req := &api.NativeRequest{Shard: 11, BulkWrite: &api.BulkWriteRequest{}}
		if err := (Caller{KeyHash: Hash("s")}).CheckNative(view, req); err.GetCode() != wanted {
			t.Errorf("with %s: %v", grant, err)
		}
	}
}

func TestOnlyAKeyForTheStatusSeesWhereTheBackupIs(t *testing.T) {
	role := &api.Role{Following: &api.Following{Place: "s3://bucket"}}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{{Id: api.CatalogShard, Role: role}}})
	for _, c := range []struct{ grant, place string }{{"orders:admin", ""}, {"*:status", "s3://bucket"}} {
		if seen := granted(t, c.grant).Redact(view, view.Whole()).Shards[0].Role.Following; seen == nil || seen.Place != c.place {
			t.Errorf("%s sees %v", c.grant, seen)
		}
	}
}
