package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/bench/report"
	"github.com/ledgerline/ledgerline/internal/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/bench/usage"
	"github.com/ledgerline/ledgerline/internal/quillmart"
	"github.com/ledgerline/ledgerline/internal/schema"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// So many seconds after a fault are reported.
	aftermath = 10
	// Who leads what is noted this long before it.
	notice = 2 * time.Second
)

// A client writes, and at once queries with its token.
var tokenHolders = traffic.Mix{report.Create: 1, report.Close: 1, report.TokenList: 2}

// Failure describes the scenario failover.
type Failure struct {
	// Faults are "kill" and "freeze", one run for each. They need a cluster of our own.
	Faults []string
	// Lost names the nodes that somebody else takes from a cluster of theirs.
	Lost []string
	// At counts from the start of the measured time.
	At time.Duration
	// Each client writes and queries once a second, or less often if that would be over half of the load.
	Clients int
}

// Failover takes away a node under 60% of the capacity. The run that counts is the worst.
func (c *Cluster) Failover(ctx context.Context, f Failure) (*report.Result, error) {
	if f.At < notice || f.At%time.Second != 0 || f.At+aftermath*time.Second > c.Duration {
		return nil, fmt.Errorf("--fault-at must be whole seconds, at least %v, and leave %d s of --duration", notice, aftermath)
	}
	if (c.local == nil) != (len(f.Lost) > 0) {
		return nil, errors.New("--addr and --lost go together: name the nodes that you will take away, --fault-at after --start-at")
	}
	rate, err := c.share(ctx, 0.6)
	if err != nil {
		return nil, err
	}
	if c.local == nil {
		return c.failOnce(ctx, f, "", rate)
	}
	var runs []*report.Result
	for _, fault := range f.Faults {
		if fault != "kill" && fault != "freeze" {
			return nil, fmt.Errorf("the faults are kill and freeze, not %q", fault)
		}
		run, err := c.failOnce(ctx, f, fault, rate)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	if len(runs) == 0 {
		return nil, errors.New("--faults is empty")
	}
	worst := slices.MaxFunc(runs, func(a, b *report.Result) int { return int(1000 * (lookupP99(a.Series) - lookupP99(b.Series))) })
	return gather(worst, runs), nil
}

func (c *Cluster) failOnce(ctx context.Context, f Failure, fault string, rate float64) (*report.Result, error) {
	share := min(2*float64(f.Clients)/rate, 0.5)
	apart, victim := &bystanders{}, -1
	t := c.even("failover", fault, rate, c.Duration)
	t.mix, t.bystanders = c.Mix.Blend(tokenHolders, share), apart
	t.during = func(ctx context.Context, start time.Time) error {
		if c.local == nil {
			c.logf("take %v away at %s", f.Lost, start.Add(f.At).Format("15:04:05.000"))
			sleepUntil(ctx, start.Add(f.At-notice))
			return apart.learn(ctx, c, f.Lost)
		}
		victim = c.busiest(ctx, start.Add(f.At-notice))
		if err := apart.learn(ctx, c, []string{c.local.Nodes()[victim].Name}); err != nil {
			return err
		}
		if sleepUntil(ctx, start.Add(f.At)); fault == "kill" {
			c.local.Kill(victim)
		} else {
			c.local.Freeze(victim)
		}
		return nil
	}
	result, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	result.EventAt = int(f.At / time.Second)
	failoverFigures(result)
	result.Note("token_queries_per_s", float64(result.Ops[report.TokenList.String()].Count)/c.Duration.Seconds())
	printFailover(result, c.Log)

	switch fault {
	case "":
		return result, nil
	case "kill":
		err = c.local.Restart(victim)
	case "freeze":
		c.local.Thaw(victim)
	}
	c.calm(ctx)
	return result, err
}

// busiest returns the node that uses the most CPU from now until then.
func (c *Cluster) busiest(ctx context.Context, until time.Time) int {
	nodes := c.local.Nodes()
	used := make([]float64, len(nodes))
	for i, node := range nodes {
		used[i] = -usage.CPU(node.PID)
	}
	sleepUntil(ctx, until)
	for i, node := range nodes {
		used[i] += usage.CPU(node.PID)
	}
	return slices.Index(used, slices.Max(used))
}

func failoverFigures(r *report.Result) {
	next := r.Series.Cut(r.EventAt, r.EventAt+aftermath)
	lookups := []report.Kind{report.Login, report.List, report.TokenList}
	for _, kind := range lookups {
		r.AtMost(kind.String()+"_p99_ms", next.Waits(kind).P99, 25)
	}
	r.AtMost("worst_second_p99_ms", next.WorstP99(lookups...), 500)
	r.AtMost("slowest_token_holder_ms", next.Waits(report.TokenOutcome).Max, 2000)
	var apart, slow float64
	for _, kind := range []report.Kind{report.LoginApart, report.ListApart, report.TokenListApart} {
		apart = max(apart, next.Waits(kind).P99)
	}
	r.AtMost("uninvolved_lookup_p99_ms", apart, 20)
	for kind := range report.Operations {
		w := next.Waits(kind)
		slow = max(slow, percent(w.Over(250*time.Millisecond), w.Count))
	}
	r.Note("failed_or_over_250ms_percent", slow)
	r.AtMost("limits_hold_again_after_s", float64(r.Series.Cut(r.EventAt, len(r.Series)).Recovery()), 5)
}

func printFailover(r *report.Result, out io.Writer) {
	r.PrintSeconds(out, r.EventAt-1, r.EventAt+aftermath,
		report.Login, report.List, report.TokenList, report.Create, report.Close, report.LoginApart, report.ListApart)
}

// bystanders holds that a lookup involves a lost node if that led its index
// shard, its account's shard, or its token's. The rows of a page may involve it
// too, but a client cannot know which are checked, so that is no excuse.
type bystanders struct{ atomic.Pointer[routes] }

type routes struct {
	// The shards that lost nodes led.
	lost             map[uint32]bool
	accounts, orders *api.Table
	emails, listings *api.Index
	email, merchant  *schema.Index
}

func (b *bystanders) learn(ctx context.Context, c *Cluster, names []string) error {
	catalog, err := c.client.Catalog(ctx)
	if err != nil {
		return err
	}
	status, err := c.client.Status(ctx, &api.StatusRequest{})
	if err != nil {
		return err
	}
	view := new(topology.View).Apply(catalog)
	for _, name := range names {
		if !slices.ContainsFunc(view.Nodes(), func(n *api.Node) bool { return n.Name == name }) {
			return fmt.Errorf("no node is named %q", name)
		}
	}
	r := &routes{lost: map[uint32]bool{}, accounts: view.TableNamed(quillmart.Accounts), orders: view.TableNamed(quillmart.Orders)}
	r.emails, r.listings = topology.IndexNamed(r.accounts, quillmart.ByEmail), topology.IndexNamed(r.orders, quillmart.OpenByMerchant)
	r.email, r.merchant = schema.NewIndex(r.accounts, r.emails.Definition), schema.NewIndex(r.orders, r.listings.Definition)
	for _, s := range status.Shards {
		r.lost[s.Shard.Id] = slices.Contains(names, view.Node(s.Leader).GetName())
	}
	b.Store(r)
	return nil
}

func (b *bystanders) Login(email string, account int64) bool {
	r := b.Load()
	return r != nil && !r.lostValue(r.emails, r.email, record.Text(email)) && !r.lostRecord(r.accounts, account)
}

func (b *bystanders) List(merchant, order int64) bool {
	r := b.Load()
	return r != nil && !r.lostValue(r.listings, r.merchant, record.Int(merchant)) && !r.lostRecord(r.orders, order)
}

func (r *routes) lostValue(index *api.Index, compiled *schema.Index, v record.Value) bool {
	value, _ := compiled.Value(record.Doc{}.With(index.Definition.Partition[0], v)) // it is the one field
	return r.lost[schema.BucketShard(index.Ranges, value, 0)]
}

func (r *routes) lostRecord(table *api.Table, id int64) bool {
	key, _ := schema.Key(table, record.Doc{}.With(table.Key[0], record.Int(id)))
	return id != 0 && r.lost[table.Ranges[topology.Locate(table.Ranges, schema.Hash(key))].Shard]
}
