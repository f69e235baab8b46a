# A cursor of many positions exhausted a node's memory

**Found by** the test of rights and limits. Thirty calls with a forged cursor took nodes of 256 MiB past 1 GiB.

**Cause.** A call was started for each position, before any was charged.

**Fix.** Calls are charged before they start, at 8 KB each, and at most eight go to one shard at a time.

**Test.** `TestACursorOfManyPositionsMakesFewCallsAtATime`.

**Cost.** A reader of many shards is charged twice as much as before.
