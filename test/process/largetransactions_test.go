package process

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// All the branches that a transaction has on one node draw on one share of its memory.
// If they do not fit into that together, no retry can help.
func TestATransactionWithinItsLimitsFitsASmallNode(t *testing.T) {
	t.Parallel()
	small := func(int) []string { return []string{"--memory", "256MiB"} }
	ctx, c := t.Context(), connect(t, localtest.Start(t, local.Config{Nodes: 1, Args: small}))
	must(t, c.Table("texts").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 8}))
	var (
		keys            []client.KeyIn
		checks, updates []client.Part
	)
	for id := range 100 {
		var put client.Commit
		eventually(t, "a put", func() bool {
			var err error
			put, err = c.Table("texts").Put(ctx, map[string]any{"id": id, "text": strings.Repeat("x", 55_000)})
			return err == nil
		})
		key := map[string]any{"id": id}
		keys = append(keys, client.KeyIn{Table: "texts", Key: key})
		checks = append(checks, client.Check(key, client.IfVersion(put.Version)).In("texts"))
		updates = append(updates, client.Update(key, nil, client.Add("views", 1)).In("texts"))
	}
	eventually(t, "a transactional get of 5.5 MB", func() bool {
		_, err := c.Snapshot(ctx, keys...)
		return err == nil
	})
	eventually(t, "a check of as much", func() bool {
		_, err := c.Atomically(ctx, checks...)
		return err == nil || errors.Is(err, client.ErrConditionFailed) // A put that timed out may have come late.
	})

	var err error
	eventually(t, "an answer to the updates", func() bool {
		_, err = c.Atomically(ctx, updates...)
		return err == nil || errors.Is(err, client.ErrOverloaded)
	})
	xfail.Known(t, "large transactions on a small node", err)
}
