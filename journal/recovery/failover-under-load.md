# Failover near capacity

**The goal.** At 80% of capacity, in the 10 s after a node is killed or frozen, the lookups' p99 stays within twice the calm one, and nothing fails. **It is not met on three nodes.**
At 1ed7a5ee and 100,000 operations a second, that p99 was 8 to 130 ms, and up to 21% of one operation failed or took over 250 ms.

**The budget.** A hundredth of the lookups may be slow. One node of three has a third of them, so its shards may be out for 300 ms, if no other lookup suffers at all.
A freeze takes 140 ms to notice, and a kill costs the followers' promise of 125. The requests that have waited then come at once, to two nodes that already do the work of three. Nine nodes have 900 ms.

**How we looked.** Commit 5cc9d064, which only the history keeps, has the generator count slow calls in steps of 50 ms, and has the nodes log when each shard is led, and when each index shard has all its leases.
Small runs had a third of the shards on ten CPUs of a busy machine, where 27,000 a second stands for 80,000. Each figure is one run.

## The causes

Each row has what that cause did by itself in the trace. We did not time the cures one by one.

| What the trace showed | Why | The cure |
|---|---|---|
| Pages waited until 580 ms after a kill | The router took 48 lost leaders at once for a power cut, and paused its probes for 400 ms | That now holds only for shards that have never answered |
| 17 of 63 base shards had no leader for 0.6 to 1.6 s | Pre-votes crossed, since a busy lane is later than the stagger of 15 ms. Each candidate then gave the other the same time to win, and they split again | The first in rank ignores a pre-vote that crosses its own, and the wait has jitter. In the next run the last of 76 elections was won after 67 ms |
| A freeze was noticed after 320 ms | Fast heartbeats ended at 2 ms of lane delay, and the timeout was three times the longest recent gap | 8 ms, twice the gap, and a timer in place of the next tick: 120 to 140 ms in eight runs |
| Survivors refused a tenth of the writes for about 20 s | The burst began refusals, which were then steered by a tighter bound than had begun them | No quota for 2 s after a peer goes down, and a looser bound on the average |
| New index leaders had their leases up to 430 ms after the peer was missed | After 30 ms their pages checked every row, which we think delayed those leases | Pages wait while sources keep answering, for up to 250 ms |
| Lookups took 80 to 120 ms as a node returned | One answer had its leader read 512 KB back from the disk, entry by entry, for many shards in one turn | Parcels of 128 entries, and an eighth of a busy lane's time: 5 ms in a quieter run at a lower rate |
| 27,000 writes were refused as a node returned | Probably because all shards were off the fast path together | Four followers at a time for each lane |

On the way we found [a hand-over that had an index rebuilt](../bugs/bug-hand-over-rebuilds-an-index.md). A node that was being rebuilt also made its loaded peers look sick, so one that is catching up now tells no levels.

## On 32 cores

These runs are of 5cc9d064, which lacks the fifth and the last cure. The ratio is the highest of the three lookups' p99s against its own calm one, which had only 3 s. No answer was wrong.

| Nodes, mix and rate | Fault | Ratio | Failed | At the return: ratio | Failed |
|---|---|--:|--:|--:|--:|
| 3, usual, 100,000 | kill | 4.9 | 61 | 1.9 | 27,000 |
| | freeze | 16 | 134 | 2.7 | 4,100 |
| 9, usual, 70,000 | freeze | void | 0 | void | 20 |
| 3, 90% writes, 65,000 | freeze | 6.4 | 0 | | |
| 3, 95% accounts, 70,000 | kill | 2.6 | 0 | | |
| 3, 90% lookups, 140,000 | freeze | 56 | 0 | | |

The host stalled in the calm seconds of the nine nodes. There about 0.6% of the pages took over 3.5 ms, against a usual p99 of 1.4, so that run was near the goal. The other mixes' capacities were not measured, and their rates are guesses.
In every run the second after the fault's own was calm again, at 1.2 to 3 ms. Pages were slow for 0.2 to 0.8 s, and the ratio leaps once that is over a hundredth of them.

With all the cures, one small run at 27,000 had a ratio of 1.3 after a kill and 2.1 after the return, against a noisy calm of 4.6 ms. Nothing failed in it, where 41,000 calls had failed in the first run.
Another had 2.9 after a freeze, and nothing failed then. But after the thaw the ratio was 3.6, and 2,074 writes were refused, the first of them by an index's back-pressure. We did not trace that.

## What is left

A profile of the first 100 ms after the elections is flat: fetches are 6% of it, and cold top-N caches 3%. The rest is the ordinary work of the requests that have waited.
Lookups get at most half of a lane while it has a backlog, which probably explains the last row. Shorter promises and timeouts would gain about 30 ms, and move leaders at shorter pauses. We did not try either.

**Wrong guesses.** That scanning the change logs for 9,600 new subscriptions would be most of the burst. That the log kept for the dead node, or cold caches, would matter. None of these showed.

**A bug that the parcels brought.** Their first form kept old entries from Raft also when it replayed the fast path, which can hold 256. The lane then spun for ever. Our runs and schedules missed that, and a review found it.
