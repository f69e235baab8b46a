# Runs of minutes

**The problem.** [Runs of 6 s](data-path-runs.md) held the limits at 100,000 operations a second. The first run of three minutes, at 110,000 on an idle machine (1ed7a5ee), refused writes from its 38th second, and more as it went on.
A sign-up's p99 was 13 to 25 ms in calm seconds, and 40 to 150 in about a third of them. A second run refused from its first seconds. Other work spoiled the end of both.

## What a trace showed

These are from 10 s of one node of seven CPUs, after a minute at 110,000.

- **A collection marks for 60 to 170 ms,** and came every five seconds or so. It follows about a million objects of many kinds, and none has over an eighth of them. The loops' write barriers cost a third as much as the marking, and the sweep as much again.
  A loop that is 80% busy falls behind meanwhile. That is a few percent of the time, so it decides the p99.
- **Refusals outlasted their cause by seconds.** Four ticks of 8 ms began them. They then went on until the *average* wait was under 2 ms, which a busy lane's hardly is.
- **The busiest loop** had a third more work than the least busy: see [busiest-lane](busiest-lane.md).
- **The disk** took 250 to 400 MB a second, of which the three logs were 140. A sync took 0.7 ms on average, and 16 at most. So flushes were the lesser cause, and our guess about them was mostly wrong. [write-amplification](../storage/write-amplification.md) has what was done there.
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

## A minute at 150,000, and how many lanes

1431c488 on 32 cores, with three nodes of seven CPUs, in turn. The host's share is how long our CPUs waited for it in each run of about 80 s.

| Lanes | The host's share, s | Slower lookup's p99, ms | Slowest write's | Writes refused | Nodes, µs |
|--:|--:|--:|--:|--:|--:|
| 5 | 141, 65, 2.7 | 8.7, 3.6, 2.8 | refused, 73, 70 | 107,917; 3,186; 5,669 | 101, 95, 96 |
| **6** | 113, 18, 1.1 | 4.8, 3.3, 2.0 | 82, 156, 40 | 710; 0; 0 | 102, 103, 101 |

The host grew quieter from run to run, which favours the second row. But five lanes refused writes even when it was quiet, so a node now has four lanes for five cores, and not three for four.

**No run held the writes' limit.** In the quietest, a sign-up's p99 was 12 to 25 ms in most seconds, and about 100 in six of the sixty. That is about how often the three nodes collect, though we did not match the times.

## Before and after

Three runs in turn on 32 cores, each version under its own generator. No answer was wrong. Waits are p99s in ms.

    ledgerline bench sweep --nodes 3 --generator-cpus 11 --rates 120000 --duration 60s --warmup 3s
    ledgerline bench sweep --nodes 3 --generator-cpus 8 --blocking --rates 12000,30000 --duration 6s --warmup 2s --audit=false

| Offered | | Slower lookup | Slowest write | Nodes, µs | Runs that held |
|--:|---|--:|--:|--:|--:|
| 120,000 for a minute | 1ed7a5ee | 6.9, 4.7, 2.4 | 61, 50, 28 | 118, 114, 105 | 0 |
| | bf19c8ea | 2.7, 1.4, 1.6 | 37, 20, 29 | 120, 112, 115 | 1 |
| 30,000 | 1ed7a5ee | 1.2, 1.4, 1.3 | 7.9, 7.6, 7.8 | 262, 259, 256 | 3 |
| | bf19c8ea | 1.3, 0.9, 1.1 | 7.2, 6.3, 7.0 | 248, 238, 243 | 3 |
| 12,000 | 1ed7a5ee | 2.1, 1.2, 1.9 | 7.2, 7.2, 7.7 | 452, 468, 445 | 3 |
| | bf19c8ea | 1.0, 1.1, 1.2 | 9.4, 7.1, 6.7 | 467, 432, 446 | 3 |

Our CPUs waited for the host for 37, 16 and 1.2 s in the older version's runs, and for 21, 1.8 and 4.8 in the newer's. Part of the gain is the generator's: at 120,000 it sent 0.4 ms late, and not 0.8 to 1.5.

**The tails are shorter, and an operation is no cheaper.** The sixth lane, the hurried commits and the larger heap cost about what the other work saved. The three nodes' peak memory rose from 13 GB to 21 to 24.
Between spikes a sign-up now takes 10 to 18 ms. But the spikes, which come about as often as collections, have grown from about 60 ms to 85, and they decide the p99. They are the next thing to remove.

**By HTTP** the lookups have such spikes too. One node of six CPUs at 20,000 a second answered them in 2 to 15 ms in most seconds, and in 30 to 60 in one or two seconds of eight.
That was so with 6 to 16 processors, and with two lanes or five (seven runs of 8 s, on a busy machine). In a trace, calls were runnable for 1 ms on average while the CPUs were 40% idle.

## Ten minutes

**Neither of our two runs of ten minutes held the limits.** Both were on an otherwise idle machine of 32 cores, whose host has other tenants and takes unused memory back. No answer was wrong, and both audits passed.

    ledgerline bench sweep --rates RATE --duration 600s --seconds

| | Offered | Answered | Writes refused | Slower lookup's p99, ms | Floor's p99 | Nodes, µs | Generator, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4f2335ca | 130,000 | 117,500 | 15% | 171, nearly all of it the generator's lateness | 8.3 | 148 | 70 |
| 6d9b5984, 100 minutes later | 100,000 | 97,100 | 4.8% | 18 | 6.1 | 174 | 80 |

[slow-cpus](slow-cpus.md) and [collections](collections.md) trace the first. The second refused under 1% of the writes for four minutes, with lookups at 11 to 12 ms, and about a tenth in the last three.
Its cost rose from 159 µs to 189, as the data grew from 1.3 million records to 15 million.

The second looked like a regression, so we ran both versions under one generator straight afterwards, once each for 40 s at 100,000. The older answered 97,600 at 168 µs, and the newer 95,700 at 163. Both refused writes.
The newer's lookups were the worse, at 50 ms against 13, but its generator was 37 ms late. So **the machine had become slower**: the generator took 79 and 82 µs, where a quiet host gives 60 at that rate.
On another machine, a version between the two refused nothing in 160 s at 130,000, at 124 µs. Its lookups had a p99 of 4.7 ms, and its writes 76.

**What limits it.** Three quarters of the nodes' CPU is the loops, and [their profile is flat](cache-misses.md): a quarter is the kernel's sockets, and no function of ours has 3%.
Flushes and compactions add an eighth once a run is long. So at 100,000 a second and above a loop has little time to spare, and whatever takes a third of it for a moment sets the tail.
