# One policy for leaders, and quicker failovers

**The problem.** [The worst hour on one machine](worst-hour-on-one-machine.md) had a lookup p99 of 418 to 758 ms after its cut, and a slowest lookup of 144 to 324 ms after a kill or a freeze.
And four things moved leaders, each by its own sensor and timer: sickness with its rests, ceding, the hand-back to the preferred leader, and the catalog's record of loads. Three expected failures came of that.
A shard that slowed every leader moved 18 to 23 times in 30 s, a slow node got everything back after five minutes, and slow reads counted for nothing. Ceding was off at round trips under 1 ms.

## Missing a peer

Nine nodes on four CPUs, at 4,000 operations a second, showed the cut's tail too: pages took up to 946 ms, though the elections were over after 0.3 s. The log of slow calls put the time in calls between shards.
Nodes outside the copyset found out shard by shard, and each late answer lengthened their patience for the next.

| Change | The slowest sign-up after a freeze, six simulated nodes |
|---|--:|
| Missed after about 50 ms instead of 140 | 152 ms |
| And the counterparts are told | 43 ms |

- The report goes only to counterparts, to which a busy node has links open anyway, and only from a busy node. After a power cut it would otherwise dial everybody.
- A shorter timeout alone blames peers for a stall of the host, since the timer fires before the socket is read. Hence the second look.
- Gaps used to be forgotten at 1 ms in 100, so one of 60 ms was gone in 4 s. With a floor of 40 ms that would let every such stall cause elections. They now halve in 30 s.
  **The price:** for a minute or two after a long gap, such as a partition's, a peer is missed as slowly as before. And the first stall of over 50 ms on a quiet host does cause elections.

## The policy

[The rules](../../docs/design-cluster.md#who-leads) are in `replication/leadership`. `replica/handover.go` is the only caller of Raft's transfer.

| Option | Verdict |
|---|---|
| One controller for each copyset, which lowers the sum of squared utilisations | Not built. A lane batches more as it gets busier, so its utilisation says little of its capacity. Shards need not lie in copysets either. |
| Each node publishes the share of its preferred shards that it wants | Not built. It cannot shed a dead peer's shards, nor tell a hot shard from an idle one. |
| One number for each lane, its room | Not enough. On a noisy host every lane is late and so has none, and a node with 40 ms of delay could not hand over. |
| **Room and delay for each lane, and each leader decides** (chosen) | A delay counts only against a peer's. Capacity is learnt by failing, and forgotten ever more slowly. |

**The catalog's record of loads stays,** as the source of preferred leaders. The policy acts only on lanes that are late, and lookups suffer from an uneven spread well before that. Clients also need a first guess at each leader.
So the catalog proposes, and begins no hand-over. `liveness` keeps its signs, but no longer decides how long a node goes without leading.

**What failed on the way.**

- A new leader's load reads 0, which fits any room, so a shard that had been given away went straight back. It now stays for 0.5 s.
- Pacing each giving lane is not enough for a node with few shards: four lanes gave one each at the same instant. So shards also take turns by their ids.
- Those turns first counted from when the node was ready. If something else held the shards up for longer, they all came together. Only time in which a shard could have gone counts now.
- We meant to stop a node from refusing while it looked slow. [Admission's patience](one-scheduler.md) came first, and does that.

The shard that slows every leader now moves twice at most, at both delays. Reads are timed only to a tick, so quicker ones count only once they queue.
