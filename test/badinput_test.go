package test

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/record"
)

func httpBadWrites(c curl) {
	c.ok("PUT bad", `{"key": ["id"], "shards": 1}`)
	c.build("bad/indexes/by_tag", `{"partition": ["tag"], "shards": 1}`)
	long := func(n int) string { return `"` + strings.Repeat("x", n) + `"` }
	c.ok("POST bad/put", `{"record": {"id": 1, "half": %s}}`, long(300_000))
	before := c.ok("POST bad/scan", "").text

	const put, update = "POST bad/put", "POST bad/update"
	for _, bad := range [][3]string{
		{put, ``, `"record" is missing`},
		{put, `{"record": {"id": 1}`, "malformed JSON"},
		{put, `{"record": {"id": 1}} x`, "malformed JSON"},
		{put, `{"record": {"id": NaN}}`, "malformed JSON"},
		{put, `[]`, "must be a JSON object"},
		{put, `{"record": 1}`, "record: want a JSON object"},
		{put, "{\"record\": {\"id\": 1, \"a\": \"\xff\"}}", "UTF-8"},
		{put, `{"record": {"id": "\ud800"}}`, "surrogate"},
		{put, `{"record": {"id": 1}, "if_present": 1}`, `unknown field "if_present"`},
		{put, `{"Record": {"id": 1}}`, `unknown field "Record"`},
		{put, `{"record": {"id": 1, "id": 2}}`, `duplicate field "id"`},
		{put, `{"record": {"id": 1}, "record": {"id": 2}}`, `duplicate field "record"`},
		{put, `{"record": {"a": 1}}`, `"id" is missing`},
		{put, `{"record": {"id": null}}`, `"id": null`},
		{put, `{"record": {"id": [1]}}`, `"id": a list`},
		{put, `{"record": {"id": ` + long(3000) + `}}`, "key is too large"},
		{put, `{"record": {"id": 1, "a": ` + long(410<<10) + `}}`, "400 KB"},
		{put, `{"record": {"id": 1, "a": ` + long(20<<20) + `}}`, "400 KB"},
		{put, `{"record": {"id": 1, "a": ` + strings.Repeat("[", 32) + strings.Repeat("]", 32) + `}}`, "too deep"},
		{put, `{"record": {"id": 1, "a": ` + strings.Repeat("[", 1<<20), "depth"},
		{put, `{"record": {"id": 1, "a": 1e400}}`, `"a": number out of range`},
		{put, `{"record": {"id": ` + strings.Repeat("9", 39) + `}}`, "38 significant digits"},
		{put, `{"record": {"id": 1, "tag": ["a"]}}`, `"tag": a list`},
		{put, `{"record": {"id": 1, "tag": ` + long(5000) + `}}`, "too large"},
		{put, `{"record": {"id": 1}, "if_version": -1}`, "if_version must be a whole number"},
		{put, `{"record": {"id": 1}, "timeout_ms": "1"}`, "timeout_ms must be a whole number"},
		{put, `{"record": {"id": 1}, "if_version": 1, "if_absent": true}`, "if_absent"},
		{put, `{"record": {"id": 1}, "retry": true}`, "request_id"},
		{put, `{"record": {"id": 1}, "request_id": ` + long(129) + `}`, "request_id"},
		{put + "?if_absent=true", `{"record": {"id": 1}}`, "parameter"},
		{update, `{"set": {"a": 1}}`, `"id" is missing`},
		{update, `{"key": {"id": 1}, "set": {"id": 2}}`, "key field"},
		{update, `{"key": {"id": 1}, "remove": ["id"]}`, "key field"},
		{update, `{"key": {"id": 1}, "remove": [null]}`, "must be a string"},
		{update, `{"key": {"id": 1}, "set": {"tag": {}}}`, `"tag": a map`},
		{update, `{"key": {"id": 1}, "set": {"other": ` + long(300_000) + `}}`, "409600"},
		{"POST bad/delete", `{"key": {"id": 1, "a": 1}}`, `unexpected field "a"`},
		{"POST bad/get", `{"key": {}}`, `"id" is missing`},
		{"POST bad/scan", `{"cursor": "AAAA"}`, "cursor"},
		{"PUT bad%20name", `{"key": ["id"]}`, "table name"},
		{"PUT %FF", `{"key": ["id"]}`, "UTF-8"},
		{"PUT bad2", `{"key": "id"}`, "key must be a list"},
		{"PUT bad2", `{"key": []}`, "key must name"},
		{"PUT bad2", `{"key": ["id"], "shards": 0}`, "shards"},
		{"PUT bad2", `{"key": ["id"], "shards": 5000}`, "shards"},
		{"PUT bad/indexes/x", `{"sort": ["a"]}`, "partition"},
		{"PUT bad/indexes/x", `{"partition": ["a"], "where": {"b": [1]}}`, "where"},
	} {
		c.refused(c.do(bad[0], bad[1]), "400 invalid", bad[2])
	}
	c.refused(c.do("POST absent/put", `{"record": {"id": 1}}`), "404 not_found", "absent")
	c.refused(c.do("PUT absent/indexes/x", `{"partition": ["a"]}`), "404 not_found", "absent")
	c.equal(c.ok("POST bad/scan", "").text, before)
}

