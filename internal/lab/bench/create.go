package bench

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// create makes the tables and their indexes. With --restore-load it also fills them.
func (c *Cluster) create(ctx context.Context) error {
	if !c.RestoreLoad {
		return c.shop.Create(ctx, c.Layout)
	}
	began := time.Now()
	log := func(step string) { c.logf("seed %d: after %.0f s, %s", c.Seed, time.Since(began).Seconds(), step) }
	if err := c.shop.Restore(ctx, c.client, c.Layout, quillmart.NewData(c.Size, c.Seed), c.Part, log); err != nil {
		return err
	}
	total, took := c.Size.Accounts+c.Size.Orders, time.Since(began).Seconds()
	c.logf("seed %d: loaded and indexed %d records in %.1f s, %.0f a second", c.Seed, total, took, float64(total)/took)
	c.restored = true
	return nil
}
