# Many keys that sent large writes kept out another's (a remainder is open)

**How it showed.** On three nodes of 256 MiB, 100 keys each kept one put of 390 KB open at each node by HTTP, and asked again at once when refused. Of another key's such puts, 82 of 115 failed.
So did half of its gets of large records, and up to 4% of its small calls. Keys that read large records, or stalled their bodies, did the same.

**Cause.** Such a node has room for 17 of these puts. None of the keys [hoards](bug-a-few-keys-take-everything.md), and a call that found no room was refused at once. So what was given back went to whoever asked most often.

**Fix.** The large requests of small accounts fill only half of the pool, and beyond that take turns at a reserve (`quota/queue.go`). The account that has had least goes next.
There is a queue before a body is decoded, one before a shard, and one before a reply is serialized. With only one, nodes that pass requests to each other would wait in a cycle.
A first version gave a body its turn before it was read. Then 100 keys that stalled theirs held each turn for 2 s, and nobody could tell them from others beforehand. So a message is read while it waits.

**Outcome.** A key that sends no more large requests than each of the others gets through is served. One that sends more waits, and is refused after 4 s, as they are. [The attacks](../testing/attack-security.md#large-requests-beside-many-keys) have the figures.

**Tests.** `TestAKeyThatSeldomWritesALargeRecordIsServedBesideAHundredThatAlwaysDo`, `TestSuchAKeyIsServedBesideMoreKeysThanCanWait`, `TestNobodyHoardsATurnWhileItsShardDoesNotAnswer`, and for the protocols `TestALargeCallWaitsForItsTurnAtAFullNode`,
`TestALargeReplyWaitsForItsTurnAtAFullNode`, `TestALargeNativeRequestWaitsForItsTurnAndHoldsUpNoOther` and `TestALargeWriteToALocalShardWaitsForItsTurn`.

**Cost.** A call of up to 32 KiB pays a comparison. At a full node a large one may wait 4 s at each stage, where it was refused at once, and a message that loses its place while it comes in costs its connection.
Requests may hold 2.75 times their pool more, which is 46% of `--memory`, if all three queues are full at once.

## What is left

Only messages take turns. What a shard needs besides, for an update of a large record or for large index entries, and a large reply in the native protocol, is charged on a lane, which cannot wait.
While a crowded pool holds everybody to an equal share, that may be more than a share, and is refused. So are the small calls of an account whose large ones are above its share.
In the attacks that was up to 2% of the other key's large calls, and 0.2% of its small ones. Keys that never give back keep such a write out for as long as they go on.
[Such work now borrows](bug-work-beside-many-keys.md).
