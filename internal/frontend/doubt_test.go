package frontend

import (
	"crypto/tls"
	"log/slog"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestOnlyANodeThatRevocationsWaitForEndsADoubt(t *testing.T) {
	dir := t.TempDir()
	ca, err := certs.OpenOrCreate(dir)
	must(t, err)
	_, err = ca.Add(certs.Node, "127.0.0.1")
	must(t, err)
	own, err := certs.LoadNode(dir, "127.0.0.1")
	must(t, err)
	host := &laggingHost{view: new(topology.View).Apply(&api.Delta{Cluster: 7, Version: 1, Nodes: []*api.Node{
		{Id: 1, State: api.Node_ACTIVE}, {Id: 2, State: api.Node_DRAINING}, {Id: 3, State: api.Node_REPLACED},
	}})}
	for name, test := range map[string]struct {
		node                    api.NodeID
		rebooted, told, vouches bool
	}{
		"active":            {node: 1, vouches: true},
		"active, rebooted":  {node: 1, rebooted: true},
		"drained":           {node: 2},
		"drained, but told": {node: 2, told: true, vouches: true},
		"replaced":          {node: 3},
		"unlisted":          {node: 4},
	} {
		t.Run(name, func(t *testing.T) {
			log := slog.New(slog.DiscardHandler)
			links, err := transport.New(&wire.Identity{Node: &api.Node{Id: test.node}}, 1, &transport.Dialer{}, log)
			must(t, err)
			defer links.Close()
			s := New(Config{Transport: links, TLS: &tls.Config{}, Certs: own, Dir: t.TempDir(), Log: log, Memory: quota.NewPool(testMemory)})
			s.backend.Store(&Backend{Host: host, KeysMayBeOld: func() bool { return test.rebooted }})
			s.toldAll.Store(test.told)
			if vouches := !s.ownRevocations().InDoubt; vouches != test.vouches {
				t.Errorf("the node tells its peers that it knows all revocations: %v", vouches)
			}
		})
	}
}
