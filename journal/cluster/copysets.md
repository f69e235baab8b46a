# Copysets

## The problem

Replicas were scattered on purpose ([placement](placement.md)), so that a failure would fall on many nodes. But then a node of 27 replicates over 18 links,
and each link has too few messages to fill a packet. In a store that only sends the main job's messages, fixed triples, a short window on each link and lazy pushes together halved the packets.

## The options

All four are in f424ec8, where `LEDGERLINE_PLACEMENT` chooses among them. Each keeps an even spread as the rule, and they differ in what they do with the freedom that is left.

- **Scattered:** prefer the nodes that share least with the shard's other nodes.
- **A few triples:** prefer existing links once a node has four. Evenness makes that about six.
- **Greedy:** prefer the nodes that share most. A node that must give picks the shard whose move saves most, and waits for it if it is moving already.
- **Copysets:** the same, but the nodes are first divided into threes, and strays are brought home by exchanges. Chosen.

The planner, with 380 shards on 27 nodes in three zones. Each cell has the links of the mean node, and then the copies made.

| | At first | One node more | Three more at once | Those drained | One lost | It returns | Grown to 81 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Scattered | 18 | 18.6, 38 | 20, 114 | 18, 114 | 17.3, 43 | 18, 42 | 29.2, 780 |
| A few triples | 6.4 | 6.9, 38 | 7.9, 114 | 9.3, 116 | 7.4, 43 | 7.6, 42 | 8.1, 782 |
| Greedy | 2 | 3.2, 38 | 3.7, 115 | 5.8, 116 | 3.2, 42 | 2.6, 42 | 7.4, 789 |
| Copysets | 2 | 3.2, 38 | 2, 139 | 2, 179 | 3.2, 43 | 2, 48 | 2, 948 |

Greedy is perfect on a new cluster and decays with every change: new nodes fill at the same time, and each takes up with whoever it meets first. Copysets stay at two links, and pay
up to 60% more copies when several nodes change at once. Other sizes at first: 2 links with 9 and 81 nodes, 3.4 with 10 in three zones, 4.8 with 10 in one, and 4.7 with 20 in five.
A node that is left over takes a little from everyone, so it alone is scattered. The dearest cases form or break a copyset where zones leave much freedom: a 21st node in five zones
cost 201 copies for its share of 54, and the loss of one of 10 nodes in one zone 425 for 114. Finding nothing to do at 900 nodes takes about 3 ms, where it took 1.1.

## What it costs

Nine processes in one zone on 8 shared cores of a machine whose load was 30 to 70, so the tails are noisy. Runs were in turn or side by side.

| | Scattered | A few triples | Copysets |
|---|--:|--:|--:|
| From a node's being declared away until all is whole (600,000 records, in memory), s | 2.2, 3.0 | 2.9 | 4.0, 4.0 |
| `failover` at 3,000 to 5,000 a second, a page's p99 in the second of a kill, ms: median and range of 14 | 58 (7–161) | 191, one run | 70 (9–190) |
| The same for a freeze | 99 (13–860) | 297, one run | 131 (28–3,686) |
| Of those 28, seconds in which writes were refused | 0 | | 4 |
| `slow` at 4,000 a second, the worst illness's lookup p99 over the calm one, two runs | 3.3, 5.1 | | 1.6, 2.8 |

So **a failure is heavier**: two nodes take over all of a dead one's shards, and two send all of its copies. In two of the four seconds with refusals, the 3,686 ms among them, the machine
was overloaded before the fault. No request failed in `slow`. Sickness is now judged against two peers, and that needed no change. What is gained besides packets is that
two failures stop a shard only if they are in one copyset, though they then stop more.

## What went wrong

- With two peers a node no longer heard of most deaths, and each call to a dead leader waited 100 ms before it asked another replica. A page's p99 after a kill was 109 and 143 ms.
  Now a broken connection makes any node suspect for a second. Watching it instead would keep itself going, since each heartbeat is a dial that fails.
- Exchanges were first allowed wherever they made shards share more. Five nodes, which need every link whatever is done, then copied 45% more for nothing. Now they are made only between whole copysets.
- When a heavy node waited for a shard, lighter ones gave instead, and had to get it back. Growing from 9 to 27 took 1,163 copies, and 800 once they waited too.
- Copysets are read from where the shards are, and not stored, so an exchange must also gain by a measure that does not depend on them, or moves might not end.
  A few strays can therefore stay, each on a link of its own: growing from 81 to 243 nodes left 16.

One Raft group for each triple was not built.
