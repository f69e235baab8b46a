# How changes reach an index

**The problem.** Quillmart has 17,760 pairs of a base shard and an index shard, and each pair carries about five changes a second.
Three things must cross each pair: changes, soon; proof of being current, for lag and leases; and the index's checkpoint, for trimming.

| Option | Messages for a change | A match is visible after | |
|---|---|---|---|
| Poll | none of its own | half the interval. 50 ms would be 355,000 fetches a second | Not built: the arithmetic is enough. |
| Long poll | two, and a confirmation round | one hop | Not built, for the same reason. |
| **A fetch is also a subscription** | one | one hop | Kept. |

An index shard fetches from each source twice a second. The answer is confirmed, so it proves how current the shard is and may grant
a lease. Until the next fetch the source pushes each change as it commits. Every feed names the LSN that it follows, so the index
sees any gap, and fetches again. In steady state the change log is never read. The index shard still owns its checkpoint and its pace,
which is why the design suggests pulling.

The cost: reported lag is the age of the last proof, so it reads up to 500 ms when the truth is 2 ms.

**Showing a change before it is logged.** At first a query saw a change once the index shard had replicated it. That made each change
a Raft entry of its own at low load, kept each leave mark alive for one more commit, and made token holders wait for a sync. But a
change is committed at its source before it is sent. Now the leader shows it at once (`index/shown.go`), and logs it at the next
tick, in a batch. If that leader fails, its successor fetches again from the logged checkpoint, and has neither lease nor
proof until it has. Unique indexes still show only what is logged, since claims are judged at apply.

**Claims in order.** The design lets two writes that block each other abort and retry. A write has at most one value in each unique index, so
claiming in the order of the builds makes a cycle impossible, and that code does not exist. A table with k unique indexes pays k round trips.

**What went wrong.**
- All of a node's index shards refreshed all their sources at the same moment: 2,400 fetches in one turn of a lane. See [scale](../cluster/scale.md).
- Backlog was measured as time in the queue, so a leader that had lost its majority for half a second reported overload afterwards, and an
  idle cluster refused writes ([bugs](../bugs/how-they-were-found.md)).
- Dropping a build let base shards stop marking while its shards still held leases. We saw this while writing the lease, and the removal now
  waits for them to lapse. The design's rule 6.6 does not say so.
