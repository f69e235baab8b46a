package test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// TestHTTP holds a real cluster to docs/api.md.
func TestHTTP(t *testing.T) {
	c := newCurl(t, localtest.Start(t, local.Config{}))
	c.run("tables", httpTables)
	c.run("records", httpRecords)
	c.run("values", httpValues)
	c.run("retries", httpRetries)
	c.run("a retry to a table with another key", httpRetryAfterTheKeyChanged)
	c.run("scans", httpScans)
	c.run("queries", httpQueries)
	c.run("totals", httpTotals)
	c.run("unique values", httpUniqueValues)
	c.run("paths", httpPaths)
	c.run("updates", httpUpdates)
	c.run("conditions", httpConditions)
	c.run("batches", httpBatches)
	c.run("transactions", httpTransactions)
	c.run("limits of transactions", httpLimitsOfTransactions)
	c.run("partitions", httpPartitions)
	c.run("expiry", httpExpiry)
	c.run("builds", httpBuilds)
	c.run("the cluster", httpCluster)
	c.run("bad writes", httpBadWrites)
	c.run("bad queries", httpBadQueries)
	c.run("bad protobuf", grpcBadInput)
}

func httpTables(c curl) {
	const table = `{"name":"tables","key":["a","b"],"shards":3,"replicas":3,"indexes":[]}`
	for range 2 {
		c.equal(c.ok("PUT tables", `{"key": ["a", "b"], "shards": 3}`).text, table)
	}
	c.refused(c.do("PUT tables", `{"key": ["id"]}`), "400 invalid", "already exists")
	c.equal(c.ok("GET tables", "").text, table)
	if list := c.ok("GET /v1/tables", "").text; !strings.Contains(list, table) {
		c.Errorf("not in %s", list)
	}
	c.ok("POST tables/put", `{"record": {"a": 1, "b": 2}}`)
	c.ok("DELETE tables", "")
	for range c.nodes {
		c.refused(c.do("POST tables/get", `{"key": {"a": 1, "b": 2}}`), "404 not_found", "tables")
	}
	c.refused(c.do("GET tables", ""), "404 not_found", "tables")

	// The name is free again, also for another key.
	c.ok("PUT tables", `{"key": ["id"], "shards": 2}`)
	for i := range c.nodes {
		c.ok("POST tables/put", `{"record": {"id": %d}}`, i)
	}
	c.equal(fmt.Sprint(len(c.pages("POST tables/scan", `"limit": 10`)[0])), "3")

	// A late try of a drop leaves the next table alone.
	drop := newID()
	for range 2 {
		c.ok("DELETE tables", `{"request_id": %q}`, drop)
		c.ok("PUT tables", `{"key": ["id"], "shards": 1}`)
		c.ok("POST tables/put", `{"record": {"id": 1}}`)
	}
	c.ok("DELETE tables", `{"request_id": %q, "retry": true}`, drop)
	c.ok("POST tables/get", `{"key": {"id": 1}}`)
}

func httpRecords(c curl) {
	c.ok("PUT records", `{"key": ["id"], "shards": 2}`)
	c.refused(c.do("POST records/update", `{"key": {"id": 1}, "set": {"a": 1}}`), "404 not_found", "")
	put := c.ok("POST records/put", `{"record": {"id": 1, "a": 1, "note": "x"}, "if_absent": true}`)
	c.equal(c.ok("POST records/get", `{"key": {"id": 1}}`).text, `{"record":{"id":1,"a":1,"note":"x"},"version":`+put.get("version")+`}`)
	c.refused(c.do("POST records/put", `{"record": {"id": 1}, "if_absent": true}`), "409 condition_failed", "")

	update := c.ok("POST records/update", `{"key": {"id": 1}, "set": {"a": 2, "b": null}, "remove": ["note"], "if_version": %s}`, put.get("version"))
	c.equal(update.get("record"), `{"id":1,"a":2,"b":null}`)
	c.refused(c.do("POST records/delete", `{"key": {"id": 1}, "if_version": `+put.get("version")+`}`), "409 condition_failed", "")

	deleted := c.ok("POST records/delete", `{"key": {"id": 1}}`)
	c.refused(c.do("POST records/get", `{"key": {"id": 1}}`), "404 not_found", "")
	c.refused(c.do("POST records/delete", `{"key": {"id": 1}}`), "404 not_found", "")
	again := c.ok("POST records/put", `{"record": {"id": 1}}`)
	last := 0
	for _, write := range []httpReply{put, update, deleted, again} {
		version, _ := strconv.Atoi(write.get("version"))
		if version <= last || len(write.get("token")) <= len(`""`) {
			c.Errorf("after version %d: %s", last, write.text)
		}
		last = version
	}
}

