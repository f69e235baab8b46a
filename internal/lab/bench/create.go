package bench

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// create makes the tables and their indexes. With --restore-load it also fills them.
func (c *Cluster) create(ctx context.Context) error {
	switch {
	case !c.RestoreLoad:
		return c.shop.Create(ctx, c.Layout)
	case c.Part.Count > 1:
		return errors.New("--restore-load has one loader: use it with `bench load`, and then give the parts --loaded")
	}
	began := time.Now()
	if err := c.shop.Restore(ctx, c.client, c.Layout, quillmart.NewData(c.Size, c.Seed)); err != nil {
		return err
	}
	total, took := c.Size.Accounts+c.Size.Orders, time.Since(began).Seconds()
	c.logf("seed %d: loaded and indexed %d records in %.1f s, %.0f a second", c.Seed, total, took, float64(total)/took)
	c.restored = true
	return nil
}
