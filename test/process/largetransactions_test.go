package process

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func smallNode(int) []string { return []string{"--memory", "256MiB"} }

// The branches that a transaction has on one node may together need more than their account's share of its memory.
func TestATransactionWithinItsLimitsFitsASmallNode(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), connect(t, localtest.Start(t, local.Config{Nodes: 1, Args: smallNode}))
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
	commits(t, c, "an update of as much", updates)
}

func commits(t *testing.T, c *client.Client, what string, parts []client.Part) {
	t.Helper()
	eventually(t, what, func() bool {
		_, err := c.Atomically(t.Context(), parts...)
		t.Logf("%s: %v", what, err)
		return err == nil
	})
}

func isTooLarge(t *testing.T, what string, call func() error) {
	t.Helper()
	eventually(t, "the refusal of "+what, func() bool {
		err := call()
		if t.Logf("%s: %v", what, err); err == nil {
			t.Fatalf("%s has succeeded", what)
		}
		refusal, _ := errors.AsType[*api.Error](err)
		return refusal.GetReason() == api.Error_TRANSACTION_TOO_LARGE && refusal.Item != nil
	})
}

func TestTransactionsOfMegabytesCommitOrAreTooLarge(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), connect(t, localtest.Start(t, local.Config{Nodes: 3, Args: smallNode}))
	must(t, c.Table("texts").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 16}))
	var (
		keys          []client.KeyIn
		puts, deletes []client.Part
	)
	for id := range 40 {
		key := map[string]any{"id": id}
		keys, deletes = append(keys, client.KeyIn{Table: "texts", Key: key}), append(deletes, client.Delete(key).In("texts"))
		puts = append(puts, client.Put(map[string]any{"id": id, "text": strings.Repeat("x", 399_000)}).In("texts"))
	}
	for i := 0; i < len(puts); i += 10 {
		commits(t, c, "a put of 4 MB", puts[i:i+10])
	}
	for what, parts := range map[string][]client.Part{"a put of 4.4 MB": puts[:11], "a delete of 16 MB": deletes} {
		isTooLarge(t, what, func() error {
			_, err := c.Atomically(ctx, parts...)
			return err
		})
	}
	isTooLarge(t, "a get of 16 MB", func() error { // So the delete has left them there.
		_, err := c.Snapshot(ctx, keys...)
		return err
	})
	// The records that do not exist take most of the shares, so the large ones need more than theirs.
	deletes = deletes[:30]
	for id := range 70 {
		deletes = append(deletes, client.Check(map[string]any{"id": 100 + id}, client.IfAbsent()).In("texts"))
	}
	commits(t, c, "a delete of 12 MB", deletes)

	must(t, c.Table("texts").Drop(ctx))
	must(t, c.Table("texts").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1}))
	must(t, c.Table("texts").KeepChanges(ctx, client.Retention{Age: time.Hour}))
	for i := 0; i < 30; i += 10 {
		commits(t, c, "a put of 4 MB", puts[i:i+10])
	}
	commits(t, c, "a delete that logs 12 MB at one shard", deletes)
}

func TestATransactionGainsThousandsOfUniqueValuesOrIsTooLarge(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), connect(t, localtest.Start(t, local.Config{Nodes: 1}))
	must(t, c.Table("users").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 4}))
	index := c.Table("users").Index("by_name")
	must(t, index.Create(ctx, client.IndexSpec{Partition: []string{"names"}, Each: "names", Unique: true, Shards: 1}))
	must(t, index.AwaitReady(ctx, nil))
	var puts []client.Part
	for id := range 70 {
		names := make([]string, 256)
		for i := range names {
			names[i] = fmt.Sprint(id, "-", i)
		}
		puts = append(puts, client.Put(map[string]any{"id": id, "names": names}).In("users"))
	}
	isTooLarge(t, "17,920 values", func() error {
		_, err := c.Atomically(ctx, puts...)
		return err
	})
	commits(t, c, "4,096 values", puts[:16])

	// This one gains no value, but each of its entries is sent with a copy of its record.
	commits(t, c, "4,096 more", puts[16:32])
	isTooLarge(t, "8,192 entries of 2 KB", func() error {
		_, err := c.Atomically(ctx, puts[:32]...)
		return err
	})
}
