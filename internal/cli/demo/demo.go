// Package demo is a short tour of Ledgerline. All that it shows really happens,
// on node processes of its own and through the public client, and it fails if an
// answer is not the one that it announces.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/fatih/color"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	nodes = 3
	// merchant is the one whose page is shown.
	merchant = 4
	// minOrders gives that merchant some.
	minOrders = 1000
	// timeout is generous, so that the tour also ends well on a slow machine.
	timeout = 30 * time.Second
	// The cluster lives in the first of these, or in the second if its ports were taken.
	firstDir, secondDir = "cluster", "elsewhere"
)

var layout = quillmart.Layout{AccountShards: 6, OrderShards: 12, EmailShards: 3, MerchantShards: 6}

// Config is what the command line decides.
type Config struct {
	Port   int
	Orders int64
	// Exit ends the demo after the tour, instead of when its context ends.
	// It is off by default. See --exit in internal/cli/demo.go.
	Exit bool
}

type tour struct {
	Config
	out     io.Writer
	dir     string
	cluster *local.Cluster
	client  *client.Client
	data    *quillmart.Data
}

// Run gives the tour.
func Run(ctx context.Context, out io.Writer, cfg Config) error {
	if cfg.Orders < minOrders {
		return fmt.Errorf("the demo needs at least %d orders", minOrders)
	}
	dir, err := os.MkdirTemp("", "ledgerline-demo-")
	if err != nil {
		return err
	}
	t := &tour{Config: cfg, out: out, dir: dir}
	defer t.close()
	for i, step := range []struct {
		title string
		show  func(context.Context) error
	}{
		{"Start a cluster", t.start},
		{"Load Quillmart, a shop", t.load},
		{"Log in by email", t.login},
		{"Sign up with an email that is taken", t.duplicate},
		{"Show a merchant's newest open orders", t.merchantPage},
		{"Kill a node under load", t.failover},
		{"Try it yourself", t.invite},
	} {
		fmt.Fprintf(out, "\n%s\n", color.New(color.Bold).Sprintf("%d. %s", i+1, step.title))
		if err := step.show(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	if !cfg.Exit {
		fmt.Fprintln(out, "\nThe cluster stays up until Ctrl-C, and is then deleted.")
		<-ctx.Done()
	}
	return nil
}

func (t *tour) close() {
	if t.client != nil {
		t.client.Close()
	}
	if t.cluster != nil {
		t.cluster.Stop()
	}
	_ = errors.Join(local.Remove(filepath.Join(t.dir, firstDir)), local.Remove(filepath.Join(t.dir, secondDir)), os.RemoveAll(t.dir))
}

func (t *tour) say(format string, args ...any) { fmt.Fprintf(t.out, "   "+format+"\n", args...) }

func (t *tour) good(format string, args ...any) { t.say(color.GreenString("✓ ")+format, args...) }

// took spells a duration with two or three digits.
func took(d time.Duration) string {
	switch {
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d >= 10*time.Millisecond:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}

func (t *tour) start(ctx context.Context) (err error) {
	began := time.Now()
	t.cluster, err = local.Start(ctx, local.Config{Nodes: nodes, Dir: filepath.Join(t.dir, firstDir), Port: t.Port})
	if errors.Is(err, syscall.EADDRINUSE) {
		t.say("The ports from %d are taken, so these are others.", t.Port)
		t.cluster, err = local.Start(ctx, local.Config{Nodes: nodes, Dir: filepath.Join(t.dir, secondDir)})
	}
	if err != nil {
		return err
	}
	if t.client, err = client.Dial(ctx, client.Config{Addresses: t.cluster.Addresses(), Timeout: timeout}); err != nil {
		return err
	}
	t.good("%d node processes serve after %s, at %s", nodes, took(time.Since(began)), strings.Join(t.cluster.Addresses(), " "))
	return nil
}

func (t *tour) load(ctx context.Context) error {
	size := quillmart.OneMachine
	size.Orders, size.Accounts, size.Merchants = t.Orders, t.Orders/4, t.Orders/100
	t.data = quillmart.NewData(size, 1)
	shop := quillmart.Shop{Cluster: t.client}
	if err := shop.Create(ctx, layout); err != nil {
		return err
	}
	t.say("accounts has %d shards, and a unique index by_email with %d of its own.", layout.AccountShards, layout.EmailShards)
	t.say("orders has %d shards, and an index open_by_merchant with %d.", layout.OrderShards, layout.MerchantShards)
	began, bar := time.Now(), progress.New(t.out, "   Loading", "records")
	err := quillmart.Load(ctx, shop, t.data, quillmart.Whole, bar.Set)
	bar.Clear()
	if err == nil {
		t.good("%s accounts and %s orders in %s, each synced on a majority of its three replicas",
			humanize.Comma(size.Accounts), humanize.Comma(size.Orders), took(time.Since(began)))
	}
	return err
}

func (t *tour) invite(context.Context) error {
	node := t.cluster.Nodes()[0]
	tables, flag := "http://"+node.HTTP+"/v1/tables", ""
	if node.GRPC != "127.0.0.1:7100" {
		flag = " --addr " + node.GRPC
	}
	for _, line := range []string{
		fmt.Sprintf(`curl %s/accounts/indexes/by_email/query -d '{"match": {"email": %q}}'`, tables, quillmart.Email(shownAccount)),
		fmt.Sprintf(`curl %s/orders/indexes/open_by_merchant/query -d '{"match": {"merchant_id": %d}, "order": "desc", "limit": 3}'`, tables, merchant),
		fmt.Sprintf(`curl %s/accounts/put -d '{"record": {"id": 0, "email": "you@example.com"}}'`, tables),
		"",
		os.Args[0] + " status" + flag,
		os.Args[0] + " index create orders by_buyer --partition buyer_id --sort created_at" + flag,
		os.Args[0] + " query orders by_buyer buyer_id=1 --desc" + flag,
	} {
		t.say("%s", color.CyanString("%s", line))
	}
	return nil
}
