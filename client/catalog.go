package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	// refreshTimeout outlasts a failover of the catalog.
	refreshTimeout = 1500 * time.Millisecond
	// refreshGap bounds what one client can ask of the catalog.
	refreshGap = 10 * time.Millisecond
	// hunchGap does the same for refreshes that nobody waits for.
	hunchGap = 100 * time.Millisecond
)

// catalog is the client's copy. It is never polled: a copy that is behind shows
// itself when a node refuses a request, or when the copy would.
type catalog struct {
	view atomic.Pointer[topology.View]

	mu sync.Mutex
	// next has not begun, so whoever joins it learns of all that happened before.
	next    *refresh
	running bool
	hunchAt time.Time
}

// refresh is one request to the catalog's leader, shared by all who need it.
type refresh struct {
	done chan struct{}
	err  error
}

// Catalog returns the whole catalog as it is now. If the catalog is down it
// returns the client's copy, with the error.
func (c *Client) Catalog(ctx context.Context) (*api.Delta, error) {
	err := c.awaitRefresh(ctx, c.deadline(ctx, time.Now()))
	return c.view().Whole().CloneVT(), err
}

func (c *Client) view() *topology.View {
	view := c.catalog.view.Load()
	if c.config.View != nil {
		if given := c.config.View(); given != nil && given.Version > view.Version {
			c.adopt(given)
			return given
		}
	}
	return view
}

// adopt moves the copy forward, and forgets what has gone from it.
func (c *Client) adopt(view *topology.View) {
	for {
		old := c.catalog.view.Load()
		if view.Version <= old.Version {
			return
		}
		if c.catalog.view.CompareAndSwap(old, view) {
			break
		}
	}
	builds := map[uint32]bool{}
	for _, table := range view.Tables() {
		for _, index := range table.Indexes {
			builds[index.Build] = true
		}
	}
	c.indexes.retain(func(build uint32) bool { return builds[build] })
	c.routes.retain(func(shard uint32) bool { return view.Shard(shard) != nil })
	c.links.retain(func(node uint32) bool { return view.Node(node) != nil })
}

// fetch brings the copy up to a node's, or if fresh to the catalog leader's.
func (c *Client) fetch(ctx context.Context, node api.AdminClient, fresh bool) error {
	view := c.view()
	delta, err := node.Catalog(ctx, &api.CatalogRequest{Since: view.Version, Fresh: fresh})
	switch {
	case err != nil:
		return err
	case delta.Cluster == 0 && view.Version == 0:
		return api.Errorf(api.Error_UNAVAILABLE, "the node has not joined a cluster yet")
	case delta.Cluster != view.Cluster && view.Version != 0:
		return api.Errorf(api.Error_UNAVAILABLE, "the node belongs to another cluster than the one that this client dialled")
	}
	c.adopt(view.Apply(delta))
	return nil
}

// awaitRefresh returns nil once the copy has every change made before the call.
func (c *Client) awaitRefresh(ctx context.Context, deadline time.Time) error {
	c.catalog.mu.Lock()
	r := c.joinRefresh()
	c.catalog.mu.Unlock()
	if r == nil {
		return closedError()
	}
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return api.Errorf(api.Error_UNAVAILABLE, "the catalog did not answer in time")
}

// suspectCatalog refreshes the copy in the background, on a hunch that it is behind.
func (c *Client) suspectCatalog(now time.Time) {
	c.catalog.mu.Lock()
	defer c.catalog.mu.Unlock()
	if now.Sub(c.catalog.hunchAt) >= hunchGap {
		c.catalog.hunchAt = now
		c.joinRefresh()
	}
}

// joinRefresh needs catalog.mu. It returns nil if the client is closed.
func (c *Client) joinRefresh() *refresh {
	if !c.catalog.running {
		if c.catalog.running = c.crew.Go(c.runRefreshes); !c.catalog.running {
			return nil
		}
	}
	if c.catalog.next == nil {
		c.catalog.next = &refresh{done: make(chan struct{})}
	}
	return c.catalog.next
}

func (c *Client) runRefreshes() {
	for {
		c.catalog.mu.Lock()
		r := c.catalog.next
		c.catalog.next, c.catalog.running = nil, r != nil
		c.catalog.mu.Unlock()
		if r == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
		r.err = c.ask(ctx, func(ctx context.Context, node api.AdminClient) error { return c.fetch(ctx, node, true) })
		cancel()
		close(r.done)
		time.Sleep(refreshGap)
	}
}

// resolve calls find with the copy. A refusal might only show that the copy is
// behind, so it counts when find repeats it after a refresh. If the catalog is
// down the copy still decides, except that it cannot prove something absent.
func (c *Client) resolve(ctx context.Context, deadline time.Time, find func(*topology.View) error) *api.Error {
	if find(c.view()) == nil {
		return nil
	}
	stale := c.awaitRefresh(ctx, deadline)
	err := find(c.view())
	if err == nil {
		return nil
	}
	refusal, _ := fromStatus(err)
	if stale == nil {
		return refusal
	}
	cause, _ := fromStatus(stale)
	code := refusal.Code
	if code == api.Error_NOT_FOUND {
		code = cause.Code
	}
	return api.Errorf(code, "%s, as far as is known without the catalog: %s", refusal.Message, cause.Message)
}

func tableNamed(view *topology.View, name string) (*api.Table, error) {
	table, refusal := view.ServingTable(name)
	if refusal != nil {
		return nil, refusal
	}
	return table, nil
}

// readyIndex returns an index that answers queries, and its compiled definition.
func (c *Client) readyIndex(view *topology.View, tableName, name string) (*api.Index, *schema.Index, error) {
	table, err := tableNamed(view, tableName)
	if err != nil {
		return nil, nil, err
	}
	switch index, refusal := topology.ServingIndex(table, name); {
	case refusal != nil:
		return nil, nil, refusal
	case index.State == api.Index_FAILED:
		return nil, nil, buildFailed(index)
	case index.State != api.Index_READY:
		return nil, nil, api.Errorf(api.Error_INDEX_NOT_READY, "index %q is still being built; query it once it is ready", name)
	default:
		return index, c.indexes.get(index.Build, func() *schema.Index { return schema.NewIndex(table, index.Definition) }), nil
	}
}
