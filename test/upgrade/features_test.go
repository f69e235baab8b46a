package upgrade

import (
	"net/http"
	"strings"
)

// feature is a call that data format 3 lacks. Each succeeds on what that format has left, in this order.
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
