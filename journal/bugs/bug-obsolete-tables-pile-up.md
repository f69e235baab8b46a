# Obsolete tables could pile up until the disk was full

**Found by** reading, after [a run of ten minutes](../speed/final-runs-format-7.md#ten-minutes-at-100000-a-second-the-limits-did-not-hold) in which the nodes held 45 GB, where an earlier one had held 32.

**The cause.** A slow deletion of a table is followed by a rest of four times its length, up to 20 ms, so that discards leave the disk to the log. The comment said that this keeps up on any disk.
But at 5 ms a deletion that is 40 tables a second, or 80 to 160 MB of the upper levels' tables, and each node's compactions then replaced about 130 MB a second. Pebble queues the deletions of a thousand compactions.
The rests ended only once the disk counted as full, when writes are already refused. 0.2.0 has this too.

**The fix.** There is no rest while more than a flush's bytes wait to be deleted.

**The test** is `TestDeletionsDoNotRestWhileObsoleteTablesPileUp`, which failed before. That run did not record the obsolete bytes, so we have not shown that this is what filled its disk.

**The cost.** A disk that discards slowly gets its discards in a row once so many have gathered.
