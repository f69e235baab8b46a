# Bug 13: long spread values stalled the cluster

**How it showed.** The admin of one empty table spread 500 values of 4 KB. Other tables stalled, nodes took four times their memory, and a restart did not help (`long_spread_values_stall_the_cluster`).

**Cause.** Only the number of a shard's spreads was bounded, and every fetch carried them all, twice a second for each pair of shards.

**Fix.** A source's answer says which spreads it has heard, by the sum of their widths, and a fetch carries them only if that differs. A bound alone would not do: 64 short values in each of
50,000 pairs stall a lane too. Each source still keeps them, so a shard's spreads have 1 to 4 KB, by the number of its sources.
Two siblings: spreads that were declared at once all passed the limit, since only applied ones were counted; and a rebuild froze all spreads of all shards into the table's definition.
It now keeps the widest, up to 8 KB and as far as the check of capacity allows.

**Tests.** `TestAShardsSpreadsAreBoundedEvenIfDeclaredAtOnce`, `TestFetchesCarrySpreadsOnlyToALeaderThatLacksThem` and `TestARebuildKeepsOnlyTheWidestSpreads`.

**Cost.** A field in `Feed`. A new base leader hears of spreads up to half a second later, and writes to the first bucket meanwhile. A value beyond the bound stays on one shard, and its writes are slowed if that cannot keep up.
