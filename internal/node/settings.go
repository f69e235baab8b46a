package node

import (
	"cmp"
	"fmt"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
)

// sharedSettings lists, by their flags, the settings that take effect for the whole cluster on whichever node leads.
func (c *Config) sharedSettings() string {
	limits := c.Sizing.WithDefaults()
	return fmt.Sprintf("request-retention=%v away-after=%v no-auto-reshard=%t split-size=%d split-load=%d split-after=%v merge-after=%v",
		cmp.Or(c.RequestRetention, schema.DefaultRequestRetention), cmp.Or(c.AwayAfter, catalog.DefaultAwayAfter), c.NoAutoReshard,
		limits.Bytes, limits.Load, limits.SplitAfter, limits.MergeAfter)
}
