# Garbage, and threads without a CPU

**The problem.** At 100,000 operations a second the lookups' p99 was 13 to 23 ms, while the quietest seconds had 4. We took the spikes for
collections, and meant to cure them by allocating less.

**The measure** is `bench steady` on 3 nodes of 3 CPUs each, with a third of the shards and data and `--memory 7GiB`. At 42,000 a second a node is
nearly as busy as one of nine at 100,000. Other work ran on the machine's other 20 CPUs and on its disk, and equal runs differed by up to a factor of two
in p99. So most options were switched on and off inside one run, every 250 ms or at each collection. Those switches, and the options that lost, were
patches of a few lines, and are not in the repository. Waits are in milliseconds. **None of this was run on nine nodes.**

## What the spikes were

We logged every slow lookup, and what the nodes were doing then (cf2723e, 40,000 a second, two runs of 20 s):

| | Share of the time | Lookups over 10 ms |
|---|--:|--:|
| A node is marking | 3% | 1,075; 1,216 |
| The 80 ms after that, when it sweeps | 7% | 426; 464 |
| A flush or a compaction | 17% | 1,220; 499 |
| Huge pages are being touched | 4% | 113; 258 |
| The generator is marking | 0.3% | 107; 6 |
| None of these | 68% | 19; 36 |

So collections made 50 to 70% of them, but not by their own work. Marking scans only 7 MB, in 25 ms of CPU, and assists were under 1 ms.
But the runtime puts a worker on every idle processor, so up to eight threads want three CPUs, and a trace showed the loop's thread without one for 10 ms.
**All the rows have that one cause.** By the kernel's own trace, threads of three nodes waited over 1 ms for a CPU 1,900 times in 4 s, mostly just
after a wake-up. For 60% of that time another of the node's CPUs was idle.

## What we kept

**1. The loop and the lanes stand in for each other** (`lane/loop.go`, 923a241). A turn is now offered to a lane's goroutine, and the loop takes it back after 150 µs.
A lane reads the sockets when the loop is late. Within one run at 45,000 a second:

| | Login p90 | Login p99 | Sign-up p99 | Cores of a node |
|---|--:|--:|--:|--:|
| As it was | 2.9 | 8.1 | 36 | 1.71 |
| The loop takes turns back | 2.4 | 6.9 | 37 | 1.67 |
| **And lanes poll for a late loop** | 2.2 | 6.2 | 29 | 1.71 |
| And go on driving until it returns (dropped) | 2.2 | 6.4 | 32 | 1.72 |

It does not help when a thread loses its CPU in the middle of a turn.

**2. A node no longer takes itself for larger than its memory** (`budget/cold.go`, a0e091c). We found this by chance, in a profile. The kernel drops a few cached pages even with 100 GB free.
Reading 128 KB of them in a second, mostly for compactions, made a node [warm every read off its lanes](../storage/larger-than-memory.md) for the next ten.
Switched within one run at 42,000, that mode cost 14% more CPU, and took the login's p90 from 2.2 to 5.2 and its p99 from 7.9 to 16. Now the engine's
own reads must also have waited 250 ms in that second; with the data in memory we saw at most 26. We did not repeat the runs with a slow disk.
Letting a warmed lookup overtake writes gained little (p90 4.7), and was dropped.

**3. A busy node works towards one collection in 10 s** (`budget/budget.go`, 9d09259), with up to a quarter of its memory. In 150 s at 40,000 there were 61 collections instead of 110,
and 7,900 lookups over 7 ms during them and their sweeps instead of 17,300. That is one run each, and the second had a busier machine. It cost 1 GB more for each node, and
touching that made 2,500 more such lookups, once. So it pays after a minute or two, and a short run gains nothing.

It grows by 6% at a time, because of what we saw with 1.5 GB from the start: the first four collections took 25 to 66 ms. Over half of that was page faults in the runtime's new
mark bits. From the fifth on, one did no more harm than with 512 MB. That is probably why more headroom had looked worse in [lookups-first](lookups-first.md).

