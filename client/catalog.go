package client

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Catalog returns the whole catalog as it is now. If the catalog is down it
// returns the client's copy, with the error.
func (c *Client) Catalog(ctx context.Context) (*api.Delta, error) {
	err := c.data.Refresh(ctx)
	return topology.HideDropped(c.view().Whole().CloneVT()), err
}

func (c *Client) view() *topology.View { return c.data.View() }

// readCatalog is how the dispatcher refreshes its copy.
func (c *Client) readCatalog(ctx context.Context, _ *topology.View) (view *topology.View, err error) {
	err = c.ask(ctx, func(ctx context.Context, node api.AdminClient) (err error) {
		view, err = c.fetch(ctx, node, true)
		return err
	})
	if err != nil {
		// A node's copy proves nothing absent, but it can name the shards that have replaced one which refuses.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), nodeCopyTimeout)
		defer cancel()
		_ = c.ask(ctx, func(ctx context.Context, node api.AdminClient) error {
			_, err := c.fetch(ctx, node, false)
			return err
		})
	}
	return view, err
}

var errOtherCluster error = api.Errorf(api.Error_UNAVAILABLE, "the node belongs to another cluster than the one that this client dialled")

// nodeCopyTimeout is short, since whoever waits for the catalog's answer waits for this too.
const nodeCopyTimeout = 200 * time.Millisecond

// fetch brings the copy up to a node's, or if fresh to the catalog leader's. It returns theirs, which may be of another history.
func (c *Client) fetch(ctx context.Context, node api.AdminClient, fresh bool) (*topology.View, error) {
	view := c.view()
	req := view.Read()
	req.Fresh = fresh
	var header metadata.MD
	delta, err := node.Catalog(ctx, req, grpc.Header(&header))
	switch {
	case err != nil:
		return nil, err
	case delta.Cluster == 0 && view.Version == 0:
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the node has not joined a cluster yet")
	case delta.Cluster != view.Cluster && view.Version != 0:
		return nil, errOtherCluster
	}
	if millis, err := strconv.ParseInt(strings.Join(header.Get(clustertime.Header), ""), 10, 64); err == nil {
		c.data.SetTime(time.UnixMilli(millis))
	}
	view = view.Reset(topology.ShowDropped(delta))
	// A node of data format 3 does not tell its format to clients.
	if format := cmp.Or(view.Format, version.Format3); view.Version != 0 && format < version.Known.Oldest {
		return nil, api.Errorf(api.Error_INVALID, "the cluster's %v", version.Known.Check(format)).Because(api.Error_NEEDS_UPGRADE)
	}
	c.data.Adopt(view)
	return view, nil
}
