# Where every node stalls

**The problem.** On [24 rented machines](../cluster/machines-format-6.md) calls failed in spells long before the machines were full. Nodes called themselves sick 40 times in 130 s, and took 413 detours round no broken link.
On 75 machines it was 323 spells and 1,843 detours in nine minutes. Every rule had been tuned on a quiet machine, where a stall of 40 ms means that something has broken.

**What the hosts do.** The 75 recorded their stolen time every 2 s. Under load the median lost 13%, with spells of 25 to 35% that passed in some seconds. One in six lost 30 to 65% for minutes, and 20 to 35% in the lulls between two loads.
So there are two cases, and the first form of this change, which only added patience, would have made the second worse.

## The causes

| What happened | Why | The cure |
|---|---|---|
| Detours | A node that has stood still finds a search and the direct probe in its sockets, and the first answer won. | A first answer by way of others shows only that the node runs. The link then has one more tick, and the path must answer again. Among noise both waits are 0.4 s. |
| Elections | Each peer's timeout was learnt from its own stalls, and a report from a partner put it back to 39 ms. | Among noise no heartbeat is fast, and the timeout is twice any peer's longest gap, from 350 ms to 1 s. |
| Sickness in turn | A second of slowness was compared with the better peer's mean. | Among noise it takes 24 windows of 32. |
| Robbed nodes led on | The limit was four times the better peer's stolen time plus 15%, which is 55% beside 10%. | Among noise it is that peer's plus 30%, on a mean of 1.6 s. |
| They took their shards back in each lull | A rest lasted 3 s. | It lasts 30 s among noise. |
| A second robbed node got half of the first's shards | Only one of three may be sick. | It says that it is not ready, and a sick node passes over such a voter. |
| Writes refused for `index_behind` | An index's grace lasted 2 s from the first backlog of a spell, and a spell ended only after 2 s without any. Under noise it never ended. | The grace is used up only while there is a backlog, and is earned back in between. |

**Noise** is a loss of 2% at the median of a node and its peers, by stolen time and by timers that are 20 ms late. So one slow node makes none.

| Option | Verdict |
|---|---|
| Compare with the peers' upper decile instead of their mean | Not built. The spells themselves must be left out of that, or one illness hides the next, and then it says little. |
| Longer timers everywhere | Not built. A failover on a quiet machine would take 350 ms again. |
| **Two sets of timers, chosen by measured noise** | Kept. It takes 2 to 10 s to learn, and nodes may err until then. |

## Measured

`bench/noisy.py` stops each node at random for a seventh of its time. One lane each, on six CPUs of a busy machine, one run each, before the rules for robbed nodes, which no stop can trigger.

| | Sick | Detours | Peers missed | Failed calls | Pages' p99, ms | Slowest write's p99 |
|---|--:|--:|--:|--:|--:|--:|
| 12 nodes, 5,000 a second, 60 s: before | 31 | 85 | 143 | 0 | 164 | 315 |
| without the change to the grace | 0 | 0 | 0 | 115 | 154 | 514 |
| after | 4 | 0 | 13 | 0 | 175 | 430 |
| 6 nodes, 14,000 a second, 40 s: before | 2 | 37 | 61 | 480 | 475 | 1,171 |
| after | 1 | 0 | 9 | 0 | 252 | 844 |

The counts include the seconds of learning. **The price** shows in the light run: with CPU to spare, an election at each stall gave writes a shorter tail than waiting does. And among noise a frozen leader is missed only after 0.35 to 1 s.

**The first version overlooked a starved node.** In a worst hour whose host withheld a tenth of the CPU, the node with a fifth of its CPU was found sick only after 41 s, and 98,000 calls failed meanwhile.
The quick rule for late lanes was off among noise. We also take it that its own fifth and the stolen tenth made it count as busy. Lanes that stay 100 ms behind for a second now suffice, whatever is stolen. That was not run on such a host again.

In the simulation, three noisy nodes moved 17 leaders in 20 s without these rules, and none with them. The rules for robbed nodes have only tests of the monitor and the policy, with the machines' levels.
