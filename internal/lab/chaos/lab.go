package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/network"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/network/transport"
)

// awayAfter is short, so that the longer faults have replicas rebuilt elsewhere.
const awayAfter = 10 * time.Second

// Lab is a local cluster under a recorded workload, with the means to hurt it.
// Nodes are numbered from 0. One goroutine does the hurting.
type Lab struct {
	*workload.Workload
	Cluster *local.Cluster
	Network *network.Network
	cfg     Config
	began   time.Time
	// status is the last that the cluster gave while it had its catalog.
	status    *api.StatusReply
	blackouts blackouts

	mu sync.Mutex
	// mortal holds the nodes that have been given a reason to stop by themselves.
	mortal   map[string]bool
	problems []error
	// endDowntime is nil unless fewer than two nodes run.
	endDowntime func()
}

func openLab(ctx context.Context, cfg Config, recorder *history.Recorder) (_ *Lab, err error) {
	lab := &Lab{Network: network.New(), cfg: cfg, began: time.Now(), mortal: map[string]bool{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, lab.close())
		}
	}()
	starting, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	lab.Cluster, err = local.Start(starting, local.Config{
		Binary: cfg.Binary, Nodes: cfg.Nodes, Founders: cfg.Founders, Dir: filepath.Join(cfg.Dir, "cluster"), Args: lab.flags, Died: lab.died,
		Env: func(i int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + lab.failpointFile(i)} },
	})
	if err != nil {
		return nil, err
	}
	cfg.Workload.Addresses = lab.Cluster.Addresses()
	lab.Network.SetAddresses(cfg.Workload.Addresses)
	if cfg.ProxyClients {
		proxy, err := lab.Network.Proxy(network.Clients)
		if err != nil {
			return nil, err
		}
		cfg.Workload.Dialer = (&transport.Dialer{Proxy: proxy}).Dial
	}
	if lab.Workload, err = workload.Start(ctx, cfg.Workload, recorder, history.Clock()); err != nil {
		return nil, err
	}
	return lab, workload.Await(ctx, lab.whole)
}

func (lab *Lab) flags(i int) []string {
	if lab.cfg.Workload.Throng > 0 { // No threshold is lowered, and no proxy slows the links.
		return slices.Concat([]string{"--cores", "2", "--memory", "512MiB"}, lab.cfg.NodeFlags)
	}
	proxy, err := lab.Network.Proxy(i)
	lab.complain(err)
	logRetain := "0"
	if lab.cfg.Workload.Seed%4 == 3 {
		logRetain = "2MiB" // Segments are dropped, the engine is flushed often, and a node that was away needs snapshots.
	}
	tableSize := "8KiB" // A snapshot has many tables.
	if lab.cfg.Workload.Seed%8 == 6 {
		tableSize = "0" // The default, as in production.
	}
	var layout []string
	if lab.cfg.Workload.Seed%16 >= 12 { // The catalog reshards by itself, as far as there are lanes, and merges again.
		layout = []string{"--split-load", "5", "--split-after", "2s", "--merge-after", "4s"}
	}
	if kind := lab.cfg.Workload.Seed % 16; (kind == 11 || kind == 12) && i >= 2 {
		layout = append(layout, "--index-node")
	}
	return slices.Concat(layout, []string{
		"--log-retain", logRetain, "--snapshot-table-size", tableSize,
		"--peer-proxy", proxy, "--away-after", awayAfter.String(), "--cores", "2", "--memory", "512MiB",
		// Only nodes whose disks are lost are given up or replaced here, so the whole watch would be idle time.
		"--give-up-watch", "2s",
		"--check-interval", checkInterval.String(),
		// About a fifth of the mix adds an open order to the index by status.
		"--hot-rate", fmt.Sprint(max(10, lab.cfg.Workload.Rate/5)),
		// The much-read values get relays now and then.
		"--hot-reads", fmt.Sprint(max(4, lab.cfg.Workload.Rate/200)),
	}, lab.cfg.NodeFlags)
}

// close stops everything, and returns what went wrong with the nodes themselves.
func (lab *Lab) close() error {
	if lab.Workload != nil {
		lab.Close()
	}
	if lab.Cluster != nil {
		lab.Cluster.Stop()
		for _, n := range lab.Cluster.Nodes() {
			lab.complain(crashed(n))
			lab.complain(lab.differed(n))
		}
	}
	lab.Network.Close()
	lab.mu.Lock()
	defer lab.mu.Unlock()
	return errors.Join(lab.problems...)
}

// crashed looks in a node's log for the ends that no fault excuses.
func crashed(n local.Node) error {
	log, err := os.ReadFile(n.Log)
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
		if at := bytes.Index(log, []byte(sign)); at >= 0 {
			return fmt.Errorf("%s:\n%s", n.Log, log[at:min(len(log), at+2048)])
		}
	}
	return err
}

func (lab *Lab) complain(err error) {
	lab.mu.Lock()
	defer lab.mu.Unlock()
	if err != nil {
		lab.problems = append(lab.problems, err)
	}
}

func (lab *Lab) died(death error) {
	lab.mu.Lock()
	defer lab.mu.Unlock()
	if words := strings.Fields(death.Error()); !lab.mortal[words[1]] { // "node n1 ended ..."
		lab.problems = append(lab.problems, death)
	}
}

// excuse lets a node's present run stop by itself.
func (lab *Lab) excuse(i int, mortal bool) {
	lab.mu.Lock()
	defer lab.mu.Unlock()
	lab.mortal[name(i)] = mortal
}

func name(i int) string { return fmt.Sprint("n", i+1) }

