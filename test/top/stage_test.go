// Package top_test hides a costly caller among others on real nodes, and finds and limits it as an operator would.
package top_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/record"
)

type stage struct {
	*testing.T
	cluster *local.Cluster
	tls     bool
}

// newStage has the tables orders and stock.
func newStage(t *testing.T, cfg local.Config) stage {
	t.Parallel()
	s := stage{t, localtest.Start(t, cfg), cfg.TLS}
	s.run("table", "create", "orders", "--shards", "3")
	s.run("table", "create", "stock", "--key", "sku", "--shards", "3")
	return s
}

func (s stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s stage) await(complaint func() error) {
	s.Helper()
	s.must(workload.Await(s.Context(), func(context.Context) error { return complaint() }))
}

func (s stage) command(args ...string) *exec.Cmd {
	args = append(args, "--timeout", "30s", "--addr", strings.Join(s.cluster.Addresses(), ","))
	if s.tls {
		args = append(args, "--certs", s.cluster.CertsDir())
	}
	cmd := exec.CommandContext(s.Context(), localtest.Binary(s), args...)
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0")
	return cmd
}

// run returns what a command prints for the administrator.
func (s stage) run(args ...string) string {
	s.Helper()
	out, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.Fatalf("ledgerline %s: %v\n%s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

// caller has a way in by each protocol. With TLS and no secret, it is the administrator.
type caller struct {
	stage
	secret string
	native *client.Client
	web    *http.Transport
}

func (s stage) newKey(name string, args ...string) caller {
	return s.newKeys([]string{name}, args...)[name]
}

// newKeys creates them side by side, since each waits for all nodes to hear of it.
func (s stage) newKeys(names []string, args ...string) map[string]caller {
	secrets, errs := make([][]byte, len(names)), make([]error, len(names))
	var creating sync.WaitGroup
	for i, name := range names {
		cmd := s.command(append([]string{"api-key", "create", name}, args...)...)
		creating.Go(func() { secrets[i], errs[i] = cmd.Output() })
	}
	creating.Wait()
	callers := map[string]caller{}
	for i, name := range names {
		s.must(errs[i])
		callers[name] = s.newCaller(strings.TrimSpace(string(secrets[i])))
	}
	return callers
}

func (s stage) newCaller(secret string) caller {
	native, err := client.Dial(s.Context(), client.Config{Addresses: s.cluster.Addresses(), TLS: s.cluster.TLS(), APIKey: secret, Timeout: 30 * time.Second})
	s.must(err)
	c := caller{s, secret, native, &http.Transport{TLSClientConfig: s.cluster.TLS()}}
	s.Cleanup(func() {
		native.Close()
		c.web.CloseIdleConnections()
	})
	return c
}

// from makes its calls by HTTP from another address of this machine, on a new connection each, as curl would.
func (c caller) from(address string) caller {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	c.web = &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	return c
}

// post sends a body to a path of the HTTP API, or else to an operation of DynamoDB's protocol.
func (c caller) post(node int, to, body string) (string, error) {
	url, header := c.cluster.URL(c.cluster.Nodes()[node]), http.Header{}
	if strings.HasPrefix(to, "/") {
		url += to
	} else {
		header.Set("X-Amz-Target", "DynamoDB_20120810."+to)
		header.Set("Content-Type", "application/x-amz-json-1.0")
	}
	if c.secret != "" {
		header.Set("Authorization", "Bearer "+c.secret)
	}
	req, err := http.NewRequestWithContext(c.Context(), http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	req.Header = header
	resp, err := c.web.RoundTrip(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%d %s", resp.StatusCode, text)
	}
	return string(text), err
}

func (c caller) grpc(node int) (context.Context, api.RecordsClient) {
	conn, err := grpc.NewClient(c.cluster.Addresses()[node], grpc.WithTransportCredentials(credentials.NewTLS(c.cluster.TLS())), grpc.WithNoProxy())
	c.must(err)
	c.Cleanup(func() { conn.Close() })
	return metadata.AppendToOutgoingContext(c.Context(), "authorization", "Bearer "+c.secret), api.NewRecordsClient(conn)
}

// top asks the first node by HTTP.
func (c caller) top(by string) (top describe.Top) {
	c.Helper()
	text, err := c.post(0, "/v1/top", fmt.Sprintf(`{"by": %q}`, by))
	c.must(err)
	c.must(json.Unmarshal([]byte(text), &top))
	return top
}

// repeat makes a call at a steady pace, until the test ends or stop is called.
func (s stage) repeat(gap time.Duration, call func(i int)) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() {
		pace := time.Tick(gap)
		for i := 0; ctx.Err() == nil; i++ {
			call(i)
			<-pace
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	s.Cleanup(stop)
	return stop
}

func doc(format string, args ...any) record.Doc {
	d, err := record.FromJSON(fmt.Appendf(nil, format, args...))
	if err != nil {
		panic(err)
	}
	return d
}
