package upgrade

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/internal/meta/version"
)

const (
	orders = 120
	// openOrders matches the orders whose ids are multiples of 4, but for the first.
	openOrders = `"match": {"merchant": 0}, "filter": [{"field": "id", "op": "gt", "value": 0}, ` +
		`{"field": "absent", "op": "eq", "value": null}], "limit": 7`
	queryOpenOrders = "POST orders/indexes/open/query"
	// oddRecord has the maps that look like sets, sound or not, and the names that look like paths.
	oddRecord = `{"id":1,"a":{"$set":[3,1,1]},"b":{"$set":[]},"c":{"$set":{"x":1}},"d":{"$set":["p","q"]},` +
		`"e.f":1,"l":[7],"n":5}`
)

// past is what an application has kept from its calls to an earlier release.
type past struct {
	Token string
	// The first pages of a scan and of a query, and their cursors.
	Scanned, Queried        []string
	ScanCursor, QueryCursor string
	// A write and a drop that may be retried, and the version that the write got.
	WriteID, DropID string
	Version         uint64
	// Format4 is nil if that release lacks its calls.
	Format4 *past4 `json:",omitempty"`
}

func order(id int) string {
	return fmt.Sprintf(`{"id":%d,"merchant":%d,"status":"open"}`, id, id%4)
}

// makePast fills a cluster. It makes only calls that a data format has.
func makePast(f *fleet, format uint32) (p past) {
	if format >= version.Format4 {
		p.Format4 = makePast4(f)
	}
	g := f.gateway(0)
	g.do("PUT orders", `{"key": ["id"], "shards": 3}`)
	g.do("PUT orders/indexes/open", `{"partition": ["merchant"], "where": {"status": "open"}, "shards": 2}`)
	g.do("PUT odd", `{"key": ["id"], "shards": 1}`)
	g.do("PUT odd/indexes/by_email", `{"partition": ["email"], "unique": true, "shards": 1}`)
	for _, index := range []string{"orders/indexes/open", "odd/indexes/by_email"} {
		eventually(g.t, index, func() bool { return g.do("GET "+index, "").State == "ready" })
	}
	g.do("POST orders/put", `{"record": %s}`, order(orders))
	g.do("POST orders/delete", `{"key": {"id": %d}}`, orders)
	for id := range orders {
		p.Token = g.do("POST orders/put", `{"record": %s}`, order(id)).Token
	}
	g.do("POST odd/put", `{"record": %s}`, oddRecord)

	page := g.do("POST orders/scan", `{"limit": 50}`)
	p.Scanned, p.ScanCursor = page.records(), page.Cursor
	eventually(g.t, "every entry", func() bool { return len(g.rest(queryOpenOrders, openOrders, "")) == orders/4-1 })
	page = g.do(queryOpenOrders, "{%s}", openOrders)
	p.Queried, p.QueryCursor = page.records(), page.Cursor

	p.WriteID = uuid.Must(uuid.NewV7()).String()
	p.Version = p.write(g, false).Version
	g.do("PUT again", `{"key": ["id"], "shards": 1}`)
	p.DropID = uuid.Must(uuid.NewV7()).String()
	p.drop(g)
	g.do("PUT again", `{"key": ["id"], "shards": 1}`)
	return p
}

func (p past) write(g gateway, retry bool) reply {
	const body = `{"record": {"id": 2, "email": "ann", "tags": {"$set": [2, 1]}}, "if_absent": true, ` +
		`"request_id": %q, "retry": %t}`
	return g.do("POST odd/put", body, p.WriteID, retry)
}

func (p past) drop(g gateway) { g.do("DELETE again", `{"request_id": %q}`, p.DropID) }

// check shows that all of the past means to a node what it meant to an earlier release.
func (p past) check(g gateway) {
	p.checkPages(g)
	p.checkRetries(g)
	checkOddRecords(g)
	if p.Format4 != nil {
		p.Format4.check(g)
	}
}

func (p past) checkPages(g gateway) {
	var all, open []string
	for id := range orders {
		if all = append(all, order(id)); id > 0 && id%4 == 0 {
			open = append(open, order(id))
		}
	}
	withToken := fmt.Sprintf(`%s, "tokens": [%q]`, openOrders, p.Token)
	g.wantRows("a scan", g.rest("POST orders/scan", `"limit": 17`, ""), all)
	g.wantRows("the old scan", slices.Concat(p.Scanned, g.rest("POST orders/scan", `"limit": 17`, p.ScanCursor)), all)
	g.wantRows("a query with the old token", g.rest(queryOpenOrders, withToken, ""), open)
	g.wantRows("the old query", slices.Concat(p.Queried, g.rest(queryOpenOrders, openOrders, p.QueryCursor)), open)
}

func (p past) checkRetries(g gateway) {
	if got := p.write(g, true).Version; got != p.Version {
		g.t.Errorf("through %s, the retry of a write got version %d, not %d", g.node.Name, got, p.Version)
	}
	p.drop(g)
	g.do("GET again", "")
	if r := g.try("POST odd/put", `{"record": {"id": 3, "email": "ann"}}`); r.Status != http.StatusConflict {
		g.t.Errorf("through %s, a second owner of a unique value got %s", g.node.Name, r.text)
	}
}

func checkOddRecords(g gateway) {
	if got := g.do("POST odd/get", `{"key": {"id": 1}}`).Record; string(got) != oddRecord {
		g.t.Errorf("through %s, the odd record is %s", g.node.Name, got)
	}
	const update = `{"key": {"id": 1}, "set": {"g.h": 1, "l[0]": 2, "n.x": 3, "a": {"$set": [2, 2]}}, "remove": ["e.f"]}`
	const want = `{"id":1,"a":{"$set":[2,2]},"b":{"$set":[]},"c":{"$set":{"x":1}},"d":{"$set":["p","q"]},` +
		`"l":[7],"n":5,"g.h":1,"l[0]":2,"n.x":3}`
	if got := g.do("POST odd/update", update).Record; string(got) != want {
		g.t.Errorf("through %s, an update made %s", g.node.Name, got)
	}
	g.do("POST odd/put", `{"record": %s}`, oddRecord)
}
