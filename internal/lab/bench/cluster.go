package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	pollInterval = 100 * time.Millisecond
	// A run waits this long, at most, for leaders to be where they belong.
	calmTimeout       = 30 * time.Second
	compactionTimeout = 10 * time.Minute
	// Only so many nodes are profiled.
	profiledNodes = 9
)

// ClusterOptions say which Ledgerline to measure. Bind explains each.
type ClusterOptions struct {
	Addresses []string         `json:"-"`
	Nodes     int              `json:"nodes"`
	Dir       string           `json:"-"`
	NodeFlags []string         `json:"node_flags,omitempty"`
	Layout    quillmart.Layout `json:"layout"`
	TLS       bool             `json:"tls,omitempty"`
	HTTP      bool             `json:"http,omitempty"`
	DynamoDB  bool             `json:"dynamodb,omitempty"`
	GRPC      bool             `json:"grpc,omitempty"`
	Blocking  bool             `json:"blocking,omitempty"`
	ShareCPUs bool             `json:"share_cpus,omitempty"`
	// RestoreLoad loads the data as a restore does.
	RestoreLoad bool `json:"restore_load,omitempty"`
	// MemoryCap, unless 0, is a node's memory with its page cache.
	MemoryCap int64  `json:"memory_cap,omitempty"`
	Cgroup    string `json:"cgroup,omitempty"`
	// Credentials, unless nil, adds to a client's config what a running cluster asks for.
	Credentials func(*client.Config) error `json:"-"`
	// Binary is the ledgerline command. The default is this process's own.
	Binary string `json:"-"`

	beforeStart func(node int) error
	zones       int
}

// ClusterDefaults returns the cluster of docs/workloads.md.
func ClusterDefaults() ClusterOptions {
	return ClusterOptions{Nodes: defaultNodes, Layout: quillmart.FullLayout}
}

// Bind makes flags of the options. Their present values are the defaults.
func (o *ClusterOptions) Bind(f *pflag.FlagSet) {
	f.StringSliceVar(&o.Addresses, "addr", o.Addresses, "gRPC addresses of a running cluster (default: start one on this machine)")
	f.IntVar(&o.Nodes, "nodes", o.Nodes, "how many nodes to start")
	f.StringVar(&o.Binary, "binary", o.Binary, "the program that they run, to compare versions under one generator (default: this one)")
	f.StringVar(&o.Dir, "dir", o.Dir, "keep their data and logs in this directory (default: a temporary one)")
	// --tls shows what TLS costs: 3.2% of the nodes' CPU in one profile. It gains no speed. It is off since the recorded runs that others
	// are compared with had none. Turn it on to size a cluster with certificates. See journal/speed/transport.md and journal/speed/baseline.md.
	f.BoolVar(&o.TLS, "tls", o.TLS, "start them with TLS on every connection")
	// --http shows what HTTP costs: about 1.5 times the nodes' CPU. It gains no speed. It is off since the Go client is the cheaper way.
	// Turn it on to size for callers in other languages. See journal/speed/http-cost.md.
	f.BoolVar(&o.HTTP, "http", o.HTTP, "send the measured traffic by HTTP, each request to any ready node (default: by the Go client)")
	f.BoolVar(&o.DynamoDB, "dynamodb", o.DynamoDB, "as --http, in DynamoDB's protocol")
	f.BoolVar(&o.GRPC, "grpc", o.GRPC, "as --http, by plain gRPC")
	// --blocking shows what the client's usual calls cost, and drives Ledgerline exactly as the other stores are driven. It gains no speed.
	// It is off since the generator then needs about twice the CPU. See journal/speed/asynchronous-client.md.
	f.BoolVar(&o.Blocking, "blocking", o.Blocking, "give each call a goroutine (default: asynchronous calls, on event loops)")
	// --share-cpus: a busy node can then borrow CPUs. That showed only at 90,000 operations a second, where one run in three had errors
	// without it. It is off since sharing took a login's p99 from 3.2-3.7 ms to 6.2-7.9, at 12,000. Turn it on if the nodes' loads are
	// uneven, or other work shares the machine. See journal/speed/wake-ups.md.
	f.BoolVar(&o.ShareCPUs, "share-cpus", o.ShareCPUs, "let them share their CPUs (default: each has its own, if that makes two or more)")
	// --restore-load loads several times as fast. It is off since it leaves the nodes' caches cold and no request ids
	// behind, unlike a shop that has been running. Turn it on for tens of millions of rows. See journal/features/bulk-speed.md.
	f.BoolVar(&o.RestoreLoad, "restore-load", o.RestoreLoad, "load new tables as a restore does, and not by writes")
	l := &o.Layout
	f.Uint32Var(&l.AccountShards, "account-shards", l.AccountShards, "shards of the table accounts")
	f.Uint32Var(&l.OrderShards, "order-shards", l.OrderShards, "shards of the table orders")
	f.Uint32Var(&l.EmailShards, "email-shards", l.EmailShards, "shards of the index by_email")
	f.Uint32Var(&l.MerchantShards, "merchant-shards", l.MerchantShards, "shards of the index open_by_merchant")
	f.Uint32Var(&l.StatusShards, "status-shards", l.StatusShards, "shards of the index by_status")
	// --check-on-read makes a close a little quicker: a p99 of 3.8 ms against 4.1, at 4,000 operations a second. It is off since at 10,000
	// a page's p99 was 6.0 ms, against 2.0. Turn it on to compare checks with marks. See journal/speed/baseline.md and
	// journal/indexes/marks-or-checks.md.
	f.BoolVar(&l.CheckOnRead, "check-on-read", l.CheckOnRead, "the orders' indexes check every row at its base shard, instead of marking rows")
	// --no-spreading keeps a burst from spreading a merchant for good: the page took 1.05 to 1.09 times a clean one, against 2.4. It is
	// off since a hot value then has writes refused: 47% in "bench hot", against 0.14%. Turn it on to see what spreading does. See
	// journal/storage/churn.md and journal/indexes/hot-values.md.
	f.BoolVar(&l.NoSpreading, "no-spreading", l.NoSpreading, "the orders' indexes do not spread hot values")
}

