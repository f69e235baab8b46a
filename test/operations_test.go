package test

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// These are parts of TestHTTP.

func httpUpdates(c curl) {
	c.ok("PUT pages", `{"key": ["id"], "shards": 2}`)
	update := func(body string) httpReply { return c.ok("POST pages/update", `{"key": {"id": 1}, %s}`, body) }
	c.refused(c.do("POST pages/update", `{"key": {"id": 1}, "add": {"views": 1}}`), "404 not_found", "no record")
	first := `"upsert": true, "add": {"views": 1, "tags": {"$set": ["b", "a"]}}, "append": {"log": [1, 2]}, "compute": {"meta.os": {"value": "x"}}, "set_if_absent": {"at": 5}`
	const made = `{"id":1,"views":1,"tags":{"$set":["a","b"]},"log":[1,2],"at":5,"meta":{"os":"x"}}`
	id := newID()
	c.equal(update(fmt.Sprintf(`%s, "request_id": %q`, first, id)).get("record"), made)
	second := update(`"return_old": true, "discard": {"tags": {"$set": ["a"]}}, "remove": [["log", 0], "meta.os"], "set_if_absent": {"at": 6},
		"compute": {"views": {"minus": [{"field": "at"}, {"size": "log"}]}}`)
	c.equal(second.get("old"), made)
	c.equal(second.get("record"), `{"id":1,"views":3,"tags":{"$set":["b"]},"log":[2],"at":5,"meta":{}}`)
	c.equal(update(fmt.Sprintf(`%s, "request_id": %q, "retry": true`, first, id)).get("record"), made)
	for body, mention := range map[string]string{
		`"add": {"log": 1}`: "two numbers", `"add": {"id": 1}`: "key field", `"add": {"at": 1}, "set": {"at": 1}`: "twice",
		`"compute": {"a": {"field": "none"}}`: "lacks", `"compute": {"a": 1}`: "an operand must be", `"add": {"a": {"$set": [1, "a"]}}`: "a set must",
	} {
		c.refused(c.do("POST pages/update", `{"key": {"id": 1}, `+body+`}`), "400 invalid", mention)
	}
}

func httpConditions(c curl) {
	c.ok("PUT stock", `{"key": ["id"], "shards": 1}`)
	const stored = `{"id":1,"left":2,"least":1,"name":"ink","a.b":[{"c":null}]}`
	c.ok("POST stock/put", `{"record": %s, "condition": {"not": {"field": "id", "op": "exists"}}}`, stored)
	for condition, holds := range map[string]bool{
		`[{"field": "left", "op": "gt", "other": {"field": "least"}}, {"size": "name", "op": "between", "value": [1, 3]}]`: true,
		`{"or": [{"field": "name", "op": "in", "value": ["pen"]}, {"field": "name", "op": "begins_with", "value": "n"}]}`:  false,
		`{"and": [{"field": ["a.b", 0, "c"], "op": "is", "value": "null"}, {"field": "none", "op": "eq", "value": null}]}`: true,
	} {
		reply := c.do("POST stock/update", `{"key": {"id": 1}, "return_on_failure": true, "condition": `+condition+`}`)
		if holds {
			c.equal(reply.get("record"), stored)
		} else if c.refused(reply, "409 condition_failed", "condition"); !strings.Contains(reply.text, `"record":`+stored) {
			c.Errorf("no record in %s", reply.text)
		}
		c.equal(c.ok("POST stock/scan", `{"count": true, "filter": %s}`, condition).get("count"), map[bool]string{true: "1", false: "0"}[holds])
	}
	c.refused(c.do("POST stock/delete", `{"key": {"id": 1}, "condition": {"field": "a", "op": "exists", "value": false}}`), "400 invalid", "each condition needs")
}

