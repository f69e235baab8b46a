package test

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/google/uuid"
)

const transact, transactGet = "POST /v1/transact", "POST /v1/transact_get"

// manyParts returns a list of so many parts, each made of its number.
func manyParts(count int, format string) string {
	var parts []string
	for n := range count {
		parts = append(parts, fmt.Sprintf(format, n))
	}
	return "[" + strings.Join(parts, ",") + "]"
}

func httpTransactions(c curl) {
	c.ok("PUT shelf", `{"key": ["sku"], "shards": 2}`)
	c.ok("PUT sales", `{"key": ["id"], "shards": 3}`)
	c.build("sales/indexes/by_sku", `{"partition": ["sku"]}`)
	c.ok("POST shelf/put", `{"record": {"sku": "pen", "left": 1}}`)
	const checkout = `{"request_id": %q, "writes": [
		{"table": "sales", "put": {"record": {"id": %d, "sku": "pen"}, "if_absent": true}},
		{"table": "shelf", "update": {"key": {"sku": "pen"}, "add": {"left": -1}, "return_on_failure": true,
			"condition": {"field": "left", "op": "gte", "value": 1}}},
		{"table": "shelf", "check": {"key": {"sku": "recall"}, "if_absent": true}}]}`
	id := uuid.Must(uuid.NewV7())
	sold := c.ok(transact, checkout, id, 1)
	c.equal(c.ok(transact, checkout, id, 1).text, sold.text)
	c.refused(c.do(transact, fmt.Sprintf(checkout, id, 2)), "400 invalid", "has been used for a different")

	soldOut := c.do(transact, fmt.Sprintf(checkout, uuid.Must(uuid.NewV7()), 2))
	c.refused(soldOut, "409 condition_failed", "part 1")
	if !strings.Contains(soldOut.text, `"item":1`) || !strings.Contains(soldOut.text, `"left":0`) {
		c.Errorf("the refusal lacks its part or its record: %s", soldOut.text)
	}

	var tokens map[string]string
	_ = json.Unmarshal(sold.fields["tokens"], &tokens)
	page := c.ok("POST sales/indexes/by_sku/query", `{"match": {"sku": "pen"}, "tokens": [%q]}`, tokens["sales"])
	c.equal(page.get("rows"), `[{"record":{"id":1,"sku":"pen"}}]`)
	both := c.ok(transactGet, `{"gets": [
		{"table": "shelf", "key": {"sku": "pen"}}, {"table": "sales", "key": {"id": 2}}]}`)
	if !strings.Contains(both.text, `[{"record":{"sku":"pen","left":0}`) || !strings.Contains(both.text, `"not_found"`) {
		c.Errorf("the transactional get found %s", both.text)
	}
}

func httpLimitsOfTransactions(c curl) {
	c.ok("PUT parts", `{"key": ["id"], "shards": 3, "changes": {"keep_s": 600}}`)
	const put = `{"table": "parts", "put": {"record": {"id": %d}}}`
	first := fmt.Sprintf("["+put+",", 0)
	large := `{"table": "parts", "put": {"record": {"id": %d, "text": "` + strings.Repeat("x", 390_000) + `"}}}`
	var terms []string
	for n := range 30 {
		terms = append(terms, fmt.Sprintf(`"n%d": 1`, n))
	}
	wordy := `{"table": "parts", "update": {"key": {"id": %d}, "upsert": true, "add": {` + strings.Join(terms, ",") + `}}}`
	tooWordy := strings.Replace(wordy, `"add"`, `"remove": `+manyParts(90, `"r%d"`)+`, "add"`, 1)
	for _, bad := range []struct{ writes, want, mention string }{
		{`[]`, "400 invalid", "empty"},
		{manyParts(101, put), "400 invalid", "part 100 "},
		{manyParts(11, large), "400 invalid", "part 10 "},
		{manyParts(100, tooWordy), "400 invalid", "terms"},
		{first + `{"table": "parts", "delete": {"key": {"id": 0.0}}}]`, "400 invalid", "part 0 has the same key"},
		{first + `{"table": "parts", "delete": {"key": {"id": 1}}}]`, "404 not_found", "part 1 "},
		{first + `{"table": "parts", "check": {"key": {"id": 1}}}]`, "400 invalid", "needs a condition"},
		{first + `{"table": "parts", "put": {"record": {}}}]`, "400 invalid", "part 1 "},
		{first + `{"table": "parts"}]`, "400 invalid", "part 1 "},
		{first + `{"table": "nowhere", "put": {"record": {"id": 1}}}]`, "404 not_found", "part 1 "},
	} {
		c.refused(c.do(transact, `{"writes": `+bad.writes+`}`), bad.want, bad.mention)
	}
	c.equal(c.ok("POST parts/scan", "").get("rows"), "[]")

	for range c.nodes { // Some must send it on.
		c.ok(transact, `{"writes": %s}`, manyParts(100, wordy))
	}
	for n := range 20 {
		c.ok(transact, `{"writes": [`+large+`]}`, n)
	}
	const get = `{"table": "parts", "key": {"id": %d}}`
	const update = `{"table": "parts", "update": {"key": {"id": %d}, "set": {"a": 1}}}`
	c.ok(transactGet, `{"gets": %s}`, manyParts(15, get))
	c.refused(c.do(transactGet, `{"gets": `+manyParts(20, get)+`}`), "400 invalid", "split it")
	c.equal(fmt.Sprint(strings.Count(c.ok(transact, `{"writes": %s}`, manyParts(20, update)).text, `"record":`)), "20")
	changes := 0
	for cursor, more := "null", true; more; {
		page := c.ok("POST parts/changes", `{"cursor": %s}`, cursor)
		changes += strings.Count(page.text, `"transaction":`)
		cursor, more = page.get("cursor"), page.get("more") == "true"
	}
	c.equal(fmt.Sprint(changes), fmt.Sprint(100*len(c.nodes)+40))
}