// byGateway reports whether the measured traffic goes another way than by the Go client.
func (o *ClusterOptions) byGateway() bool { return o.HTTP || o.DynamoDB || o.GRPC }

// Cluster is a Runner on Ledgerline.
type Cluster struct {
	*Runner
	ClusterOptions
	// client loads, audits and administers. The measured traffic goes through the others.
	client *client.Client
	others []*client.Client
	loops  []pinnedLoop
	shop   quillmart.Shop
	// local is nil if somebody else runs the nodes.
	local  *local.Cluster
	urls   []string
	web    *http.Client
	apiKey string

	balancer *balancer
	pools    []*httpPool
	channels []*grpc.ClientConn
}

// Run starts or dials a cluster, loads it, runs a scenario and prints the result.
// A wrong answer is an error.
func Run(ctx context.Context, options Options, where ClusterOptions, out, log io.Writer, scenario func(*Cluster, context.Context) (*report.Result, error)) error {
	runner, err := NewRunner(options, log)
	if err != nil {
		return err
	}
	c := &Cluster{Runner: runner, ClusterOptions: where}
	var echo []string
	if len(c.Addresses) == 0 {
		stop, err := c.start(ctx)
		if err != nil {
			return err
		}
		defer stop()
		echo = []string{c.Binary, "bench", "echo"}
	} else {
		c.GeneratorCPUs = 0 // so that the result does not claim any
	}
	stopFloor, err := c.DialFloor(echo...)
	if err != nil {
		return err
	}
	defer stopFloor()
	defer c.hangUp()
	if err := c.dial(ctx); err != nil {
		return err
	}
	if err := c.prepare(ctx); err != nil {
		return err
	}
	result, err := scenario(c, ctx)
	if err != nil {
		return err
	}
	result.Settings = struct {
		Options
		ClusterOptions
	}{c.Options, c.ClusterOptions}
	return errors.Join(c.Finish(ctx, result, out), Verdict(result))
}

// Verdict turns wrong answers into an error.
func Verdict(result *report.Result) error {
	if result.WrongAnswers > 0 {
		return fmt.Errorf("%d wrong answers: %v", result.WrongAnswers, result.WrongByKind)
	}
	return nil
}

func (c *Cluster) start(ctx context.Context) (stop func(), err error) {
	if c.Part.Count > 1 {
		return nil, errors.New("--part needs --addr")
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	cpus, err := c.DivideCPUs()
	if err != nil {
		return nil, err
	}
	dir, remove := c.Dir, func() {}
	if dir == "" {
		if dir, err = os.MkdirTemp("", "ledgerline-bench-"); err != nil {
			return nil, err
		}
		remove = func() { _ = local.Remove(dir) }
	}
	if c.MemoryCap != 0 {
		c.NodeFlags = append([]string{fmt.Sprintf("--memory=%d", c.nodeMemory())}, c.NodeFlags...)
	}
	c.local, err = local.Start(ctx, local.Config{
		Binary: c.Binary, Nodes: c.Nodes, Zones: c.zones, Dir: dir, TLS: c.TLS, CPUs: cpus, OwnCPUs: !c.ShareCPUs,
		Cap:         local.Cap{Cgroup: c.Cgroup, Bytes: c.MemoryCap},
		Args:        func(int) []string { return c.NodeFlags },
		BeforeStart: c.beforeStart,
		Died:        func(err error) { c.logf("%v", err) },
	})
	if err != nil {
		remove()
		return nil, err
	}
	c.Addresses = c.local.Addresses()
	c.Meter = &usage.Processes{Dir: dir, PIDs: func() (pids []int) {
		for _, node := range c.local.Nodes() {
			pids = append(pids, node.PID)
		}
		return pids
	}}
	return func() { c.local.Stop(); remove() }, nil
}

func (c *Cluster) dial(ctx context.Context) (err error) {
	config := client.Config{Addresses: c.Addresses, Timeout: c.Timeout}
	if c.local != nil {
		config.TLS = c.local.TLS()
	} else if c.Credentials != nil {
		if err := c.Credentials(&config); err != nil {
			return err
		}
	}
	c.TLS, c.web = config.TLS != nil, &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS.Clone()}}
	c.apiKey = config.APIKey
	c.client, err = client.Dial(ctx, config)
	if err != nil {
		return err
	}
	if err := c.makeLoops(); err != nil {
		return err
	}
	for i := range c.Clients {
		if len(c.loops) > 0 {
			config.Loop, config.LendReplies = c.loops[i%len(c.loops)].Loop, true
		}
		other, err := client.Dial(ctx, config)
		if err != nil {
			return err
		}
		c.others = append(c.others, other)
	}
	return nil
}

