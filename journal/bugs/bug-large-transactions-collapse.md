# Large transactions collapsed the cluster (partly open)

**Found by** an outside test, on three nodes of one CPU with 270 and 64 shards. Its transactions had 20 records each, and shared none.

**How it showed.** At three times the capacity a fifth of it committed, and the index was 5 s behind. At 65%, a pause of one node for 1.5 s often left the cluster so for good.

**Cause,** by reading. Admission counted a transaction as one request, and never refuses while 64 are open. Those are 1,280 branches at each lane, whose rounds then outlast their 250 to 500 ms.
A round that times out is aborted, and the next attempt visits its shards one at a time, through the same queues.

**Fix.** A lane that has had a queue within half a second takes no transaction of over four parts while it has 256 such parts open. A lane that keeps up has no such bound,
since its transactions may only be waiting for a slow network or a shard that is down.

**Runs.** The machine had a load of 60 to 160 on 32 CPUs, which stalled the nodes and the caller by itself, so these say little. With a pause, the cluster never stayed down in four runs, of which one passed the script,
and was still down or far behind at the end of one of two runs before. Under a crowd it was back at its usual load at the end in three runs, against none of three before. A fourth measured a capacity of 2, and is void.

**Still open.** No run under a crowd passed: the index was 3 to 9 s behind at times. In one, next to nothing committed for 8 s while transactions were still taken, perhaps since the slow lane was not the home's.
The attempt after a timeout still goes one shard at a time, which keeps a dead shard from holding others' records. To scale a round's time by the last rounds was not tried.

**Cost.** Callers with many large transactions at once are refused sooner on a busy node.

**Test.** `TestALaneWithAQueueTakesLargeTransactionsByTheirParts` failed without it. `TestALargeTransactionBehindLongQueuesCommitsOrIsRefused` is an expected failure for the timeouts. The lag has no test, since the simulation has no limit of CPU.