func httpValues(c curl) {
	c.ok("PUT values", `{"key": ["id"], "shards": 2}`)
	records := map[string]string{ // by another spelling of their keys
		`10e-1`:                  `{"id":1,"n":[12345678901234567890123456789012345678,0.10,-1e-300,9007199254740993]}`,
		`"\u0031"`:               `{"id":"1","s":"é😀\u0000<>","":{}}`,
		`{"$bytes": "MQ=="}`:     `{"id":{"$bytes":"MQ=="}}`,
		`""`:                     `{"id":"","deep":` + strings.Repeat("[", 31) + strings.Repeat("]", 31) + `}`,
		`1.8446744073709551e+19`: `{"id":18446744073709551000,"large":"` + strings.Repeat(`\u0001`, 400_000) + `"}`,
	}
	for _, record := range records {
		c.ok("POST values/put", `{"record": %s, "if_absent": true}`, record)
	}
	for key, record := range records {
		c.equal(c.ok("POST values/get", `{"key": {"id": %s}}`, key).get("record"), record)
	}
}

func newID() string { return schema.RequestID(client.NewRequestID()).String() }

func httpRetries(c curl) {
	c.ok("PUT retries", `{"key": ["id"], "shards": 1}`)
	write := `{"record": {"id": 1, "a": 1}, "if_absent": true, "request_id": "` + newID() + `", "retry": %t}`
	first := c.ok("POST retries/put", write, false)
	update := `{"key": {"id": 1}, "set": {"b": 1}, "request_id": "` + newID() + `", "retry": %t}`
	second := c.ok("POST retries/update", update, true) // the earlier try never arrived
	later := c.ok("POST retries/put", `{"record": {"id": 1, "a": 2}}`)
	for _, retry := range []bool{false, true} {
		c.equal(c.ok("POST retries/put", write, retry).text, first.text)
		c.equal(c.ok("POST retries/update", update, retry).get("version"), second.get("version"))
	}
	c.equal(c.ok("POST retries/get", `{"key": {"id": 1}}`).get("version"), later.get("version"))

	// A retry's refusal is final, even for a first try that arrives when it could succeed.
	late := `{"record": {"id": 1}, "if_absent": true, "request_id": "` + newID() + `", "retry": %t}`
	c.refused(c.do("POST retries/put", fmt.Sprintf(late, true)), "409 condition_failed", "")
	c.ok("POST retries/delete", `{"key": {"id": 1}}`)
	c.refused(c.do("POST retries/put", fmt.Sprintf(late, false)), "409 condition_failed", "")
}

func httpScans(c curl) {
	c.ok("PUT scans", `{"key": ["id"], "shards": 5}`)
	c.equal(c.ok("POST scans/scan", "").text, `{"rows":[]}`)
	var want []int
	for i := range 10 {
		c.ok("POST scans/put", `{"record": {"id": %d}}`, i)
		want = append(want, i)
	}
	pages := c.pages("POST scans/scan", `"limit": 4`)
	c.equal(fmt.Sprint(len(pages), slices.Sorted(slices.Values(slices.Concat(pages...)))), fmt.Sprint(3, want))
}

