package process

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// signUp makes an account, and logs in to it.
func signUp(ctx context.Context, c *client.Client, r row) error {
	accounts := c.Table("accounts")
	if _, err := accounts.Put(ctx, r, client.IfAbsent()); err != nil {
		return err
	}
	_, err := accounts.Index("by_email").Lookup(ctx, client.Fields{"email": r.Email}, &row{})
	return err
}

// Each node in turn gets SIGTERM and is started again, under load from the Go
// client and over HTTP. Like a load balancer, the HTTP caller turns to another
// node when one is about to stop.
func TestARollingRestartFailsNoRequest(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	c, nodes := connect(t, cluster), cluster.Nodes()
	fill(t, c, "accounts", 0)
	accounts := c.Table("accounts")
	byEmail := accounts.Index("by_email")
	must(t, byEmail.Create(t.Context(), client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 3}))
	must(t, byEmail.AwaitReady(t.Context(), nil))

	var next, done, front atomic.Int64
	byClient := func(r row) error { return signUp(t.Context(), c, r) }
	signUpByHTTP := func(r row) error {
		body := fmt.Sprintf(`{"record": {"id": %d, "email": %q}, "if_absent": true, "timeout_ms": 30000}`, r.ID, r.Email)
		url := "http://" + nodes[front.Load()].HTTP + "/v1/tables/accounts/put"
		if code, text := request(http.DefaultClient, http.MethodPost, url, body); code != http.StatusOK {
			return fmt.Errorf("HTTP %d: %s", code, text)
		}
		return nil
	}
	load, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for _, call := range []func(row) error{byClient, byClient, byClient, signUpByHTTP} {
		callers.Go(func() {
			for load.Err() == nil {
				id := int(next.Add(1) - 1)
				if err := call(row{ID: id, Email: fmt.Sprintf("%d@example.com", id)}); err != nil {
					t.Errorf("account %d: %v", id, err)
				}
				done.Add(1)
			}
		})
	}
	progress := func() {
		from := done.Load()
		eventually(t, "more requests", func() bool { return done.Load() > from+50 })
	}

	for i := range nodes {
		front.Store(int64((i + 1) % len(nodes)))
		progress()
		cluster.Terminate(i)
		progress()
		restart(t, cluster, i)
		eventually(t, "readiness", func() bool { return answers(nodes[i], "/readyz/cluster") == http.StatusOK })
		awaitHealth(t, c, len(nodes))
	}
	stop()
	callers.Wait()
	check(t, c, "accounts", int(next.Load()))
}
