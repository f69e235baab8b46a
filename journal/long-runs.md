# Runs of minutes

**The problem.** [Runs of 6 s](data-path-runs.md) held the limits at 100,000 operations a second. The first run of three minutes, at 110,000 on an idle machine (1ed7a5ee), refused writes from its 38th second, and more as it went on.
A sign-up's p99 was 13 to 25 ms in calm seconds, and 40 to 150 in about a third of them. A second run refused from its first seconds. Other work spoiled the end of both.

## What a trace showed

These are from 10 s of one node of seven CPUs, after a minute at 110,000.

- **A collection marks for 60 to 170 ms,** and came every five seconds or so. It follows about a million objects of many kinds, and none has over an eighth of them. The loops' write barriers cost a third as much as the marking, and the sweep as much again.
  A loop that is 80% busy falls behind meanwhile. That is a few percent of the time, so it decides the p99.
- **Refusals outlasted their cause by seconds.** Four ticks of 8 ms began them. They then went on until the *average* wait was under 2 ms, which a busy lane's hardly is.
- **The busiest loop** had a third more work than the least busy: see [busiest-lane](busiest-lane.md).
- **The disk** took 250 to 400 MB a second, of which the three logs were 140. A sync took 0.7 ms on average, and 16 at most. So flushes were the lesser cause, and our guess about them was mostly wrong. [write-amplification](write-amplification.md) has what was done there.
- The syncer waited for a processor for 8% of the time. Compactions kept theirs while they rested.

## What we changed

- A busy node works towards one collection in 30 s, and not 10, with up to a third of its memory. It gets there in a few collections. The price is memory, and about 1.5 s of CPU for each GB that a virtual machine touches for the first time.
- A collection begins a second before the runtime would begin it. A node's assists were then 0 to 5 ms of CPU in a collection, where three without it had 0.6, 4.6 and 70. So this removes only the bad cases. It did nothing for the generator, whose assists stayed at about 170 ms.
- Refusals begin after 0.8 s at 8 ms, or 0.2 s at 32, and end at a load that would not have begun them.
- A lane hurries three commands in an interval, and not one. The main job's sign-ups reached the old bound at about 95,000 operations a second.

## What showed no gain

**We could not measure tails on these days.** Both machines' hosts took 1 to 4 of their 32 CPUs away, and every p99 followed that. Ten runs of 30 s with one switch each (0e28d59e) gave sign-ups 64 ms to refusals, in the order of the stolen time and not of the switches.

So e0bd4510 switches eight ideas on and off each second, by a hash of the clock, and fits their effects beside the stolen time. The run on 32 cores was overloaded throughout, and says nothing.
This one had one node of six CPUs at 48,000 a second for 110 s, with its files in memory. The figures are percent.

| | A page's p99 (± 6) | A sign-up's p99 (± 7) | CPU (± 0.7) |
|---|--:|--:|--:|
| Loops at nice −10 | −6 | −5 | −1 |
| The syncer on a locked thread, at nice −10 | 0 | 0 | +1 |
| Four more processors | +5 | +10 | 0 |
| Groups every 3.5 ms, not 2 | −3 | +14 | +1 |
| Cycles twice as long | +3 | −3 | **−3** |
| Every claim and its commit hurried | −2 | **−14** | 0 |
| Six entries in flight, not two | −1 | −2 | 0 |
| A syncer that does not linger | +10 | +5 | 0 |

With one node and no disk, the rows on the syncer and on entries could hardly have shown anything. In 20 s on three small nodes, hurrying cost 4% more CPU and longer cycles saved 8%.
