// Hotkey measures how many increments one record takes, on three nodes on this machine, and what
// happens when it is offered three times as many. Meanwhile it writes other records of the same shard.
//
//	go run ./bench/hotkey -binary bin/ledgerline
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

const hotClients = 8

var (
	binary   = flag.String("binary", "bin/ledgerline", "the program that the nodes run")
	duration = flag.Duration("duration", 3*time.Second, "the length of each phase")
	callers  = flag.Int("callers", 256, "how many callers find the key's capacity, each with one write at a time")
)

var (
	byEmail = &api.IndexDefinition{Partition: []string{"email"}, Unique: true, Shards: 1}
	byCount = &api.IndexDefinition{Partition: []string{"email"}, Sort: []string{"n"}, Shards: 1}
)

// The tables' writes reach no index shard, are hidden until one has them, or first place marks at two.
var tables = []struct {
	name    string
	indexes []*api.IndexDefinition
}{
	{"no_index", nil},
	{"unique_index", []*api.IndexDefinition{byEmail}},
	{"two_indexes", []*api.IndexDefinition{byEmail, byCount}},
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "hotkey:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "hotkey")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := local.Start(ctx, local.Config{Binary: *binary, Nodes: 3, Dir: dir})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	clients := make([]*client.Client, 1+hotClients)
	for i := range clients {
		if clients[i], err = client.Dial(ctx, client.Config{Addresses: cluster.Addresses()}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, clients[i].Close()) }()
	}
	for _, spec := range tables {
		t := &table{client: clients[0], name: spec.name}
		if err := t.create(ctx, spec.indexes); err != nil {
			return err
		}
		if err := t.measure(ctx, clients); err != nil {
			return err
		}
	}
	return nil
}
