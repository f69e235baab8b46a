package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// curl talks to a cluster as an outsider would: in plain text, with the content
// type of `curl -d`, and to another node each time.
type curl struct {
	*testing.T
	nodes []local.Node
	turn  *atomic.Int64
}

func newCurl(t *testing.T, cluster *local.Cluster) curl {
	return curl{t, cluster.Nodes(), new(atomic.Int64)}
}

// run runs a subtest beside the others.
func (c curl) run(name string, test func(curl)) {
	c.Run(name, func(t *testing.T) {
		t.Parallel()
		test(curl{t, c.nodes, new(atomic.Int64)})
	})
}

type httpReply struct {
	status int
	text   string
	fields map[string]json.RawMessage
}

// get returns a field as it was spelled, or "" if it is absent.
func (r httpReply) get(name string) string { return string(r.fields[name]) }

// do sends a request such as "POST orders/put". Paths without a leading slash
// are under /v1/tables/. Headers are names and values in turn.
func (c curl) do(request, body string, headers ...string) httpReply {
	c.Helper()
	method, path, _ := strings.Cut(request, " ")
	if !strings.HasPrefix(path, "/") {
		path = "/v1/tables/" + path
	}
	if !strings.Contains(path, "?") {
		path += "?timeout_ms=60000" // for slow machines; one in the body comes first
	}
	node := c.nodes[int(c.turn.Add(1))%len(c.nodes)]
	req, err := http.NewRequestWithContext(c.Context(), method, "http://"+node.HTTP+path, strings.NewReader(body))
	if err != nil {
		c.Fatal(err)
	}
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		c.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		c.Fatal(err)
	}
	reply := httpReply{status: resp.StatusCode, text: strings.TrimSpace(string(text))}
	_ = json.Unmarshal(text, &reply.fields)
	return reply
}

// ok sends a request that must succeed.
func (c curl) ok(request, format string, args ...any) httpReply {
	c.Helper()
	body := fmt.Sprintf(format, args...)
	reply := c.do(request, body)
	if reply.status != http.StatusOK {
		c.Fatalf("%s %.200s: %d %s", request, body, reply.status, reply.text)
	}
	return reply
}

// refused checks an error, which want gives as in "404 not_found".
func (c curl) refused(reply httpReply, want, mention string) {
	c.Helper()
	var e struct{ Code, Message string }
	_ = json.Unmarshal(reply.fields["error"], &e)
	if fmt.Sprint(reply.status, " ", e.Code) != want || e.Message == "" || !strings.Contains(e.Message, mention) {
		c.Errorf("got %d %.300s, want %s that mentions %q", reply.status, reply.text, want, mention)
	}
}

func (c curl) equal(got, want string) {
	c.Helper()
	if got != want {
		c.Errorf("got  %.500s\nwant %.500s", got, want)
	}
}

// build creates an index and returns it once its build has ended.
func (c curl) build(index, definition string) httpReply {
	c.Helper()
	reply := c.ok("PUT "+index, "%s", definition)
	for deadline := time.Now().Add(2 * time.Minute); reply.get("state") == `"building"`; reply = c.ok("GET "+index, "") {
		if time.Now().After(deadline) {
			c.Fatalf("still building: %s", reply.text)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return reply
}

// pages follows a query's or scan's cursors, and returns the ids on each page.
func (c curl) pages(request, fields string) (pages [][]int) {
	c.Helper()
	for cursor := "null"; cursor != ""; {
		reply := c.ok(request, `{%s, "cursor": %s}`, fields, cursor)
		var rows []struct{ Record struct{ ID int } }
		if err := json.Unmarshal(reply.fields["rows"], &rows); err != nil || len(pages) > 100 {
			c.Fatalf("page %d: %s: %v", len(pages), reply.text, err)
		}
		var ids []int
		for _, row := range rows {
			ids = append(ids, row.Record.ID)
		}
		pages, cursor = append(pages, ids), reply.get("cursor")
	}
	return pages
}
