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