// Say puts a line in the timeline and shows it.
func (lab *Lab) Say(format string, args ...any) {
	lab.Note(format, args...)
	fmt.Fprintf(lab.cfg.Out, "%7.1fs  %s\n", time.Since(lab.began).Seconds(), fmt.Sprintf(format, args...))
}

// Size is the number of nodes.
func (lab *Lab) Size() int { return len(lab.Cluster.Nodes()) }

// Kill ends nodes at the same moment, as far as it can.
func (lab *Lab) Kill(nodes ...int) {
	each(nodes, lab.Cluster.Kill)
	lab.noteRunning()
}

// noteRunning records as a downtime the time for which fewer than two nodes run, apart from any that are about to start.
func (lab *Lab) noteRunning(starting ...int) {
	running := slices.DeleteFunc(lab.All(), func(i int) bool { return !lab.Cluster.Running(i) && !slices.Contains(starting, i) })
	lab.mu.Lock()
	defer lab.mu.Unlock()
	switch down := len(running) < min(2, lab.Size()); {
	case down && lab.endDowntime == nil:
		lab.endDowntime = lab.BeginDowntime()
	case !down && lab.endDowntime != nil:
		lab.endDowntime()
		lab.endDowntime = nil
	}
}

// Revive has nodes run again, whether they are dead or frozen.
func (lab *Lab) Revive(nodes ...int) {
	lab.noteRunning(nodes...)
	each(nodes, func(i int) {
		if lab.Cluster.Thaw(i); lab.Cluster.Running(i) {
			return
		}
		// A node that starts at an armed failpoint may die at once.
		_, err := os.Stat(lab.failpointFile(i))
		armed := err == nil
		lab.excuse(i, armed)
		if err := lab.Cluster.Restart(i); !armed {
			lab.complain(err)
		}
	})
}

// Heal disarms every failpoint and revives every node.
func (lab *Lab) Heal() {
	lab.Disarm(lab.All()...)
	lab.Revive(lab.All()...)
}

// Audit first accepts the time, as an operator does after a blackout.
func (lab *Lab) Audit(ctx context.Context) error {
	if err := lab.acceptTime(ctx); err != nil {
		return fmt.Errorf("the cluster did not settle: %w", err)
	}
	return lab.Workload.Audit(ctx)
}

// All lists the nodes.
func (lab *Lab) All() []int {
	nodes := make([]int, lab.Size())
	for i := range nodes {
		nodes[i] = i
	}
	return nodes
}

func each(nodes []int, f func(int)) {
	var wg sync.WaitGroup
	for _, i := range nodes {
		wg.Go(func() { f(i) })
	}
	wg.Wait()
}

func (lab *Lab) failpointFile(i int) string {
	path, _ := filepath.Abs(filepath.Join(lab.cfg.Dir, name(i)+".failpoints"))
	return path
}

// Arm gives nodes a line for package failpoint, such as "claim-granted exit".
// It returns once they have had the time to read it.
func (lab *Lab) Arm(line string, nodes ...int) {
	for _, i := range nodes {
		if strings.HasSuffix(line, " exit") {
			lab.excuse(i, true)
		}
		lab.complain(os.WriteFile(lab.failpointFile(i), []byte(line+"\n"), 0o644))
	}
	time.Sleep(failpointDelay)
}

// Disarm undoes Arm.
func (lab *Lab) Disarm(nodes ...int) {
	for _, i := range nodes {
		_ = os.Remove(lab.failpointFile(i)) // A node that exits removes it first.
	}
	time.Sleep(failpointDelay)
}

// failpointDelay is well over the time for which a node trusts what it last read.
const failpointDelay = 100 * time.Millisecond

// whole refreshes the status, and complains unless every shard has all its replicas.
func (lab *Lab) whole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, err := lab.Admin().Status(ctx, &api.StatusRequest{})
	if err != nil {
		return err
	}
	if status.CatalogUp {
		lab.status = status
	}
	if err := workload.Whole(status); err != nil {
		return err
	}
	lab.blackouts.noteWhole(lab.Cluster.Outages(), lab.Network.Changes(), lab.cfg.Nodes, lab.began, time.Now())
	return nil
}

// Leader returns the node that leads a shard, if the cluster is whole and that
// node is the one that should lead, so that it is not about to hand over.
func (lab *Lab) Leader(ctx context.Context, shard api.ShardID) (int, error) {
	if err := lab.whole(ctx); err != nil {
		return 0, err
	}
	for _, s := range lab.status.Shards {
		if s.Shard.Id == shard && s.Leader == s.Shard.PreferredLeader {
			return lab.replicas(s)[0], nil
		}
	}
	return 0, fmt.Errorf("shard %d is not led by its preferred leader", shard)
}

// Replicas returns the nodes that had a shard at the last status, its leader first.
func (lab *Lab) Replicas(shard api.ShardID) []int {
	return lab.replicas(lab.status.Shards[slices.IndexFunc(lab.status.Shards, func(s *api.ShardStatus) bool { return s.Shard.Id == shard })])
}

// replicas returns the nodes that had a shard at the last status, its leader first.
func (lab *Lab) replicas(s *api.ShardStatus) []int {
	var nodes []int
	for _, m := range s.Shard.Members {
		for _, n := range lab.status.Nodes {
			var number int
			if _, err := fmt.Sscanf(n.Node.Name, "n%d", &number); err != nil || n.Node.Id != m.Node {
				continue
			}
			if nodes = append(nodes, number-1); m.Node == s.Leader {
				nodes[0], nodes[len(nodes)-1] = nodes[len(nodes)-1], nodes[0]
			}
		}
	}
	return nodes
}