func (c *Cluster) hangUp() {
	if c.balancer != nil {
		c.balancer.crew.Stop()
	}
	for _, pool := range c.pools {
		pool.close()
	}
	for _, each := range append(c.others, c.client) {
		if each != nil {
			_ = each.Close()
		}
	}
	for _, channel := range c.channels {
		_ = channel.Close()
	}
	for _, loop := range c.loops {
		loop.Close()
	}
}

func (c *Cluster) prepare(ctx context.Context) error {
	c.shop = quillmart.Shop{Cluster: c.client, UUIDs: c.Size.UUIDs, Layout: c.Layout, Opened: time.Now()}
	if !c.Loaded {
		if err := c.create(ctx); err != nil {
			return err
		}
	}
	catalog, err := c.client.Catalog(ctx)
	if err != nil {
		return err
	}
	scheme := "http://"
	if c.TLS {
		scheme = "https://"
	}
	for _, node := range catalog.Nodes {
		c.urls = append(c.urls, scheme+node.HttpAddress)
	}
	c.Nodes, c.profileServers, c.scrape = len(c.urls), c.profileNodes, c.metrics
	if c.local == nil && c.Part.Index == 0 {
		c.Meter = &usage.Remote{URLs: c.urls, Web: c.web}
	} else if c.local == nil {
		c.Meter = &usage.Remote{} // the first part meters the nodes for all
	}
	if c.byGateway() {
		c.garbagePerOperation = garbageByGateway
	} else if !c.Blocking {
		c.garbagePerOperation = garbageByLoops
	}
	var shops []traffic.Store
	secure := c.web.Transport.(*http.Transport).TLSClientConfig
	webs := c.newHTTPClusters(secure)
	for i, other := range c.others {
		shop := quillmart.Shop{Cluster: suspending{other}, UUIDs: c.Size.UUIDs}
		web := webs[i%len(webs)]
		if web.Cluster = other; c.DynamoDB {
			shop.Cluster = dynamoCluster{web}
		} else if c.HTTP {
			shop.Cluster = web
		} else if c.GRPC {
			if shop.Cluster, err = c.dialGRPC(other, secure); err != nil {
				return err
			}
		}
		shops = append(shops, shop)
	}
	if err := c.Prepare(ctx, c.shop, shops...); err != nil {
		return err
	}
	c.useLoops()
	if c.local != nil {
		c.calm(ctx)
	}
	return nil
}

// calm waits for every shard to be whole and led by its preferred node, so that runs start alike.
func (c *Cluster) calm(ctx context.Context) {
	for end := time.Now().Add(calmTimeout); sleepUntil(ctx, time.Now().Add(pollInterval)); {
		status, err := c.client.Status(ctx, &api.StatusRequest{})
		restless := 0
		for _, s := range status.GetShards() {
			if preferred := s.Shard.PreferredLeader; (preferred != 0 && s.Leader != preferred) || int(s.HealthyReplicas) < len(s.Shard.Members) {
				restless++
			}
		}
		if err == nil && restless == 0 {
			return
		}
		if time.Now().After(end) {
			c.logf("going on with %d shards that have not settled (%v)", restless, err)
			return
		}
	}
}

// awaitCompactions waits until the engines have digested a load or a build, so that the next run is not charged for it.
func (c *Cluster) awaitCompactions(ctx context.Context) {
	began := time.Now()
	for before := c.metrics(); time.Since(began) < compactionTimeout && sleepUntil(ctx, time.Now().Add(2*time.Second)); {
		now := c.metrics()
		if now.Since(before, "ledgerline_engine_written_bytes_total") == 0 {
			break
		}
		before = now
	}
	c.logf("waited %.0f s for compactions", time.Since(began).Seconds())
}

// metrics leaves it to the first part to ask the nodes.
func (c *Cluster) metrics() usage.Metrics {
	if c.Part.Index > 0 {
		return nil
	}
	return usage.Scrape(c.web, c.urls)
}

func (c *Cluster) profileNodes(ctx context.Context, prefix string, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length+c.Timeout)
	defer cancel()
	var group errgroup.Group
	for i, url := range c.urls[:min(len(c.urls), profiledNodes)] {
		group.Go(func() error {
			profile := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", url, length.Seconds())
			return c.download(ctx, profile, fmt.Sprintf("%snode%d.pprof", prefix, i+1))
		})
	}
	return group.Wait()
}

func (c *Cluster) download(ctx context.Context, url, path string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := c.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("%s: %s", url, resp.Status), err)
	}
	return os.WriteFile(path, body, 0o644)
}
