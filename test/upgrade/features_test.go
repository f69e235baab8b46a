package upgrade

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/google/uuid"
)

// feature is a call that data format 3 lacks. Each succeeds at format 4, in this order.
type feature struct{ call, body string }

var features = []feature{
	{"POST new/put", `{"record": {"id": 1, "m": {}}, "return_old": true}`},
	{"POST new/update", `{"key": {"id": 1}, "set": {"a": 1}, "condition": {"field": "id", "op": "eq", "value": 1}}`},
	{"POST new/update", `{"key": {"id": 1}, "add": {"n": 1, "tags": {"$set": ["a"]}}}`},
	{"POST new/update", `{"key": {"id": 2}, "set": {"a": 1}, "upsert": true}`},
	// This record counts for under 400 KB, and takes more than that when it is stored.
	{"POST new/put", `{"record": {"id": 3, "l": [` + strings.Repeat("true,", 150_000) + `true]}}`},
	{"POST new/update", `{"key": {"id": 3}, "remove": [["l", 0]]}`},
	{"POST new/batch_get", `{"keys": [{"id": 1}]}`},
	{"POST new/batch_write", `{"writes": [{"put": {"record": {"id": 4}}}]}`},
	{"POST orders/scan", `{"count": true}`},
	{"POST orders/scan", `{"filter": {"field": "id", "op": "eq", "value": 1}}`},
	{"POST orders/scan", `{"segments": 2, "segment": 1}`},
	{"POST orders/scan", `{"after": {"id": 1}}`},
	{"POST orders/indexes/open/scan", `{}`},
	{"POST orders/query", `{"match": {"id": 1}}`},
	{queryOpenOrders, `{"match": {"merchant": 0}, "count": true}`},
	{queryOpenOrders, `{"match": {"merchant": 0}, "project": ["id"]}`},
	{queryOpenOrders, `{"match": {"merchant": 0}, "filter": [{"field": "id", "op": "in", "value": [4]}]}`},
	{"PUT sorted", `{"key": ["a", "b"], "partition": ["a"], "shards": 1}`},
	{"PUT " + strings.Repeat("n", 129), `{"key": ["id"], "shards": 1}`},
	{"PUT new/indexes/whole", `{"partition": ["a"], "include_all": true, "shards": 1}`},
	{"PUT new/indexes/tagged", `{"partition": ["tags"], "each": "tags", "shards": 1}`},
	{"POST orders/indexes/open/duplicates", `{}`},
	{"POST new/expiry", `{"field": "until"}`},
	{"PUT new/changes", `{"keep_s": 3600}`},
	{"POST new/reshard", `{"shards": 4}`},
}

func (g gateway) listDynamoTables() reply {
	return g.send(http.MethodPost, "/", "{}", "X-Amz-Target", "DynamoDB_20120810.ListTables")
}

// checkFeaturesAreRefused is for a node of this release in a cluster that still has format 3.
func checkFeaturesAreRefused(g gateway) {
	check := func(what any, r reply) {
		if r.Status != http.StatusBadRequest || !strings.Contains(r.text, "upgrade every node") {
			g.t.Errorf("before the format has risen, %s answers %.200s with %d %.300s", g.node.Name, what, r.Status, r.text)
		}
	}
	for _, f := range features {
		check(f, g.try(f.call, f.body))
	}
	check("DynamoDB's ListTables", g.listDynamoTables())
}

func checkFeaturesWork(g gateway) {
	for _, f := range features {
		g.do(f.call, "%s", f.body)
	}
	if r := g.listDynamoTables(); r.Status != http.StatusOK {
		g.t.Errorf("DynamoDB's ListTables got %s", r.text)
	}
	got := g.do("POST new/update", `{"key": {"id": 1}, "set": {"m.x": 1}}`).Record
	if !strings.Contains(string(got), `"m":{"x":1}`) {
		g.t.Errorf("an update inside a map made %s", got)
	}
}

// checkLeadersRefuse makes the updates that only a shard's leader can judge, on enough keys to reach leaders of both
// releases. They are sent as retries, whose refusals are logged, so that followers of both must read those too.
func checkLeadersRefuse(g gateway) {
	half := `[` + strings.Repeat("true,", 60_000) + `true]`
	for id := 10; id < 16; id++ {
		g.do("POST new/put", `{"record": {"id": %d, "m": {}, "l": %s}}`, id, half)
		for _, set := range []string{`{"m.x": 1}`, `{"more": ` + half + `}`, `{"s": "` + strings.Repeat("x", 400_000) + `"}`} {
			const body = `{"key": {"id": %d}, "set": %s, "request_id": %q, "retry": true}`
			r := g.try("POST new/update", fmt.Sprintf(body, id, set, uuid.Must(uuid.NewV7())))
			if r.Status != http.StatusBadRequest {
				g.t.Errorf("before the format has risen, a set of %.20s got %d %.300s", set, r.Status, r.text)
			}
		}
		g.do("POST new/delete", `{"key": {"id": %d}}`, id)
	}
}
