// Package upgrade tests this program beside real builds of earlier releases, and on directories that those wrote.
package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// waitTimeout is generous: these tests judge what happens, not how fast.
const waitTimeout = 2 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func connect(t *testing.T, cluster *local.Cluster) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), Timeout: waitTimeout})
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

// awaitStatus waits until the cluster has no problem, and its status is as wanted.
func awaitStatus(t *testing.T, c *client.Client, what string, wanted func(*api.StatusReply) bool) {
	t.Helper()
	var last *api.StatusReply
	failedBefore := t.Failed()
	defer func() {
		if t.Failed() && !failedBefore {
			t.Logf("format %d, problems %q", last.GetFormat(), last.GetProblems())
		}
	}()
	eventually(t, what, func() bool {
		last, _ = c.Status(t.Context(), &api.StatusRequest{})
		return last.GetCatalogUp() && len(last.Problems) == 0 && wanted(last)
	})
}

func awaitFormat(t *testing.T, c *client.Client, format uint32) {
	t.Helper()
	awaitStatus(t, c, fmt.Sprint("format ", format), func(s *api.StatusReply) bool { return s.Format == format })
}

// reshard returns once a table has so many shards.
func reshard(t *testing.T, c *client.Client, table string, shards int) {
	t.Helper()
	change := &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: table, Shards: uint32(shards)}}
	_, err := c.Alter(t.Context(), &api.AlterRequest{Change: change})
	must(t, err)
	eventually(t, "the end of resharding", func() bool {
		catalog, _ := c.Catalog(t.Context())
		for _, listed := range catalog.GetTables() {
			if listed.Name == table {
				return len(listed.Ranges) == shards && len(listed.Steps) == 0 && listed.WantedShards == 0
			}
		}
		return false
	})
}

// run runs a command of the command line against a cluster, and returns what it prints.
func run(t *testing.T, program string, cluster *local.Cluster, args ...string) string {
	t.Helper()
	args = append(args, "--addr", strings.Join(cluster.Addresses(), ","), "--timeout", waitTimeout.String())
	command, complaints := exec.CommandContext(t.Context(), program, args...), new(bytes.Buffer)
	command.Stderr = complaints
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", args, err, output, complaints)
	}
	return string(output)
}

// gateway is one node's HTTP API.
type gateway struct {
	t    *testing.T
	node local.Node
}

// reply has the parts of any answer that the tests look at. Records stay as they were spelled.
type reply struct {
	Status     int `json:"-"`
	Record     json.RawMessage
	Version    uint64
	Token      string
	Rows       []struct{ Record json.RawMessage }
	Duplicates []struct{ Keys []json.RawMessage }
	Count      int
	Cursor     string
	State      string
	Resharding bool
	text       string
}

func (g gateway) send(method, path, body string, header ...string) (r reply) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), waitTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, "http://"+g.node.HTTP+path, strings.NewReader(body))
	must(g.t, err)
	req.Close = true // A connection that was kept would not outlive the node's next restart.
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	must(g.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(g.t, err)
	if !strings.HasPrefix(path, "/readyz") {
		must(g.t, json.Unmarshal(text, &r))
	}
	r.Status, r.text = resp.StatusCode, string(text)
	return r
}

// try sends a call such as "POST orders/get" to the tables.
// Like any caller, it asks again while the node is overloaded.
func (g gateway) try(call, body string) (r reply) {
	g.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	eventually(g.t, "an answer to "+call, func() bool {
		r = g.send(method, "/v1/tables/"+path+"?timeout_ms=60000", body)
		return r.Status != http.StatusTooManyRequests
	})
	return r
}

// post is try for a call that is not about one table.
func (g gateway) post(path, body string) (r reply) {
	g.t.Helper()
	eventually(g.t, "an answer from "+path, func() bool {
		r = g.send(http.MethodPost, path+"?timeout_ms=60000", body)
		return r.Status != http.StatusTooManyRequests
	})
	return r
}

// do is try for a call that must succeed. It formats the body.
func (g gateway) do(call, body string, args ...any) reply {
	g.t.Helper()
	body = fmt.Sprintf(body, args...)
	r := g.try(call, body)
	if r.Status != http.StatusOK {
		g.t.Fatalf("%s answers %s %.300s with %d %s", g.node.Name, call, body, r.Status, r.text)
	}
	return r
}

// rest returns the records of all the pages from a cursor on. The body lacks its braces.
func (g gateway) rest(call, body, cursor string) (records []string) {
	g.t.Helper()
	for {
		page := g.do(call, `{%s, "cursor": %q}`, body, cursor)
		records = append(records, page.records()...)
		if cursor = page.Cursor; cursor == "" {
			return records
		}
	}
}

// wantRows compares rows in any order.
func (g gateway) wantRows(what string, got, want []string) {
	g.t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		g.t.Errorf("through %s, %s has %d of %d rows: %q", g.node.Name, what, len(got), len(want), got)
	}
}

func (r reply) records() (records []string) {
	for _, row := range r.Rows {
		records = append(records, string(row.Record))
	}
	return records
}
