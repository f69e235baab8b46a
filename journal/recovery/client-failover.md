# The client judges nodes, not requests, and its calls take turns to find a new leader

**The problem.** When a node freezes, its connections stay open and nothing fails. At Quillmart's peak some 22,000 calls
a second are bound for one node of nine, so by the end of an election about 8,000 are waiting. They must notice soon,
must not flood the replicas that are electing, and a write among them must still take effect once.

**Noticing.** A timeout for each request cannot tell a frozen node from a query that waits for its token. So each link
has one watchdog: a node that owes answers is pinged after 15 ms of silence, and is suspect after 30 ms until it says
anything. A slow request on a live node causes a ping and nothing more. That misses a leader that is cut off from its
followers but not from us, since it answers pings. For that case a call doubts any leader after 150 ms.

**Asking around.** Followers keep naming the old leader until they miss it themselves, so they have to be asked again and
again. Against three scripted nodes, with 2,000 reads waiting on one shard for 350 ms (three runs, on a shared machine):

| | Extra requests | From the election to the last answer |
|---|---|---|
| Each call asks for itself, every 5 to 25 ms | 8,600 to 19,400 | 37 to 392 ms |
| One call of the shard asks every 5 to 25 ms, and its news wakes all | 39 to 48 | 29 to 30 ms |

We keep the second. The turn comes back after a pause, not when its holder has an answer: a follower may park that
request for seconds, and then nobody else would ask. A lookup in a unique index needs no turn, since any replica answers a hit.

**Result.** Nine nodes and 300 shards on one machine, whose 32 cores had a load of about 55 from other work; 3,000 writes a
second on a fixed schedule; each node struck once (`go test ./test/client -run - -bench Failover -benchtime 9x -v`).

| | The longest wait of any write | Goal |
|---|---|---|
| No fault | 5 to 37 ms | |
| Killed | 10 to 39 ms | 300 ms |
| Frozen | 324 to 395 ms | 1 s |

No write failed. The frozen case is mostly the time that the nodes take to miss one another.

**Cost.** A call runs on its caller's goroutine with a pooled timer, and is serialized straight into its node's next batch.
`BenchmarkCallCost` counts the whole process, its own pacing included: 19 to 26 µs of CPU for each read at 200,000 a second,
and 63 to 87 µs at 12,000, where batches are small. We had aimed at 15 µs. The profile at 200,000 is flat: 32% in the call
itself, 18% in the scheduler, 33% in the streams and their sockets, 12% in the benchmark. Holding requests back to fill
batches was not tried, because it would add to every lookup's wait.

**Sessions.** A session that has written to 270 shards sends 270 positions with every query. It once named only the last
five seconds' writes, and took the reply's lag for proof of the older ones. That was [bug 22](../bugs/bug-22-session-drops-old-tokens.md).

A client that can reach a shard's followers but not its leader takes a [detour](detours.md). The search has since moved into the [router](../speed/routing.md).
