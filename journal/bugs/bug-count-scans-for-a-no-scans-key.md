# A count scanned the table for a `no-scans` key

**Who found it.** We did, by reading, as we wrote [the table of guards](../features/guards.md).

**How it showed.** A count that is too large for one reading of its index reads the table, and its cursor holds the key of whichever record it has reached. By HTTP a `no-scans` key got such a count.
It was worse than we had listed: a caller can make up that cursor, so the count need not be large. The test does so, and got the count. We did not stage the key in a returned cursor, which takes a second's reading.

**Cause.** The Go client makes those scans itself, and the shards check them. For HTTP and gRPC a node makes them, as itself.

**Fix.** The node asks for the caller's right to scan before it reads the table. To encrypt the cursor would need a key that all nodes share, and would leave the key able to make the whole table be read.

**Cost.** Such a count is now `forbidden` for that key by every protocol, as it was by the Go client. Counts of a local index, which read one partition, are not affected.

**Test.** `TestNarrowGrantsAndTheRecordOfExports` failed before.
