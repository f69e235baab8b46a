# A client that reached no replica of a shard was not served

**How it showed.** The Go client was cut off from a shard's three nodes, and reached two others, which reached those. Its calls to that shard failed for as long as the cut lasted.

**Cause.** It went round a broken link only by way of a replica that named the leader. Any node can forward a try, but none was asked to.

**Fix.** Once a call has found every replica out of reach for about half a second, it is sent to them by way of other nodes, chosen at random (`goRound` in `router/forward.go`).
A way that brings an answer is kept for later calls. One that brings none lapses after a second.

**Tests.** `TestAClientThatReachesNoReplicaIsServedByWayOfAnotherNode`, and on real processes `TestAClientIsServedByAShardNoneOfWhoseReplicasItReaches`.

An attack found that the first form of this forwarded every call that waited for a dead shard, which took the memory that live shards needed: 59 of 322 of their writes failed.
A way now carries only probes until a replica has answered by it (`TestTheCallsThatWaitForADeadShardAreNotAllForwarded`), and none failed.

**Cost.** A forwarded write may have arrived. So while all of a shard's nodes are dead, a few of the Go client's writes to it end as `outcome_unknown`, where all were `unavailable`.