func httpQueries(c curl) {
	const query = "POST queries/indexes/open/query"
	c.ok("PUT queries", `{"key": ["id"], "shards": 4}`)
	c.build("queries/indexes/open", `{"partition": ["shop"], "sort": ["at"], "where": {"status": "open"}, "include": ["total"], "shards": 2}`)
	var tokens []string
	write := func(op, format string, args ...any) httpReply {
		reply := c.ok("POST queries/"+op, format, args...)
		tokens = append(tokens, reply.get("token"))
		return reply
	}
	ask := func(fields string) string {
		return fmt.Sprint(c.pages(query, `"match": {"shop": 4}, "tokens": [`+strings.Join(tokens, ",")+`], `+fields))
	}
	for id, at := range []string{`-10`, `-9.5`, `0`, `0.0`, `2`, `1e3`, `""`, `"a"`, `null`} {
		write("put", `{"record": {"id": %d, "shop": 4, "at": %s, "status": "open", "total": %[1]d, "odd": %[3]t}}`, id, at, id%2 == 1)
	}
	c.equal(ask(`"limit": 3`), "[[0 1 2] [3 4 5] [6 7]]")
	c.equal(ask(`"limit": 4`), "[[0 1 2 3] [4 5 6 7]]")
	c.equal(ask(`"limit": 5, "order": "desc"`), "[[7 6 5 4 3] [2 1 0]]")
	c.equal(ask(`"range": {"gt": {"at": -10}, "lte": {"at": 0}}`), "[[1 2 3]]")
	c.equal(ask(`"range": {"gte": {"at": 0}, "lt": {"at": 1000}}, "order": "desc", "limit": 2`), "[[4 3] [2]]")
	c.equal(ask(`"range": {"gt": {"at": 5}, "lt": {"at": 1}}`), "[[]]")
	c.equal(ask(`"filter": [{"field": "odd", "op": "eq", "value": true}, {"field": "total", "op": "gt", "value": 1}], "limit": 2`), "[[3 5] [7]]")

	// Rows that stop matching go at once, with no token.
	c.ok("POST queries/update", `{"key": {"id": 0}, "set": {"status": "paid"}}`)
	c.ok("POST queries/update", `{"key": {"id": 1}, "set": {"shop": 5}}`)
	c.ok("POST queries/delete", `{"key": {"id": 2}}`)
	c.equal(ask(`"limit": 3`), "[[3 4 5] [6 7]]")

	moved := write("update", `{"key": {"id": 7}, "set": {"at": -1, "total": 9}}`)
	page := c.ok(query, `{"match": {"shop": 4}, "limit": 1, "tokens": [%s]}`, moved.get("token"))
	c.equal(page.get("rows"), `[{"record":{"id":7,"shop":4,"at":-1,"status":"open","total":9}}]`)
	full := c.ok(query, `{"match": {"shop": 4}, "limit": 1, "full": true}`)
	c.equal(full.get("rows"), `[{"record":`+moved.get("record")+`,"version":`+moved.get("version")+`}]`)
	none := c.ok(query, `{"match": {"shop": "4"}}`)
	if none.get("rows") != "[]" || none.get("cursor") != "" || none.get("lag_ms") == "" {
		c.Errorf("got %s", none.text)
	}

	// Spreading a value changes nothing that a caller sees, not even a cursor.
	c.ok("POST queries/indexes/open/spread", `{"match": {"shop": 4}, "width": 2}`)
	for id := 10; id < 16; id++ {
		write("put", `{"record": {"id": %d, "shop": 4, "at": 3, "status": "open"}}`, id)
	}
	c.equal(ask(`"limit": 5`), "[[7 3 4 10 11] [12 13 14 15 5] [6]]")
	next := c.ok(query, `{"match": {"shop": 4}, "limit": 1, "cursor": %s}`, page.get("cursor"))
	c.equal(next.get("rows"), `[{"record":{"id":3,"shop":4,"at":0.0,"status":"open","total":3}}]`)
}

