# Many builds of large entries killed a node

**How it showed.** The admin of one table, with 150 records of 400 KB in 8 shards, created 32 indexes that include the large field. A node of 256 MiB passed 1.2 GiB within seconds.

**Cause.** A chunk had 1 MB for each build that shared its scan. A short or slow chunk gives its lane's slot back (bug 56), so nothing bounded how many were under way. And an index shard logged every chunk that it was sent, also those sent again after a timeout.

**Fix.** A chunk has 1 MB in all, and leaves out further builds at 1.5 MB. Until it ends it is charged to its table, in a pool that a node's tables share by the usual rule, so a stuck build still leaves room for others.
An index shard refuses chunks while it has 4 MB of them to log. The same attack then peaked at 254 MiB, and all 32 indexes became ready.
A sibling: a sample read 512 records on the lane, which could be 200 MB. It ends at 2 MB.

**Tests.** `TestManyBuildsOfLargeEntriesKeepWithinTheMemoryForChunks`, `TestAnIndexShardWhoseLogIsSlowTakesFewChunks`, `TestASampleReadsFewLargeRecords`.

**Cost.** Builds of large entries no longer all share one scan, and a chunk without room waits 250 ms. A sample of records of over 4 KB has fewer of them.
