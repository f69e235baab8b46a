# A damaged replica took two old disks' word for what it had lost

**How it showed.** In a test for bug 50, a replica had given up its state and was waiting for a snapshot. The other two were then restored from backups, and the shard went on without writes that all three had acknowledged. It should have waited.

**The cause.** A damaged replica does not count the answer of a disk that may be old, unless some log reaches its own lost end. Among those logs it counted what that same replica had reported before its restore.
So it took the shorter answer, lowered its recovery target to it, and from then on told the others that it had lost no more than that.

**The fix.** An answerer's earlier answer does not speak for its new one (`bothMayHaveForgotten`).

**The test.** `TestAReplicaThatHasDiscardedItsStateDoesNotVouchForOldDisks`.

**The cost.** The shard now waits for the newer disks, or for an operator. An answer is synced before it is sent, so a mere loss of power does not shorten it.