func httpUniqueValues(c curl) {
	const lookup = "POST users/indexes/email/query"
	c.ok("PUT users", `{"key": ["id"], "shards": 4}`)
	c.build("users/indexes/email", `{"partition": ["email"], "unique": true, "case_insensitive": true, "shards": 2}`)
	const ada = `{"id":"first-owner","email":"Ada@Example.com","name":"Ada"}`
	put := c.ok("POST users/put", `{"record": %s}`, ada)
	c.equal(c.ok(lookup, `{"match": {"email": "ADA@example.com"}}`).get("rows"), `[{"record":`+ada+`,"version":`+put.get("version")+`}]`)

	const rival = `{"record": {"id": 2, "email": "ada@example.com"}}`
	refusal := c.do("POST users/put", rival)
	if c.refused(refusal, "409 duplicate", "email"); strings.Contains(refusal.text, "first-owner") {
		c.Errorf("reveals the owner: %s", refusal.text)
	}
	c.refused(c.do("POST users/get", `{"key": {"id": 2}}`), "404 not_found", "")
	c.ok("POST users/put", `{"record": %s}`, ada)
	for id := 3; id < 5; id++ {
		c.ok("POST users/put", `{"record": {"id": %d, "email": null}}`, id)
	}

	c.ok("POST users/update", `{"key": {"id": "first-owner"}, "remove": ["email"]}`)
	c.equal(c.ok(lookup, `{"match": {"email": "ada@example.com"}}`).get("rows"), `[]`)
	c.ok("POST users/put", rival)
	c.equal(fmt.Sprint(c.pages(lookup, `"match": {"email": "ada@example.com"}`)), "[[2]]")
}

func httpPaths(c curl) {
	const lookup = "POST people/indexes/by_email/query"
	c.ok("PUT people", `{"key": ["id"], "shards": 2}`)
	c.ok("POST people/put", `{"record": {"id": 1, "profile": {"email": "a@x", "age": 36}}}`)
	c.build("people/indexes/by_email", `{"partition": ["profile.email"], "unique": true, "shards": 2}`)
	c.refused(c.do("POST people/put", `{"record": {"id": 2, "profile": {"email": "a@x"}}}`), "409 duplicate", "by_email")
	c.refused(c.do("POST people/put", `{"record": {"id": 2, "profile.email": "a@x"}}`), "409 duplicate", "by_email")
	c.refused(c.do("POST people/put", `{"record": {"id": 2, "profile": [{"email": "a@x"}]}}`), "400 invalid", "a list")
	c.refused(c.do("POST people/update", `{"key": {"id": 1}, "set": {"profile.email.host": "x"}}`), "400 invalid", "the path goes through")
	c.equal(fmt.Sprint(c.pages(lookup, `"match": {"profile.email": "a@x"}`)), "[[1]]")
	c.equal(fmt.Sprint(c.pages(lookup, `"match": {"profile": {"email": "a@x"}}, "filter": [{"field": "profile.age", "op": "gt", "value": 30}]`)), "[[1]]")
}

func httpRetryAfterTheKeyChanged(c curl) {
	writes := map[string]string{"put": `"record": {"a": 1}`, "update": `"key": {"a": 2}, "set": {"n": 1}`, "delete": `"key": {"a": 3}`}
	c.ok("PUT rekeyed", `{"key": ["a"], "shards": 3}`)
	c.ok("POST rekeyed/put", `{"record": {"a": 2}}`)
	c.ok("POST rekeyed/put", `{"record": {"a": 3}}`)
	ids := map[string]string{}
	for op, body := range writes {
		ids[op] = newID()
		c.ok("POST rekeyed/"+op, `{%s, "request_id": %q}`, body, ids[op])
	}
	c.ok("DELETE rekeyed", "")
	c.ok("PUT rekeyed", `{"key": ["b"], "shards": 2}`)
	for op, body := range writes {
		retry := func(id string) string { return fmt.Sprintf(`{%s, "request_id": %q, "retry": true}`, body, id) }
		c.refused(c.do("POST rekeyed/"+op, retry(ids[op])), "504 outcome_unknown", "created again")
		c.refused(c.do("POST rekeyed/"+op, retry(newID())), "400 invalid", "key")
	}
}