func httpBadQueries(c curl) {
	c.ok("PUT asked", `{"key": ["id"], "shards": 1}`)
	c.build("asked/indexes/x", `{"partition": ["a", "b"], "sort": ["at"], "shards": 1}`)
	c.build("asked/indexes/unique", `{"partition": ["at", "b"], "unique": true, "shards": 1}`)
	const query, match = "POST asked/indexes/x/query", `{"match": {"a": 1, "b": 2}, `
	c.ok("POST asked/put", `{"record": {"id": 1, "a": 1, "b": 2, "at": 1}}`)
	good := strings.Trim(c.ok("POST asked/put", `{"record": {"id": 2, "a": 1, "b": 2, "at": 2}}`).get("token"), `"`)
	cursor := strings.Trim(c.ok(query, match+`"limit": 1, "tokens": [%q]}`, good).get("cursor"), `"`)
	parsed, err := token.Parse(good)
	if err != nil {
		c.Fatal(err)
	}
	at := parsed.Positions[0]
	foreign := token.Encode(parsed.Cluster+1, at.Table, at.Shard, at.Era, at.LSN)
	future := token.Encode(parsed.Cluster, at.Table, at.Shard, at.Era, at.LSN+1<<40)

	for _, bad := range [][2]string{
		{`{}`, `"match" is missing`},
		{`{"match": {"a": 1}}`, `"b" is missing`},
		{`{"match": {"a": 1, "b": 2, "c": 3}}`, `unexpected field "c"`},
		{`{"match": {"a": 1, "b": [2]}}`, `"b": a list`},
		{match + `"order": "up"}`, "order"},
		{match + `"limit": -1}`, "limit"},
		{match + `"range": {"from": {"at": 1}}}`, `unknown field "range.from"`},
		{match + `"range": {"gt": {"id": 1}}}`, `unexpected field "id"`},
		{match + `"filter": [{"field": "a", "op": "like", "value": 1}]}`, "op"},
		{match + `"cursor": "` + cursor[1:] + `"}`, "cursor"},
		{match + `"cursor": "` + cursor + `", "order": "desc"}`, "cursor"},
		{`{"match": {"a": 1, "b": 3}, "cursor": "` + cursor + `"}`, "cursor"},
		{match + `"tokens": "` + good + `"}`, "tokens must be a list"},
		{match + `"tokens": ["` + good[:len(good)-1] + `"]}`, "token is damaged"},
		{match + `"tokens": ["` + foreign + `"]}`, "another cluster"},
	} {
		c.refused(c.do(query, bad[0]), "400 invalid", bad[1])
	}
	for _, bad := range []string{"damaged", foreign} {
		c.refused(c.do("POST asked/indexes/unique/query", `{"match": {"at": 1, "b": 2}, "tokens": ["`+bad+`"]}`), "400 invalid", "token")
	}
	c.refused(c.do("POST asked/indexes/absent/query", `{"match": {"a": 1}}`), "404 not_found", "absent")
	c.refused(c.do(query, match+`"tokens": ["`+future+`"], "timeout_ms": 60000}`), "400 invalid", "does not have")

	// A session may carry tokens of other tables, which say nothing about this one.
	c.ok("PUT unasked", `{"key": ["id"], "shards": 1}`)
	other := c.ok("POST unasked/put", `{"record": {"id": 1}}`).get("token")
	c.equal(fmt.Sprint(c.pages(query, `"match": {"a": 1, "b": 2}, "tokens": [`+other+`]`)), "[[1 2]]")
}

// grpcBadInput goes round the Go client, which would refuse these itself.
func grpcBadInput(c curl) {
	c.ok("PUT raw", `{"key": ["id"], "shards": 1}`)
	key := record.Doc{}.With("id", record.Int(1))
	with := func(v record.Value) []byte { return record.Update(key, record.Doc{}.With("a", v), nil) }
	parsed, _ := token.Parse(strings.Trim(c.ok("POST raw/put", `{"record": {"id": 1}}`).get("token"), `"`))
	before := c.ok("POST raw/scan", "").text
	bad := map[string][]byte{
		"malformed protobuf": key[:len(key)-1],
		"one kind":           with(append(record.Int(1), record.Text("x")...)),
		"duplicate field":    append(with(record.Null()), key...),
		"UTF-8":              with(record.Text("\xff")),
		"not a number":       with(record.Number("0x10")),
		"400 KB":             with(record.Bytes(make([]byte, record.MaxBytes))),
	}
	for _, node := range c.nodes {
		conn, err := grpc.NewClient(node.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			c.Fatal(err)
		}
		c.Cleanup(func() { _ = conn.Close() })
		records := api.NewRecordsClient(conn)
		raw, err := net.Dial("tcp", node.GRPC)
		if err != nil {
			c.Fatal(err)
		}
		native := framed.Open(c.Context(), raw, framed.FromClient, node.GRPC, nil)
		exchange := func(message interface{ MarshalVT() ([]byte, error) }) *api.Error {
			var reply api.NativeReply
			if err := errors.Join(native.SendHandshake(message), native.ReceiveHandshake(&reply)); err != nil {
				c.Fatal(err)
			}
			return reply.Error
		}
		if err := exchange(&api.NativeHello{Cluster: parsed.Cluster}); err != nil {
			c.Fatal(err)
		}
		for mention, fields := range bad {
			write := &api.WriteRequest{Table: "raw", Fields: fields}
			if _, err := records.Write(c.Context(), write); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), mention) {
				c.Errorf("got %v, want %q", err, mention)
			}
			e := exchange(&api.NativeRequest{Id: 1, Shard: parsed.Positions[0].Shard, TimeoutMs: 60_000, Write: write})
			if named := e.GetCode() == api.Error_INVALID && strings.Contains(e.Message, mention); !named && e.GetCode() != api.Error_NOT_LEADER {
				c.Errorf("in the native protocol: got %v, want %q", e, mention)
			}
		}
	}
	c.equal(c.ok("POST raw/scan", "").text, before)
}
