# No index could be dropped while a shard of its table had no copy

**How it showed.** Six nodes, of which the three that held some of a table's shards were lost and given up. The unique index began to be rebuilt, which cannot end without those shards,
and so it refused the whole table's new values. `index drop` waited for the same shards for good. Only dropping the table ended that.

**Cause.** A drop waits for every base shard's fence, unless the shard is given up. But a table's last copies are not marked as given up, in case a disk turns up.

**Fix.** An index's drop does not wait for a base shard all of whose nodes an operator has given up (`hasNoCopy` in `catalog/drops.go`). The copies are still kept.
If they do turn up, the index's shards are fenced and grant them nothing, and they log the drop when they hear of it. As with any `give-up`, the nodes must not be merely cut off.

**Test.** `TestAnIndexCanBeDroppedThoughAShardOfItsTableHasNoCopyLeft`. On real processes the drop took a second, the other shards took sign-ups again, and after the disks' return no record was missing.

**Cost.** None.
