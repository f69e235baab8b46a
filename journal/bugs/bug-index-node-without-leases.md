# An index node that had lost its leases never recovered

It was found and first mended in [the refused work](../code/refused-work.md).

**How it showed.** A zone of 300 machines was cut off at 100,000 operations a second. The elections were over in a second, but 8% of all requests went on failing. One index node had made 631,747 reads at base shards, where the others had made under 16,000.

**The cause.** A page whose sources have granted no lease checks each of its rows, which is fifty times its usual work. So a busy node that missed a few renewals was too busy ever to make one.

**The fix.** Such pages take turns (`query/unleased.go`). At most four pages of a shard check more than eight rows at once, and identical queries share one. A page that waits starts afresh, so it has nothing to check if the leases are back.
A turn ends after 50 ms, so that a source which is down holds up nobody else. Longer leases would hold writes up for longer beside a dead index shard.

**The test** is `TestPagesWithoutLeasesTakeTurnsAndThoseThatWaitCheckNothing`. On the refused code, two further cuts failed 0 and 3 requests instead of 101,505. That has not been run again.

**The cost.** While many leases are missing, a shard makes at most four wide pages for each round of checks: some hundreds a second, and 80 if they all wait for a source that is down.

Those turns bounded too little, and [a gate for each lane](../cluster/work-does-not-grow-with-the-wait.md) has replaced them.
