package bench

import (
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Each node is asked this often what it leads. A shorter term may go unseen, but not uncounted among the elections.
	inspectInterval, inspectTimeout = 200 * time.Millisecond, time.Second
	// Counters are read this long before each second. Faults strike on the second, so a killed node takes little with it.
	scrapeLead = 100 * time.Millisecond
)

// observer follows each node of a local cluster by itself, so that one which hangs delays no news of the others.
type observer struct {
	*Cluster
	start time.Time

	mu      sync.Mutex
	stages  []report.Stage
	leaders map[api.ShardID]leadership
}

type leadership struct {
	term api.Term
	node int
}

// observe fills in the stages' counts and moves, until the context ends.
func (c *Cluster) observe(ctx context.Context, start time.Time, stages []report.Stage) error {
	o := &observer{Cluster: c, start: start, stages: stages, leaders: map[api.ShardID]leadership{}}
	var group errgroup.Group
	for node := range c.local.Nodes() {
		group.Go(func() error { return o.followLeaders(ctx, node) })
		group.Go(func() error {
			o.followCounters(ctx, node)
			return nil
		})
	}
	return group.Wait()
}

func (o *observer) stageAt(t time.Time) *report.Stage {
	i := len(o.stages) - 1
	for i > 0 && t.Sub(o.start) < o.stages[i].Offset() {
		i--
	}
	return &o.stages[i]
}

func (o *observer) followCounters(ctx context.Context, node int) {
	first := o.local.Nodes()[node]
	url, pid := o.local.URL(first), first.PID
	last := usage.ScrapeSeries(o.web, url)
	for sleepUntil(ctx, o.start.Add((time.Since(o.start)+scrapeLead).Truncate(time.Second)+time.Second-scrapeLead)) {
		stage, now := o.stageAt(time.Now()), usage.ScrapeSeries(o.web, url)
		if now == nil {
			continue
		}
		if latest := o.local.Nodes()[node].PID; latest != pid {
			pid, last = latest, map[string]float64{} // A new process counts from 0.
		}
		if last != nil {
			o.addGrowth(stage, first.Name, last, now)
		}
		last = now
	}
}

func (o *observer) addGrowth(stage *report.Stage, node string, before, now map[string]float64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for series, value := range now {
		growth := value - before[series]
		if growth <= 0 {
			continue
		}
		key := func(group string) string { return usage.Label(series, group) + "/" + usage.Label(series, "cause") }
		switch name, _, _ := strings.Cut(series, "{"); name {
		case "ledgerline_refusals_total":
			stage.Refusals[key("class")] += growth
			stage.RefusalsByNode[node] += growth
		case "ledgerline_waits_total":
			stage.Waits[key("class")] += growth
		case "ledgerline_wait_seconds_total":
			stage.WaitSeconds[key("class")] += growth
		case "ledgerline_leader_changes_total":
			stage.LeaderChanges[key("event")] += growth
		case "process_cpu_seconds_total":
			stage.CPUByNode[node] += growth
		}
	}
}

// followLeaders connects anew after each failure. After a cut, TCP would leave the old connection silent for many seconds.
func (o *observer) followLeaders(ctx context.Context, node int) error {
	for again := true; again; again = sleepUntil(ctx, time.Now().Add(inspectInterval)) {
		conn, err := grpc.NewClient("passthrough:///"+o.local.Nodes()[node].GRPC, grpc.WithTransportCredentials(grpcutil.Credentials(nil)))
		if err != nil {
			return err
		}
		for o.inspect(ctx, node, wire.NewPeerClient(conn)) == nil {
			sleepUntil(ctx, time.Now().Add(inspectInterval))
		}
		_ = conn.Close()
	}
	return nil
}

func (o *observer) inspect(ctx context.Context, node int, peer wire.PeerClient) error {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	found, err := peer.Inspect(ctx, &emptypb.Empty{})
	o.noteLeaders(o.stageAt(time.Now()), node, found.GetReports())
	return err
}

// noteLeaders goes by terms, since a leader that has been deposed may not know it yet.
func (o *observer) noteLeaders(stage *report.Stage, node int, reports []*wire.Report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range reports {
		last, known := o.leaders[r.Shard]
		if r.Term <= last.term {
			continue
		}
		if known && last.node != node {
			stage.Moves[r.Shard]++
		}
		o.leaders[r.Shard] = leadership{r.Term, node}
	}
}
