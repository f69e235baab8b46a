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
	rate        = flag.Float64("rate", 1e6, "inserts a second, at most")
	maxOpen     = flag.Int("open", 2000, "inserts under way at once, at most")
	duration    = flag.Duration("duration", 2*time.Second, "the length of a table's turn")
	rounds      = flag.Int("rounds", 3, "how many turns each table has, after one that is not measured")
	tableShards = flag.Uint("table-shards", 24, "shards of each table")
	indexShards = flag.Uint("index-shards", 6, "shards of each index")
	only        = flag.String("tables", "", "a regular expression for the tables to measure (default: all)")
)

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

func run(ctx context.Context) (err error) {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(t *table) bool { return !wanted.MatchString(t.name) })
	dir, err := os.MkdirTemp("", "writecost")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := local.Start(ctx, local.Config{Binary: *binary, Nodes: *nodes, Dir: dir, OwnCPUs: true})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	db, err := client.Dial(ctx, client.Config{Addresses: cluster.Addresses()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for _, t := range tables {
		if err := t.create(ctx, db); err != nil {
			return err
		}
	}
	for round := range 1 + max(*rounds, 1) {
		for _, t := range tables {
			before := cpuSeconds(cluster)
			inserts, err := t.takeTurn(ctx, db)
			if err != nil {
				return err
			}
			if round > 0 {
				t.costs = append(t.costs, 1e6*(cpuSeconds(cluster)-before)/float64(inserts))
			}
		}
	}
	for _, t := range tables {
		t.report(tables[0])
	}
	return nil
}

func cpuSeconds(cluster *local.Cluster) (sum float64) {
	for _, n := range cluster.Nodes() {
		sum += usage.CPU(n.PID)
	}
	return sum
}
