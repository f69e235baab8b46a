package top_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func (s stage) fill(orders int) {
	var puts []string
	for id := range orders {
		puts = append(puts, fmt.Sprintf(`{"put": {"record": {"id": %d, "merchant_id": %d}}}`, id, id%3))
	}
	admin := s.newCaller("")
	s.await(func() error {
		text, err := admin.post(0, "/v1/tables/orders/batch_write", `{"writes": [`+strings.Join(puts, ",")+`]}`)
		if strings.Contains(text, `"error"`) {
			return errors.New(text)
		}
		return err
	})
}

func (s stage) awaitExport(caller, action string) {
	s.Helper()
	s.await(func() error {
		for line := range strings.Lines(s.run("audit", "--exports")) {
			if strings.Contains(line, "key "+caller) && strings.Contains(line, action) {
				return nil
			}
		}
		return fmt.Errorf("the audit log has no %s by %s", action, caller)
	})
}

func TestAScanThatFollowsATableNeedsTheRightToItsChanges(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	follow := &api.ScanRequest{Table: "orders", Follow: &api.Follow{Reader: 7}}
	narrow := s.newKey("narrow", "orders:read:no-feeds")
	ctx, records := narrow.grpc(0)
	_, byGRPC := records.Scan(ctx, follow)
	_, byClient := narrow.native.Scan(t.Context(), follow)
	if !strings.Contains(fmt.Sprint(byGRPC), "PermissionDenied") || !errors.Is(byClient, client.ErrForbidden) {
		t.Fatalf("a key without feeds got %v by gRPC, and %v by the client", byGRPC, byClient)
	}
	if out, err := s.command("export", "orders", "--api-key", narrow.secret).CombinedOutput(); err == nil || !strings.Contains(string(out), "--as-read") {
		t.Errorf("its export said %s", out)
	}
	s.run("export", "orders", "--as-read", "--api-key", narrow.secret)

	_, err := s.newKey("whole", "orders:read").native.Scan(t.Context(), follow)
	s.must(err)
	s.awaitExport("whole", "changes")
}

func TestASampleCountsAgainstTheRateAndIsAudited(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	s.fill(10)
	report := s.newKey("report", "orders:read", "--rate", "1")
	began, served := time.Now(), 0
	for range 30 {
		if _, err := report.post(0, "/v1/tables/orders/indexes/x/sample", `{"partition": ["merchant_id"]}`); err == nil {
			served++
		}
	}
	if took := time.Since(began); served == 0 || served > 2+int(took.Seconds()) {
		t.Fatalf("%d samples were served in %v", served, took)
	}
	s.awaitExport("report", "scan")
}

// A sample of a silent table waits for its pages, so all of these are under way together.
func TestSamplesBeyondTheirCallersMemoryAreRefused(t *testing.T) {
	s := newStage(t, local.Config{TLS: true, Args: func(int) []string { return []string{"--memory", "256MiB"} }})
	report := s.newKey("report", "orders:read")
	s.cluster.Kill(1)
	s.cluster.Kill(2)
	var refused atomic.Int32
	var calls sync.WaitGroup
	for range 60 {
		calls.Go(func() {
			_, err := report.post(0, "/v1/tables/orders/indexes/x/sample", `{"partition": ["merchant_id"], "unique": true}`)
			if strings.Contains(fmt.Sprint(err), "its share of the node's memory") {
				refused.Add(1)
			}
		})
	}
	if calls.Wait(); refused.Load() == 0 {
		t.Error("a node of 256 MiB has let in 60 samples at once")
	}
}

func TestAKeyWithALowRateGetsToTheEndOfAnIndex(t *testing.T) {
	const orders = 60
	s := newStage(t, local.Config{TLS: true})
	s.fill(orders)
	s.run("index", "create", "orders", "by_merchant", "--partition", "merchant_id", "--shards", "4")
	report := s.newKey("report", "orders:read", "--rate", "2").native
	waited := func(err error) bool {
		refusal, refused := errors.AsType[*api.Error](err)
		time.Sleep(time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond)
		return refused
	}
	pages := 0
	for range 8 {
		if _, err := report.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "by_merchant", Limit: 5}); !waited(err) {
			pages++
		}
	}
	if pages < 3 {
		t.Fatalf("a caller that waits as it is told got %d first pages in 8 tries", pages)
	}

	rows := 0
	for try := 0; try < 8 && rows == 0; try++ {
		for _, err := range report.Table("orders").Index("by_merchant").ScanFor(t.Context(), client.Scan{Limit: 3}) {
			if !waited(err) {
				rows++
			}
		}
	}
	if rows != orders {
		t.Errorf("the walk has %d of %d rows", rows, orders)
	}
}

func TestTopRefusesAKeyThatCouldSeeNoneOfTheWork(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	watcher, guesser := s.newKey("watcher", "*:status"), s.newKey("guesser", "orders:read:no-scans", "stock:read")
	for _, c := range []struct {
		caller
		body string
	}{{watcher, `{"by": "caller"}`}, {guesser, `{"by": "key", "table": "orders"}`}, {guesser, `{"by": "value", "table": "orders"}`}} {
		if _, err := c.post(0, "/v1/top", c.body); !strings.HasPrefix(fmt.Sprint(err), "403") {
			t.Errorf("%s got %v", c.body, err)
		}
	}
	admin := s.newCaller("")
	s.repeat(50*time.Millisecond, posting("/v1/tables/orders/get", `{"key": {"id": "secret"}}`)(admin))
	s.repeat(50*time.Millisecond, posting("/v1/tables/stock/get", `{"key": {"sku": "open"}}`)(admin))
	admin.awaitRows("key", "id=secret|orders/||.*")
	guesser.awaitRows("key", "sku=open|stock/||")
	if shown := fmt.Sprint(guesser.top("key")); strings.Contains(shown, "secret") {
		t.Errorf("a key that may not scan the orders sees %s", shown)
	}
}

func TestOnlyTheClustersAdminMayNameAStandbysFollower(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	drop := &api.AlterRequest{Follower: 7, Change: &api.AlterRequest_DropTable{DropTable: "orders"}}
	if _, err := s.newKey("owner", "orders:admin").native.Alter(t.Context(), drop); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("a table's admin got %v", err)
	}
}

func TestARefusalThatQuotesARecordDrivesNoTerminal(t *testing.T) {
	s := newStage(t, local.Config{})
	_, err := s.newCaller("").post(0, "/v1/tables/stock/put", `{"record": {"sku": "\u009b2J", "n": 1}}`)
	s.must(err)
	out, err := s.command("index", "create", "stock", "by_n", "--partition", "n", "--type", "n=text").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "2J") || strings.Contains(string(out), "\u009b") {
		t.Errorf("the terminal got %q", out)
	}
}
