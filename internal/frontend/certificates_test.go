package frontend

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// laggingHost has a view that lacks the catalog's last change. Without a change, the catalog is down.
type laggingHost struct {
	heldHost
	view   *topology.View
	change *api.Delta
}

func (h *laggingHost) View() *topology.View                  { return h.view }
func (*laggingHost) ReceiveOn(int, api.NodeID, []byte) error { return nil }
func (*laggingHost) Disconnected(api.NodeID)                 {}
func (*laggingHost) Supplanted(api.NodeID)                   {}
func (*laggingHost) Met(api.NodeID)                          {}

func (h *laggingHost) CallFor(_ shardrpc.Parent, _ api.ShardID, _ *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	if h.change == nil {
		done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "no leader")})
		return
	}
	done(&wire.Reply{Result: &wire.Reply_Catalog{Catalog: &wire.CatalogReply{Delta: h.change}}})
}

// The other nodes have no address, so none is told.
func TestARevocationNamesNodesByTheLatestCatalog(t *testing.T) {
	dir := t.TempDir()
	ca, err := certs.OpenOrCreate(dir)
	must(t, err)
	_, err = ca.Add(certs.Node, "127.0.0.1")
	must(t, err)
	own, err := certs.LoadNode(dir, "127.0.0.1")
	must(t, err)
	change := func(n *api.Node) *api.Delta {
		return &api.Delta{Cluster: 7, Since: 1, Version: 2, Nodes: []*api.Node{n}}
	}
	for name, test := range map[string]struct {
		change *api.Delta
		want   []string
	}{
		"just given up": {change(&api.Node{Id: 2, Name: "drained", State: api.Node_DRAINING, GivenUp: true}), nil},
		"just joined":   {change(&api.Node{Id: 3, Name: "new", State: api.Node_ACTIVE}), []string{"drained", "new"}},
		"no catalog":    {nil, []string{"drained"}},
	} {
		t.Run(name, func(t *testing.T) {
			log, dialer := slog.New(slog.DiscardHandler), &transport.Dialer{}
			links, err := transport.New(&wire.Identity{Node: &api.Node{}}, 1, dialer, log)
			must(t, err)
			defer links.Close()
			s := New(Config{Transport: links, Dialer: dialer, Certs: own, Dir: t.TempDir(), Log: log, Memory: quota.NewPool(testMemory)})
			view := new(topology.View).Apply(&api.Delta{Cluster: 7, Version: 1, Nodes: []*api.Node{{Id: 2, Name: "drained", State: api.Node_DRAINING}}})
			host := &laggingHost{view: view, change: test.change}
			links.Attach(host)
			s.Attach(Backend{Host: host})
			reply, err := admin{Server: s}.Revoke(s.withCaller(t.Context(), certs.Admin, ""), &api.RevocationLists{})
			if must(t, err); !slices.Equal(reply.Unreached, test.want) {
				t.Errorf("it names %q, want %q", reply.Unreached, test.want)
			}
		})
	}
}
