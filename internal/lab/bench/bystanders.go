package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// bystanders holds that a lookup involves a lost node if that led its index
// shard, its account's shard, or its token's. The rows of a page may involve it
// too, but a client cannot know which are checked, so that is no excuse.
type bystanders struct{ atomic.Pointer[routes] }

type routes struct {
	// The shards that lost nodes led.
	lost             map[api.ShardID]bool
	accounts, orders *api.Table
	emails, listings *api.Index
	email, merchant  *schema.Index
}

func newRoutes(view *topology.View) *routes {
	r := &routes{lost: map[api.ShardID]bool{}, accounts: view.TableNamed(quillmart.Accounts), orders: view.TableNamed(quillmart.Orders)}
	r.emails, r.listings = topology.IndexNamed(r.accounts, quillmart.ByEmail), topology.IndexNamed(r.orders, quillmart.OpenByMerchant)
	r.email, r.merchant = schema.NewIndex(r.accounts, r.emails.Definition), schema.NewIndex(r.orders, r.listings.Definition)
	return r
}

// survey returns the catalog, and who leads what.
func (c *Cluster) survey(ctx context.Context) (view *topology.View, status *api.StatusReply, err error) {
	err = quillmart.Persist(ctx, func() error {
		catalog, err := c.client.Catalog(ctx)
		if err != nil {
			return err
		}
		view = new(topology.View).Apply(catalog)
		status, err = c.client.Status(ctx, &api.StatusRequest{})
		return err
	})
	return view, status, err
}

func (b *bystanders) learn(ctx context.Context, c *Cluster, names []string) error {
	view, status, err := c.survey(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(view.Nodes(), func(n *api.Node) bool { return n.Name == name }) {
			return fmt.Errorf("no node is named %q", name)
		}
	}
	r := newRoutes(view)
	for _, s := range status.Shards {
		r.lost[s.Shard.Id] = slices.Contains(names, view.Node(s.Leader).GetName())
	}
	b.Store(r)
	return nil
}

func (b *bystanders) Login(email string, account int64) bool {
	r := b.Load()
	return r != nil && !r.lostValue(r.emails, r.email, record.Text(email)) && !r.lostRecord(r.accounts, account)
}

func (b *bystanders) List(merchant, order int64) bool {
	r := b.Load()
	return r != nil && !r.lostValue(r.listings, r.merchant, record.Int(merchant)) && !r.lostRecord(r.orders, order)
}

func (r *routes) lostValue(index *api.Index, compiled *schema.Index, v record.Value) bool {
	return r.lost[valueShard(index, compiled, v)]
}

func valueShard(index *api.Index, compiled *schema.Index, v record.Value) api.ShardID {
	value, _ := compiled.Value(record.Doc{}.With(index.Definition.Partition[0], v)) // it is the one field
	return schema.BucketShard(index.Ranges, value, 0)
}

func (r *routes) lostRecord(table *api.Table, id int64) bool {
	key, _ := schema.Key(table, record.Doc{}.With(table.Key[0], record.Int(id)))
	return id != 0 && r.lost[schema.RecordShard(table, key)]
}

// ledOrder reports whether a lost node led an order's shard.
func (b *bystanders) ledOrder(order int64) bool {
	r := b.Load()
	return r != nil && r.lostRecord(r.orders, order)
}
