# Writes beyond what the network carries were not refused

**Found by** the test of overload, with each node's sending limited to 100 or 200 Mbit/s, and records of 300 KB.

**How it showed.** No put was `overloaded`. Most timed out, gets of another table failed, and live peers were taken for down 173 times. After a burst at one shard, a tiny put failed for a minute more.

**Cause.** Admission saw only the lane and the disk. A leader logged every write at once, however far replication was behind, and heartbeats waited behind the entries.

**Fix.** Package `drain` tells how long a queue will take, by its recent pace. A fixed age would have refused writes to distant replicas.
- A leader refuses a write if its unapplied entries would take half of that write's time, or 2.5 s. Raft's `MaxUncommittedEntriesSize` stays unset: the fast path goes round it, and its replay bears no dropped proposal.
- It refuses a large write while every majority needs a link with 250 ms to send, and a small one at 1 s. A gateway, and a node that forwards, refuse large writes likewise.
- Part of a large frame excuses its sender's heartbeats, for 2 s at most. Counting every frame would hide a stuck disk.

**What was not enough.** The first reproduction wrote the same records again, which replicate as tiny patches, and passed too soon. These runs have new records: puts that succeeded, and that timed out, in 40 s. Each is one run, on a busy machine.

| With | 96 callers, 200 Mbit/s | 200 callers, 100 Mbit/s | 24 callers, 20 Mbit/s |
|---|--:|--:|--:|
| The leader's rules and the excuse | 846; 468 | not run | 17; 172 |
| The gateway's rule, `TCP_NOTSENT_LOWAT`, and no probes with a large write for 2 s | 990; 338 | 128; 1,333 | 19; 182 |
| Links timed from 64 KB and not 512, with the batch that is being sent | 2,154; 70 | 227; 734 | 36; 193 |
| No bypass of a link that is merely full | 2,216; 10 | 1,104; 136 | 165; 53 |

**What is left.** Live peers were still taken for down 5, 7 and 17 times. At 20 Mbit/s, where one such record takes 120 ms of a node's sending, 12 of 44 gets still timed out.

**Tests.** `TestAnOverloadedQueueStaysShortAndBusy`, `TestALeaderRefusesWritesWhileItsLogIsFarAheadOfItsFollowers`, `TestWritesAreRefusedWhileEveryMajorityNeedsAFullLink`, `TestLargeFramesExcuseLateHeartbeatsForAWhile`, `TestAGatewayRefusesOnlyLargeWritesForALinkThatIsFull`.

**Cost.** A few additions for each write and each frame, and one more sizing of each write where it is dispatched. That was not measured. A large write looks for another leader only after 2 s, unless its leader's node falls silent.
