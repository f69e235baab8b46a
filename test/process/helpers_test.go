// Package process tests the life of real node processes: how they start, find
// their cluster, refuse what is wrong, and stop.
package process

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// waitTimeout is generous: these tests judge what happens, not how fast.
const waitTimeout = time.Minute

type row struct {
	ID    int    `json:"id"`
	Email string `json:"email,omitempty"`
}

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

func dial(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.Timeout = waitTimeout
	c, err := client.Dial(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

func connect(t *testing.T, cluster *local.Cluster) *client.Client {
	t.Helper()
	return dial(t, client.Config{Addresses: cluster.Addresses(), TLS: cluster.TLS()})
}

// fill makes a table with the records 0 to count-1, and check finds them again.
func fill(t *testing.T, c *client.Client, table string, count int) {
	t.Helper()
	must(t, c.Table(table).Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 6}))
	for id := range count {
		_, err := c.Table(table).Put(t.Context(), row{ID: id})
		must(t, err)
	}
}

func check(t *testing.T, c *client.Client, table string, count int) {
	t.Helper()
	for id := range count {
		_, err := c.Table(table).Get(t.Context(), row{ID: id}, &row{})
		must(t, err)
	}
}

func status(t *testing.T, c *client.Client) *api.StatusReply {
	t.Helper()
	reply, err := c.Status(t.Context(), &api.StatusRequest{})
	must(t, err)
	return reply
}

// awaitHealth waits until a cluster has so many nodes, and no problem.
func awaitHealth(t *testing.T, c *client.Client, nodes int) (last *api.StatusReply) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("problems: %q", last.GetProblems())
		}
	}()
	eventually(t, "a healthy cluster", func() bool {
		last = status(t, c)
		return len(last.Problems) == 0 && len(last.Nodes) == nodes
	})
	return last
}

// request returns the status and the body of an HTTP reply, or 0 and why there was none.
func request(c *http.Client, method, url, body string, header ...string) (int, string) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := c.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func answers(n local.Node, path string) int {
	code, _ := request(http.DefaultClient, http.MethodGet, "http://"+n.HTTP+path, "")
	return code
}

func logOf(n local.Node) string {
	text, _ := os.ReadFile(n.Log)
	return string(text)
}

// command is a process that a test runs by hand, and that ends with the test.
type command struct {
	*exec.Cmd
	output bytes.Buffer
	wait   func() error
}

func run(t *testing.T, argv ...string) *command {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*waitTimeout)
	c := &command{Cmd: exec.CommandContext(ctx, argv[0], argv[1:]...)}
	c.Stdout, c.Stderr = &c.output, &c.output
	must(t, c.Start())
	c.wait = sync.OnceValue(c.Wait)
	t.Cleanup(func() {
		cancel()
		_ = c.wait()
	})
	return c
}

// refuses expects a command to fail with a message, and not with a crash.
func (c *command) refuses(t *testing.T, message string) {
	t.Helper()
	_ = c.wait()
	if output := c.output.String(); c.ProcessState.ExitCode() != 1 || !strings.Contains(output, message) {
		t.Errorf("want exit code 1 and %q, got %v and:\n%s", message, c.ProcessState, output)
	}
}

func (c *command) succeeds(t *testing.T) string {
	t.Helper()
	if err := c.wait(); err != nil {
		t.Fatalf("%v: %v\n%s", c.Args, err, &c.output)
	}
	return c.output.String()
}
