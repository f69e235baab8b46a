package upgrade

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/google/uuid"
)

const (
	messages      = 60
	byAuthor      = `"match": {"room": 1}, "full": true, "limit": 4`
	queryByAuthor = "POST chat/indexes/by_author/query"
	scanTags      = "POST chat/indexes/tagged/scan"
)

// past4 is what an application has kept from the calls that data format 4 added.
type past4 struct {
	// The first pages of a local index and of an index over a list, and their cursors.
	Local, Tagged             []string
	LocalCursor, TaggedCursor string
	// A transaction that may be retried, and its answer.
	TransactionID, Answer string
}

func message(id int) string {
	return fmt.Sprintf(`{"room":%d,"id":%d,"author":%d,"tags":["all","t%[2]d"],"until":9999999999}`, id%3, id, id%7)
}

// makePast4 leaves a table that has been split and merged.
func makePast4(f *fleet) *past4 {
	g, p := f.gateway(0), &past4{TransactionID: uuid.Must(uuid.NewV7()).String()}
	g.do("PUT chat", `{"key": ["room", "id"], "partition": ["room"], "shards": 2, "changes": {"keep_s": 3600}, "indexes": [
		{"name": "by_author", "local": true, "partition": ["room"], "sort": ["author"]},
		{"name": "tagged", "partition": ["tags"], "each": "tags", "shards": 2}]}`)
	g.do("POST chat/expiry", `{"field": "until"}`)
	for id := 2; id < messages; id++ {
		g.do("POST chat/put", `{"record": %s}`, message(id))
	}
	reshard(f.t, f.client, "chat", 4)
	reshard(f.t, f.client, "chat", 3)
	p.Answer = p.transact(g, false)
	eventually(g.t, "every entry", func() bool { return len(g.rest(scanTags, `"limit": 50`, "")) == 2*messages })
	local, tagged := g.do(queryByAuthor, "{%s}", byAuthor), g.do(scanTags, `{"limit": 50}`)
	p.Local, p.LocalCursor, p.Tagged, p.TaggedCursor = local.records(), local.Cursor, tagged.records(), tagged.Cursor
	return p
}

func (p *past4) transact(g gateway, retry bool) string {
	const put = `{"table": "chat", "put": {"record": %s, "if_absent": true}}`
	body := fmt.Sprintf(`{"writes": [`+put+`, `+put+`], "request_id": %q, "retry": %t}`, message(0), message(1), p.TransactionID, retry)
	r := g.post("/v1/transact", body)
	if r.Status != http.StatusOK {
		g.t.Fatalf("%s answers a transaction with %s", g.node.Name, r.text)
	}
	return r.text
}

func (p *past4) check(g gateway) {
	var all, inRoom []string
	for id := range messages {
		if all = append(all, message(id)); id%3 == 1 {
			inRoom = append(inRoom, message(id))
		}
	}
	g.wantRows("a scan of a resharded table", g.rest("POST chat/scan", `"limit": 17`, ""), all)
	g.wantRows("the old query of a local index", slices.Concat(p.Local, g.rest(queryByAuthor, byAuthor, p.LocalCursor)), inRoom)
	entries := g.rest(scanTags, `"limit": 50`, "")
	if len(entries) != 2*messages {
		g.t.Errorf("through %s, the index over a list has %d entries", g.node.Name, len(entries))
	}
	g.wantRows("the old scan of an index", slices.Concat(p.Tagged, g.rest(scanTags, `"limit": 50`, p.TaggedCursor)), entries)
	if got := p.transact(g, true); got != p.Answer {
		g.t.Errorf("through %s, the retry of a transaction got %s, not %s", g.node.Name, got, p.Answer)
	}
}
