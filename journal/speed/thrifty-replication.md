# Sparing the third replica

**The problem.** With [slowed clocks](slow-clocks.md), 24 nodes of six lanes sent 6.66 packets for each operation at 200,000 a second. Barriers took 2.02 of them, and
appends with their answers 1.94. Half of both went to a follower whose answer nobody waited for. An earlier count had 4.1, but that was with leaders' leases, which [are gone](lookups-without-a-lease.md).

| Option | Verdict |
|---|---|
| Give the third's appends 20 ms of patience at the link | Tried before: 12 to 16% fewer packets, no less CPU, and 27% more syncs. The messages stay as many, and a packet that waits cannot be called back when the second is late. |
| **Hold the entries at the leader, and send several in one message** | Chosen. It saves messages too, and the leader can end it at any moment. |
| One second for all of a node's shards | More shared packets, but that node would win every election when the leader dies. |
| Ask the third nothing in a round, with a timer for when the second is late | A timer for each round, and the third's clock would go stale. |
| **Give the third's round 2 ms of patience** | Chosen. On a quiet link nothing waits, and where packets leave anyway, as among three nodes, nothing changes. |

**When the second is late.** Ten times a second both followers get a question at once, so the leader knows what it would wait without thrift. Twice that is late.
At first a late follower stayed late until it had answered the latest question, which on a hot lane is never. Now a late answer is followed by twice its time of doubt.

In the simulation, with a write and a get in each millisecond, the slowest write took 1.46 ms. With the second frozen, killed, on a slow disk or behind a slow link it took
1.73 to 1.87, and the slowest get went from 0.45 to at most 0.66. Elections after a kill took 1 to 2 ms in five seeds of six and 16 in one, with thrift and without.

**What it gave,** one run each, on 24 nodes:

| For each operation | Before | After |
|---|--:|--:|
| Packets of appends and their answers | 1.94 | 1.17 |
| Packets of rounds | 2.02 | 1.38 |
| All packets | 6.66 | 5.25 |
| Messages between nodes | 4.51 | 3.43 |
| Syncs | 0.22 | 0.22 |
| The nodes' CPU, µs, which slow clocks inflate | 392 | 325 |
| A create's median and p99, ms | 1.3, 2.4 | 1.4, 2.6 |
| A page's | 0.3, 0.8 | 0.3, 1.2 |

The waits are by the slow clock, on shared cores, and say little. But the tails do grow: a call no longer gets the better of two followers.

## Where the packets stand

With [floors](../indexes/floors.md) too, one run each. The goals were 3.2 packets on 24 nodes and 4.5 on 900, and no lane above 70% at 1,000,000. **All three are missed.**

| Nodes × lanes | Rate | Packets | Clients' | Rounds | Appends | The busiest lane, priced | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24 × 6 | 200,000 | 5.00 | 2.01 | 1.25 | 1.16 | 38% | 8,450 |
| 900 × 1 | 200,000 | 6.04 | 2.00 | 1.61 | 1.48 | 34% | 119,447 |
| 99 × 3 | 1,000,000 | 3.99 | 1.98 | 0.71 | 0.70 | 104%, then 83% | 14,671 |

The goals came from counts with leaders' leases. Without those, a lookup that has its round to itself takes four packets, and a write alone in its entry four, so about 4.3 is the least until requests wait for each other. We did not make them wait.

At 1,000,000 the busiest lanes are those of the 16 shards of `by_email`, each with 13,000 logins a second. The first also had a busy merchant. The top merchant's lane is no longer among them. Real lanes that busy
would share their rounds, which slow clocks do not show, and automatic resharding was off.

**Connections** were 200,780 on 900 nodes. Now only a shard's leader and its successor keep links open, which makes at most 53,000 for Quillmart's layout. The count above also has the clients', and all that
the load and the builds had opened, since an idle link stays for a minute and the run was shorter. We did not count them apart.

**520 of the 900 nodes served next to no client,** as before: 380 shards have 380 leaders. In such a cluster relays now run on followers, but this load has none.
