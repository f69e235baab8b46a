# A node that freezes, and one that returns

**The problem.** A killed node costs next to nothing: its connections close, and in `bench failover` at 48,000 a second the worst second's p99 was 8 ms.
A frozen one is missed only after 350 ms of silence, and the worst second was 350 ms. That touched 0.5% of the next ten seconds' operations with 9 nodes,
which is just under the p99. With 3 or 5 nodes it would be in it.

| Option | |
|---|---|
| Read from a quorum of followers, without the leader | Not built. Leases, lag and unlogged changes live in the leader's memory, so a page from followers would need every row checked, just when a ninth of the base leaders are away. |
| Beat faster everywhere | Not built. Idle packets are what a large cluster can least afford ([scale](../cluster/scale.md)), and a starved machine would hold elections all day. |
| **Beat briskly only when busy** (chosen) | Worst second 350 → 122 ms, and nothing over 250 ms (one run each). |

A busy node that keeps up beats every 25 ms, in frames that go anyway, and says so. Its peers then wait 140 ms, or three times the longest gap that they
have lately seen (`liveness/brisk.go`). A node that is behind beats as usual, so overload starts no elections. The price: the first pause of a busy node
that is over 140 ms, but under 350, now moves its leaders.

**The return was worse than the fault.** While checking for false alarms we saw many, after the frozen node had been thawed. No scenario had measured that.
Thawed after 10 s, at 48,000 a second, it stalled the whole cluster for 3 s, with 40,000 errors.

- *Wrong guess:* that leadership went back too early, to a node that was still applying. Waiting for its backlog to clear changed nothing. We kept that,
  and hand leaders back over a second instead of at once, but have no figure for either.
- *The cause,* from a profile of a healthy node: half of its time was spent encoding entries. The thawed node answered the heartbeats that had queued, some 80 for each shard.
  For a follower that is behind, Raft sends a full message for each answer: 80 × 256 KB × 85 shards.
- *The fix:* Raft sees at most two such answers a tick, and has 512 KB in flight for a follower instead of 2 MB.

Afterwards the worst second of a thaw had a login p99 of 11 ms, and that of a restart 10 ms, with no errors (one run each, 260,000 records).
The smaller window bounds one shard's writes to 512 KB for each round trip, which would matter between regions.

## A node that is stopped hangs up before it closes its engine

A SIGTERM under load held some request for 150 to 360 ms, though the hand-over itself was quick. We suspected the hand-over's election and the followers' promises, and it was neither.
A trace of the slow calls showed marks and row checks that were sent to the stopped node, by callers that had not yet learned of the new leader. The node had stopped answering, but its links stayed open for the
100 to 310 ms in which it closed its engine. So to its peers it was frozen, not dead. It now hangs up first.

`bench failover --faults stop`, five times, at 3,000 a second, with 64 clients and 100,000 orders, on five cores of a machine whose load average was about 40. Each figure is one stop's slowest call, in ms.

| | Lookups before | After | Writes before | After |
|---|---|---|---|---|
| 3 nodes | 62, 40, 64, 94, 48 | 67, 31, 62, 47, 113 | 232, 75, 85, failed, 165 | 80, 38, 88, 68, 207 |
| 6 nodes | 258, 32, 43, 307, 188 | 12, 53, 52, 15, 35 | failed, 70, 49, 287, 223 | 37, 57, 48, 40, 31 |

The 207 ms was not traced. With three nodes, a third of all shards are handed over in one tick.
