package client_test

import (
	"context"
	"os"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// TestMain starts a node for the examples.
func TestMain(m *testing.M) {
	binary, err := localtest.Build()
	must(err)
	dir, err := os.MkdirTemp("", "ledgerline-examples-")
	must(err)
	defer os.RemoveAll(dir)
	cluster, err := local.Start(context.Background(), local.Config{Binary: binary, Nodes: 1, Dir: dir})
	must(err)
	defer cluster.Stop()
	address = cluster.Addresses()[0]
	m.Run()
}
