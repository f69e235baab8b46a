# A count missed a record, or had it twice

The test of indexes found it.

**How it showed.** Counts of 2,500 rows said 2,499 or 2,501.

**The cause.** Pages of 1,000 were added up.

**The fix.** The shard counts in one pass that follows removals, or else the table is counted. See [one reading](../indexes/one-reading.md).

**The test** is `TestRepliesAmidMovingRows`.

**The cost.** The count of a whole index, or one that outlasts its call, reads the table.
