// Package hostile attacks a secured cluster of small nodes, while a shop with a key of its own looks things up.
//
// The test holds that the shop is served and the nodes keep within their memory. The benchmark
// also times the shop's lookups, with and without each attack in turn:
//
//	go test ./test/hostile -run '^$' -bench . -benchtime 3x
//
// The shop is a process of its own. Given ten CPUs, the benchmark keeps it, the attackers
// and each node to two of them, so that the attackers can reach the shop only through the nodes.
package hostile

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

const (
	// nodeMemory is what localtest gives each node.
	nodeMemory = 512 << 20
	orders     = 50
	// The shop's merchant has ordinary orders, and the attacker's has the largest.
	shopMerchant, largeMerchant = 1, 2
	largeOrders                 = 130
)

// target is a cluster with the table "orders", whose indexes have one shard each, so that the attacker meets the shop there.
type target struct {
	testing.TB
	*local.Cluster
	operator *client.Client
	shop     *shop
	// anonymous trusts the cluster, and has no certificate.
	anonymous *tls.Config
	catalog   *api.Delta
	keys      atomic.Int32
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func start(tb testing.TB, cpus seating) *target {
	c := &target{TB: tb, Cluster: localtest.Start(tb, local.Config{Binary: localtest.PlainBinary(tb), TLS: true, Args: cpus.ofNode})}
	c.anonymous = c.TLS()
	c.anonymous.Certificates = nil
	c.operator = c.dial(client.Config{TLS: c.TLS()})
	ctx, table := tb.Context(), c.operator.Table("orders")
	must(tb, table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 6}))
	for name, spec := range map[string]client.IndexSpec{
		"by_email":    {Partition: []string{"email"}, Unique: true, Shards: 1},
		"by_merchant": {Partition: []string{"merchant"}, Sort: []string{"id"}, Shards: 1},
	} {
		must(tb, table.Index(name).Create(ctx, spec))
		must(tb, table.Index(name).AwaitReady(ctx, nil))
	}
	for id := range orders + largeOrders {
		order := map[string]any{"id": id, "email": fmt.Sprint(id), "merchant": shopMerchant}
		if id >= orders {
			order["merchant"], order["body"] = largeMerchant, strings.Repeat("x", 400_000)
		}
		_, err := table.Put(ctx, order)
		must(tb, err)
	}
	_, secret := c.key("orders", api.Grant_READ)
	c.shop = openShop(tb, shopConfig{c.Addresses(), c.CertsDir(), secret, cpus.ofShop()})
	c.readCatalog()
	return c
}

func (c *target) dial(config client.Config) *client.Client {
	config.Addresses, config.Timeout = c.Addresses(), time.Minute
	dialled, err := client.Dial(c.Context(), config)
	must(c, err)
	c.Cleanup(func() { _ = dialled.Close() })
	return dialled
}

func (c *target) key(table string, right api.Grant_Right) (name, secret string) {
	name, secret = fmt.Sprint("key", c.keys.Add(1)), auth.NewSecret()
	key := &api.APIKey{Name: name, Hash: auth.Hash(secret), Grants: []*api.Grant{{Table: table, Right: right}}}
	_, err := c.operator.Alter(c.Context(), &api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}})
	must(c, err)
	return name, secret
}

// during runs f while an attack goes on.
func (c *target) during(a attack, f func()) {
	var attackers sync.WaitGroup
	defer attackers.Wait()
	ctx, stop := context.WithCancel(c.Context())
	defer stop()
	a.begin(c, func(times int, act func(ctx context.Context, node local.Node)) {
		for i := range times {
			attackers.Go(func() {
				for ctx.Err() == nil {
					act(ctx, c.Nodes()[i%len(c.Nodes())])
				}
			})
		}
	})
	f()
}

func (c *target) peakMemory() (peak int64) {
	for _, node := range c.Nodes() {
		peak = max(peak, usage.PeakRSS(node.PID))
	}
	return peak
}

func TestTheShopIsServedAndTheNodesKeepWithinTheirMemory(t *testing.T) {
	c := start(t, nil)
	for _, a := range attacks {
		c.during(a, func() {
			if _, failed := c.shop.lookUp(1000); failed > 0 {
				t.Errorf("%s: %d lookups failed", a.name, failed)
			}
			// The operator makes new connections.
			if _, err := c.dial(client.Config{TLS: c.TLS()}).Status(t.Context(), &api.StatusRequest{}); err != nil {
				t.Errorf("%s: the operator got %v", a.name, err)
			}
		})
		if peak := c.peakMemory(); peak > nodeMemory {
			t.Fatalf("%s: a node has taken %d MiB", a.name, peak>>20)
		}
	}
	c.awaitNothingHeld()
	c.revokingClosesConnections()
}

// BenchmarkShop has three seconds of calm and three of attack in each of its rounds.
func BenchmarkShop(b *testing.B) {
	const lookups = 3000
	p99 := func(took []time.Duration) float64 {
		slices.Sort(took)
		return took[len(took)*99/100].Seconds() * 1000
	}
	cpus := takeSeats(b)
	for _, a := range append(attacks, wideTable) {
		b.Run(a.name, func(b *testing.B) {
			c := start(b, cpus)
			var calm, attacked []time.Duration
			failed := 0
			for b.Loop() {
				c.shop.lookUp(lookups / 3) // for the last attack to die down
				took, _ := c.shop.lookUp(lookups)
				calm = append(calm, took...)
				c.during(a, func() {
					took, n := c.shop.lookUp(lookups)
					attacked, failed = append(attacked, took...), failed+n
				})
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(p99(calm), "calm-p99-ms")
			b.ReportMetric(p99(attacked), "attacked-p99-ms")
			b.ReportMetric(p99(attacked)/p99(calm), "ratio")
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(float64(c.peakMemory()>>20), "peak-MiB")
		})
	}
}