func httpBatches(c curl) {
	c.ok("PUT batched", `{"key": ["id"], "shards": 3}`)
	c.build("batched/indexes/by_a", `{"partition": ["a"], "shards": 1}`)
	writes := fmt.Sprintf(`"writes": [{"put": {"record": {"id": 1, "a": 0}, "request_id": %q}}, {"put": {"record": {}, "request_id": %q}},
		{"update": {"key": {"id": 2}, "add": {"a": 0, "n": 1}, "upsert": true, "request_id": %q}}, {"delete": {"key": {"id": 3}, "request_id": %q}}]`, newID(), newID(), newID(), newID())
	want := regexp.MustCompile(`^\[{"version":[^}]*},{"error":{"code":"invalid".*"record":{"id":2,"a":0,"n":1}},{"error":{"code":"not_found"`)
	for _, retry := range []bool{false, true} {
		reply := c.ok("POST batched/batch_write", `{%s, "retry": %t}`, writes, retry)
		if !want.MatchString(reply.get("results")) {
			c.Errorf("got %s", reply.text)
		}
		c.equal(fmt.Sprint(c.pages("POST batched/indexes/by_a/query", `"match": {"a": 0}, "tokens": [`+reply.get("token")+`]`)), "[[1 2]]")
	}
	got := c.ok("POST batched/batch_get", `{"keys": [{"id": 3}, {"id": 1}]}`).get("results")
	if !regexp.MustCompile(`^\[{"error":{"code":"not_found","message".*{"record":{"id":1,"a":0},"version"`).MatchString(got) {
		c.Errorf("got %s", got)
	}
	if got := c.ok("POST unbatched/batch_get", `{"keys": [{"id": 1}]}`).text; !strings.Contains(got, `"reason":"no_table"`) {
		c.Errorf("got %s", got)
	}
	c.refused(c.do("POST batched/batch_get", `{"keys": [`+strings.Repeat(`{},`, 1000)+`{}]}`), "400 invalid", "at most 1000")

	// Eight of these are more than a reply holds.
	c.ok("POST batched/put", `{"record": {"id": 9, "text": %q}}`, strings.Repeat("x", 400_000))
	eight := func(item string) string { return strings.Repeat(item+",", 7) + item }
	c.equal(fmt.Sprint(strings.Count(c.ok("POST batched/batch_get", `{"keys": [%s]}`, eight(`{"id": 9}`)).text, "overloaded")), "1")
	c.equal(fmt.Sprint(strings.Count(c.ok("POST batched/batch_write", `{"writes": [%s]}`, eight(`{"update": {"key": {"id": 9}}}`)).text, `"cut":true`)), "1")
}

func httpPartitions(c curl) {
	c.ok("PUT rooms", `{"key": ["room", "id"], "partition": ["room"], "shards": 2, "types": [{"field": "room", "kind": "text"}],
		"indexes": [{"name": "by_tag", "local": true, "partition": ["room"], "sort": ["tag"]}]}`)
	for id, tag := range []string{"bb", "a", "ba"} {
		c.ok("POST rooms/put", `{"record": {"room": "x", "id": %d, "tag": %q}}`, id, tag)
	}
	c.refused(c.do("POST rooms/put", `{"record": {"room": 1, "id": 1}}`), "400 invalid", "room")
	c.equal(fmt.Sprint(c.pages("POST rooms/query", `"match": {"room": "x"}, "order": "desc", "limit": 2`)), "[[2 1] [0]]")
	c.equal(fmt.Sprint(c.pages("POST rooms/indexes/by_tag/query", `"match": {"room": "x"}, "prefix": {"tag": "b"}, "project": ["id"]`)), "[[2 0]]")
	c.equal(c.ok("POST rooms/query", `{"match": {"room": "x"}, "after": {"room": "x", "id": 0}, "count": true}`).get("count"), "2")
	c.equal(c.ok("GET rooms/indexes/by_tag", "").get("state"), `"ready"`)
}

func httpExpiry(c curl) {
	c.ok("PUT logins", `{"key": ["id"], "shards": 1, "indexes": [{"name": "by_user", "partition": ["user"], "unique": true, "shards": 1}]}`)
	c.ok("POST logins/put", `{"record": {"id": 1, "user": "a", "until": %d}}`, time.Now().Unix())
	c.ok("POST logins/put", `{"record": {"id": 2, "user": "b", "until": %d}}`, time.Now().Unix()+3600)
	c.ok("POST logins/expiry", `{"field": "until"}`)
	c.equal(c.ok("GET logins", "").get("expires"), `"until"`)
	for deadline := time.Now().Add(time.Minute); c.do("POST logins/get", `{"key": {"id": 1}}`).get("record") != ""; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("the record has not expired")
		}
	}
	c.ok("POST logins/put", `{"record": {"id": 3, "user": "a"}}`)
	c.ok("POST logins/get", `{"key": {"id": 2}}`)
}