func httpBuilds(c curl) {
	const index, query = "builds/indexes/by_a", `{"match": {"a": 1}}`
	c.ok("PUT builds", `{"key": ["id"], "shards": 3}`)
	for id, a := range []string{`1`, `1.0`, `2`, `[1]`} { // the list was written before any index could refuse it
		c.ok("POST builds/put", `{"record": {"id": %d, "a": %s}}`, id, a)
	}
	failed := c.build(index, `{"partition": ["a"], "unique": true, "shards": 2}`)
	c.equal(failed.get("state"), `"failed"`)
	c.equal(failed.get("unindexable"), `[{"key":{"id":3},"reason":"indexed: field \"a\": a list cannot be part of a key: use text, a number, a boolean or bytes"}]`)
	c.refused(c.do("POST "+index+"/query", query), "503 index_not_ready", "a list")
	c.ok("POST builds/update", `{"key": {"id": 3}, "set": {"a": 3}}`)
	failed = c.build(index, `{"partition": ["a"], "unique": true, "shards": 2}`)
	c.equal(failed.get("state"), `"failed"`)
	c.equal(failed.get("duplicates"), `[{"match":{"a":1},"keys":[{"id":0},{"id":1}]}]`)
	c.refused(c.do("POST "+index+"/query", query), "503 index_not_ready", "")
	c.ok("DELETE "+index, "")
	c.refused(c.do("GET "+index, ""), "404 not_found", "by_a")

	ready := c.build(index, `{"partition": ["a"], "where": {"b": null}, "shards": 2}`)
	for field, want := range map[string]string{
		"name": `"by_a"`, "table": `"builds"`, "partition": `["a"]`, "sort": `[]`, "where": `{"b":null}`, "include": `[]`,
		"unique": "false", "shards": "2", "state": `"ready"`, "progress": "1",
	} {
		c.equal(field+": "+ready.get(field), field+": "+want)
	}
	for range c.nodes {
		c.equal(fmt.Sprint(c.pages("POST "+index+"/query", `"match": {"a": 1}`)), "[[0 1]]")
	}
	c.refused(c.do("PUT "+index, `{"partition": ["b"]}`), "400 invalid", "already exists")
	c.equal(c.ok("GET builds", "").get("indexes"), `["by_a"]`)
	c.equal(fmt.Sprint(strings.Count(c.ok("GET builds/indexes", "").text, `"state"`)), "1")
	c.ok("POST builds/delete", `{"key": {"id": 3}}`)
	c.refused(c.do("POST "+index+"/reshard", `{"shards": 0}`), "400 invalid", "shards")
	for _, path := range []string{"builds", index} {
		c.ok("POST "+path+"/reshard", `{"shards": 5}`)
		if shown := c.ok("GET "+path, ""); shown.get("resharding") != "true" && shown.get("shards") != "5" {
			c.Errorf("neither resharding nor resharded: %s", shown.text)
		}
	}
	c.ok("POST "+index+"/pause", "")
	c.ok("POST "+index+"/resume", "")
	c.ok("DELETE "+index, "")
	for range c.nodes {
		c.refused(c.do("POST "+index+"/query", query), "404 not_found", "by_a")
	}
}

func httpCluster(c curl) {
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/"} {
		c.ok("GET "+path, "")
	}
	c.equal(fmt.Sprint(strings.Count(c.ok("GET /v1/status", "").get("nodes"), `"zone"`)), "3")
	c.refused(c.do("GET /v1/nothing", ""), "404 not_found", "path")
	c.refused(c.do("GET any/put", ""), "405 invalid", "POST")

	for _, header := range [][]string{{"Origin", "https://evil.example"}, {"Sec-Fetch-Site", "cross-site"}, {"Host", "evil.example"}} {
		c.refused(c.do("PUT forged", `{"key": ["id"]}`, header...), "403 forbidden", "")
		c.refused(c.do("GET /metrics", "", header...), "403 forbidden", "")
	}
	c.refused(c.do("GET forged", ""), "404 not_found", "")
}
