# A new stream skipped its first writes beside a fast clock

**Found by** an outside test. With one clock 3 s ahead, a stream was disabled and enabled again. A consumer at
`TRIM_HORIZON` lacked 14 to 17 of 40 writes that began after `UpdateTable` had answered.

**Cause.** Each shard begins a feed at its own last time. A stream begins at the latest of those, and so does a shard that
is merged from them. A slower shard gave its new writes earlier times. A table's first feed had the same gap under a backup.

**Fix.** Before a node answers a change that may have switched a feed on, it moves all the table's shards on to that time
(`stream.Align`). That covers every protocol, the end of a restore, and a promotion. If it fails, the change's outcome is
unknown, and the retry does it again. Writes that begin before any such answer can still be left out of the stream.

Letting a stream begin at each shard's own time was rejected. The time also refuses the sequence numbers of an earlier
feed, and a merged shard would have had to keep one for each parent.

**Cost.** Two reads of each shard in such a change, and two more with one commit if their times differ. If one shard's time
is ahead, the others' commit times are then ahead too, as they are after any read of a stream or cut of a backup.

**Test.** `TestANewStreamHasTheFirstWritesOfAShardWhoseTimeWasBehind`, `TestAnAlignedFeedHasTheFirstWritesOfItsSlowerShard`.
