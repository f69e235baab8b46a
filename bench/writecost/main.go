// Writecost measures what indexes and a change feed add to the CPU of an insert, on some nodes on this machine.
// The tables take turns, so that a busy machine disturbs them alike. By default each takes as much as it can, since
// at a low rate the fixed costs of a node make a bare insert dear, and all else look cheap beside it.
//
//	go run ./bench/writecost -binary bin/ledgerline
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

var (
	binary      = flag.String("binary", "bin/ledgerline", "the program that the nodes run")
	nodes       = flag.Int("nodes", 3, "how many nodes to start")
	memory      = flag.String("memory", "2GiB", "the memory of each")
	cores       = flag.String("cores", "2", "the cores of each")
	rate        = flag.Float64("rate", 1e6, "inserts a second, at most")
	maxOpen     = flag.Int("open", 2000, "inserts under way at once, at most")
	duration    = flag.Duration("duration", 3*time.Second, "the length of a table's turn")
	rounds      = flag.Int("rounds", 3, "how many turns each table has")
	tableShards = flag.Uint("table-shards", 24, "shards of each table")
	indexShards = flag.Uint("index-shards", 6, "shards of each index")
	only        = flag.String("tables", "", "a regular expression for the tables to measure (default: all)")
)

const warmUp = 700 * time.Millisecond

// The others are compared with the first.
var tables = []*table{
	{name: "bare"},
	{name: "indexes_2", indexes: 2},
	{name: "indexes_16", indexes: 16},
	{name: "feed", hasFeed: true},
	{name: "feed_read", hasFeed: true, isWatched: true},
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "writecost:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(t *table) bool { return !wanted.MatchString(t.name) })
	for range max(*rounds, 1) {
		for _, t := range tables {
			if err := measure(ctx, t); err != nil {
				return err
			}
		}
	}
	for _, t := range tables {
		t.report(tables[0])
	}
	return nil
}

// measure gives a table a cluster of its own, so that it pays for no other's compactions.
func measure(ctx context.Context, t *table) (err error) {
	dir, err := os.MkdirTemp("", "writecost")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := local.Start(ctx, local.Config{
		Binary: *binary, Nodes: *nodes, Dir: dir,
		Args: func(int) []string { return []string{"--memory", *memory, "--cores", *cores} },
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	db, err := client.Dial(ctx, client.Config{Addresses: cluster.Addresses()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if err := t.create(ctx, db); err != nil {
		return err
	}
	awaitCalm(cluster)
	if _, err := t.takeTurn(ctx, db, warmUp); err != nil {
		return err
	}
	before := cpuSeconds(cluster)
	inserts, err := t.takeTurn(ctx, db, *duration)
	t.costs = append(t.costs, 1e6*(cpuSeconds(cluster)-before)/float64(inserts))
	return err
}

// awaitCalm waits until the nodes have warmed their memory, which takes each a core for some seconds after its start.
func awaitCalm(cluster *local.Cluster) {
	const look, looks, calmCores = 250 * time.Millisecond, 120, 0.25
	for range looks {
		before := cpuSeconds(cluster)
		if time.Sleep(look); cpuSeconds(cluster)-before < calmCores*float64(*nodes)*look.Seconds() {
			return
		}
	}
}

func cpuSeconds(cluster *local.Cluster) (sum float64) {
	for _, n := range cluster.Nodes() {
		sum += usage.CPU(n.PID)
	}
	return sum
}
