# The queues of a node's index shards had no common bound

**Who found it.** A reading of what the documents admit.

**How it showed.** Sixteen queues took 512 MiB in a unit test. It was not staged on real nodes.

**Cause.** Each leader dropped feeds only beyond 32 MiB of its own.

**Fix.** The queues share an eighth of `--memory` by the rule of package quota, with each shard as an account
(`ingest/memory.go`). An adopted request gives the bytes back when a term ends. A queue of under 32 KiB takes no lock, and always
takes another feed, so no shard starves. Equal shares were turned down, since they would drop the bursts of one busy shard. The
cost is that a shard beside full queues drops feeds sooner, and fetches them 100 ms later. The count is of encoded bytes, and the
heap holds a few copies of those, so `--memory` is still no hard bound.

**Test.** `TestTheQueuesOfANodesIndexShardsFitItsMemory` and `TestAnIndexShardKeepsToItsNodesMemoryAndGivesItBack`. Both failed
without the rule.
