# A count scanned the table for a `no-scans` key

**Who found it.** We did, by reading, as we wrote [the table of guards](../features/guards.md).

**How it showed.** A count that is too large for one reading of its index reads the table, and its cursor holds the key of whichever record it has reached. By HTTP a `no-scans` key got such a count.
It was worse than we had listed: a caller can make up that cursor, so the count need not be large. The test does so, and got the count. We did not stage the key in a returned cursor, which takes a second's reading.

**Cause.** The Go client makes those scans itself, and the shards check them. For HTTP and gRPC a node makes them, as itself.

**Fix.** The node asks for the caller's right to scan before it reads the table. To encrypt the cursor would need a key that all nodes share, and would leave the key able to make the whole table be read.

**Our first fix refused ordinary counts.** It made such a count `forbidden`, as it was by the Go client. But a count also turns to the table when it is merely slow.
A tester got 403 for 3,000 rows, with a filter and a short timeout, or beside a paused node. Now that caller's count adds up the pages of an exact walk, in the Go client too.

**That left a hole in the Go client,** which a second tester found. A first reading that took half of the timeout left no time to scan, so the call gave out the cursor of a census before any shard had refused it. The next call now walks the index from there.
Our first form kept only an exact walk's cursor, so the tester was still refused for an index without sort fields. Nor did it keep `after`, which a census that has yet to begin now has in its cursor, from format 7.

**Cost.** Such a count is `cursor_expired` if a row crosses its cursor. Counts of a local index, which read one partition, are not affected.

**Tests.** `TestNarrowGrantsAndTheRecordOfExports`, `TestACallerWhoMayNotScanCountsByWalkingTheIndex`, `TestACallerWhoMayNotScanWalksTheIndexFromACensusThatNeverBegan` and `TestACallerWhoMayNotScanCountsAfterARowFromACensusThatNeverBegan` each failed before their fix.
