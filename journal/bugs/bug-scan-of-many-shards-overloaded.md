# A scan of many shards was overloaded for good

The test of indexes found it.

**How it showed.** 15 of 15 tries failed with 128 shards.

**The cause.** One large row of each shard was held.

**The fix.** Rows that cannot be in the page are dropped as replies come.

**The test** is `TestAScanOfManyShardsKeepsOnlyTheLargeRowsThatItsPageCanHave`.

**The cost.** Those rows are read again.