**4. Less garbage** (7071fa2). Raft is lent its messages, rounds are answered in place, and a page's list of rows and the applied commit are reused. By the collector's own log, in two runs each at 33,000 a second,
an operation makes 13.3 and 13.5 KB instead of 16.2 and 16.3. (A profile of a few seconds cannot show that: it counts up to the last collection, and is off by a whole one.)

**5. The loser of a race for an email is told sooner** (`index/unique.go`, edf011a). Even at a light load the sign-ups' p99 was three times their p90. That was not their two commits, but the few that lose a race:
they slept for 5 ms, and then caught up with the winner's shard a second time. Now the winner's change wakes them. Within a run, the p99 went from 11.3 to 9.2 at 15,000 a second,
from 17.7 to 16.0 at 33,000, and from 22 to 24 at 42,000, where other stalls decide it. Telling them before their abort is logged gained nothing at the p99, and was dropped.

## All together

Runs of 30 s at 42,000 a second, in turn. The middle row is the first with only 1 to 4 added. The last also has the engine's changes of that day ([churn](../storage/churn.md)).

| | Login p99 | List p99 | Sign-up p99 | µs/op | Errors |
|---|--:|--:|--:|--:|--:|
| cf2723e | 10.0, 7.1, 10.4 | 8.6, 6.5, 7.3 | 40, 25, 35 | 113, 107, 123 | 0, 0, 86 |
| With 1 to 4 | 8.4, 6.3, 6.4 | 7.4, 5.7, 5.7 | 42, 27, 28 | 119, 108, 110 | 130, 0, 0 |
| edf011a | 5.6, 5.3, 9.7 | 5.0, 4.8, 9.0 | 23, 22, 41 | 105, 107, 122 | 0, 0, 0 |

The lookups' tail is shorter. We could not show a gain in CPU. At 4,000 a second, and at an overload of 70,000, old and new were within the noise in CPU and in answers.

## What did not work

| What we tried | What we saw |
|---|---|
| A patched runtime, with no idle mark workers (before 1) | The median collection made 19 lookups wait over 7 ms, not 57. But no setting does that, and we will not ship a runtime. |
| Goroutines that nap on the idle processors while it marks | 120 against 75. |
| `GOMAXPROCS` 4, 5 or 8, not 6 | 5 was a little better in one run and no better in two. |
| Lanes keep their processors while they wait | 24 against 44 with six processors, and 37 against 46 with five; the means disagreed. A first version stalled every collection. |
| Time slices of 100 to 500 µs for all threads | Better in some runs and worse in others. |
| `SCHED_BATCH` for all threads, so that none is displaced by one that wakes | A third to a half fewer slow lookups while pages are touched. But at 48,000 the same p99 for lookups, and 15 against 13 for creates. |
| `SCHED_IDLE` for the thread that touches pages | 40 to 65% fewer slow lookups for each page. Not kept: on a saturated node it could starve while it holds the address space's lock. |
| Syncs' ends, intents and Raft's messages are urgent too | Sign-up p90 15 to 18 against 21, but the median login 1.6 against 1.3. Lookups come first. |
| A flush every 250 µs within a turn | Worse: sign-up p90 24 against 21. |
| `ownTurns` 120 or 600 µs, not 300 | The median create 2.7 or 4.1 against 3.2; 14% more CPU, or 4% less. |
| `patience` 50 or 500 µs; three lanes | Within the noise. |

**Wrong guesses.** That the caches made marking slow: of about 127,000 live objects, a sixth are Pebble's blocks, a sixth the replicas' copies of their tables, and a seventh our caches.
And that allocation was the lever. Most of what is left is inside Raft, or is the frames themselves.

**What is left.** A collection still makes about half of the lookups that meet it wait over 4 ms. While a heap grows, each huge page takes 6 ms on these virtual machines, and in the
first half minute that delays more lookups than collections do, though by less. The generator's own collections are about a seventh of the nodes' in harm here, and come more often at higher rates.
The Go client makes under 2 KB of garbage for an operation, and half of its CPU is the kernel's wake-ups and writes, so we left it alone.
