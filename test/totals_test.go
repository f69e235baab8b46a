package test

func httpTotals(c curl) {
	c.ok("PUT totals", `{"key": ["id"], "shards": 2}`)
	c.equal(c.build("totals/indexes/kept", `{"partition": ["shop"], "sort": ["id"], "totals": ["a\"b", "n"]}`).get("totals"), `["a\"b","n"]`)
	c.equal(c.build("totals/indexes/counts", `{"partition": ["shop"], "totals": []}`).get("totals"), `[]`)
	c.equal(c.build("totals/indexes/plain", `{"partition": ["shop"]}`).get("totals"), ``)
	c.build("totals/indexes/by_id", `{"partition": ["id"], "unique": true}`)
	var tokens string
	for id, n := range []string{"0.1", "0.2", "12345678901234567890123456789012345678", `"3"`, "null"} {
		tokens += "," + c.ok("POST totals/put", `{"record": {"id": %d, "shop": 1, "n": %s, "a\"b": -1}}`, id, n).get("token")
	}
	ask := func(index, fields, count, sum string) {
		c.Helper()
		reply := c.ok("POST totals/indexes/"+index+"/query", `{"count": true, "tokens": [%s], %s}`, tokens[1:], fields)
		c.equal(reply.get("count")+" "+reply.get("sum"), count+" "+sum)
	}
	for _, index := range []string{"kept", "counts", "plain"} {
		ask(index, `"match": {"shop": 1}, "sum": ["n", "a\"b"]`, "5", `{"n":12345678901234567890123456789012345678.3,"a\"b":-5}`)
		ask(index, `"match": {"shop": 1}, "sum": ["n"], "filter": [{"field": "id", "op": "lt", "value": 2}]`, "2", `{"n":0.3}`)
		ask(index, `"match": {"shop": 1}, "sum": ["n"], "limit": 1`, "1", `{"n":0.1}`)
		ask(index, `"match": {"shop": 2}, "sum": ["n", "absent"]`, "0", `{"n":0,"absent":0}`)
		ask(index, `"match": {"shop": 1}`, "5", ``)
	}
	ask("kept", `"match": {"shop": 1}, "sum": ["n"], "range": {"lt": {"id": 2}}`, "2", `{"n":0.3}`)
	ask("by_id", `"match": {"id": 1}, "sum": ["n"]`, "1", `{"n":0.2}`)
	ask("by_id", `"match": {"id": 9}, "sum": ["n"]`, "0", `{"n":0}`)

	for id := 10; id < 20; id++ {
		c.ok("POST totals/put", `{"record": {"id": %d, "shop": %d}}`, id, id)
		c.equal(c.ok("POST totals/indexes/plain/query", `{"match": {"shop": %d}, "consistent": true, "count": true}`, id).get("count"), "1")
	}

	const query = "POST totals/indexes/kept/query"
	c.refused(c.do(query, `{"match": {"shop": 1}, "sum": ["n"]}`), "400 invalid", "count")
	c.refused(c.do(query, `{"match": {"shop": 1}, "count": true, "sum": ["n", "n"]}`), "400 invalid", "twice")
	c.refused(c.do(query, `{"match": {"shop": 1}, "count": true, "sum": ["n[0]"]}`), "400 invalid", "list")
	c.refused(c.do("PUT totals/indexes/bad", `{"partition": ["n"], "unique": true, "totals": []}`), "400 invalid", "totals")
	c.refused(c.do("PUT totals/indexes/plain", `{"partition": ["shop"], "totals": []}`), "400 invalid", "already exists")
}
