# A feed by gRPC stops at a transaction of over 4 MiB

**Who found it.** The test of the clients and protocols.

**How it showed.** Six updates of large records made one page of 4.6 MB, which gRPC's libraries refuse by default.

**Cause.** A cursor cannot stand within a commit, and one shard's changes of a transaction are promised together.

**Fix.** A page by gRPC ends within the commit, and its cursor names the rank of the next change. Cursors are opaque, so no client
changed, and neither did the shards: the next page reads the whole commit again, and drops what has come. To cut by the hash that
places a record would have needed no new cursor, but the records of one partition share that. A caller who had raised its library's
limit must now say so, or gets such a commit in parts. Before data format 5 nothing is divided, since old nodes cannot read the cursor.

**Test.** `TestEveryProtocolTellsWhatBecameOfLargeWrites`, which had an expected failure, and `TestPagesFitTheirCallerAndHaveEachChangeOnce`.
