# One scheduler

**The problem.** A lane had three queues of background work with a formula each, and large pages and long transactions rested by a fourth.
Three switches could stop them. With level 0 one past its threshold on an idle node, an import and a build made no progress in 100 s, and an export failed.

## One table

`sched/classes.go` has a row for each class: its usual share, its least, and what it gives way to. `Schedule` queues a job, and `Allowance` sizes its windows.

- **Nothing is stopped.** The switches became a least share of a 25th. We considered holding writers while the engine refuses *all* writes. But a follower's
  engine is filled by other nodes' leaders, so that can last, and the write buffers have their own bound.
- **Exports are a class of their own,** since they put nothing into the engine. It no longer slows or refuses them.
- **Restores and the snapshots of feeds** had the pace of checksums. Somebody waits for them, so they now get what clients can bear, as builds do.
- **The usual shares are the old formulas,** whose measurements are in [backfill](../indexes/backfill.md) and [resharding-pace](resharding-pace.md). One formula for all
  would give a split a build's pace, which took the lookups' p99 to 3.8 times the calm one.
- **An overloaded lane gave a split a quarter,** which could by itself keep the refusals going. It now gets half of the part of the writes that is refused, up to a quarter.
- **A new replica's disk work** is a row too, with its old rule. So are the places at the disk that lookups and writes have.

**What stays outside the table.** Large writes' turns (`sched/large.go`) bound bytes for the whole node, where a class's share is one lane's time: with a queue for each account,
many accounts would each get a share, which is the rule that [turns replaced](large-neighbours.md). A parent's brake, a slow replica's pace and an index's back-pressure are flow control
between a shard and one consumer. Each has its own bound on what a minority may cost a majority, and a shared type of credits would have kept all three rules.

## When a lane refuses

Most failed calls of the [worst hour](worst-hour-on-one-machine.md) were writes that a lane refused 0.2 to 0.8 s after it had fallen behind, and then until its standing delay was under 2 ms.
That rule was made for clients that double their load. But here they sent what they always had, and the cause was a slow CPU that would soon lose its shards, or a lost peer's load.

A lane now remembers the rate that it has lately carried without a queue. Up to 1.5 times that, and 2.25 after a peer's loss, it refuses only once it has been 64 ms behind for 2 s, or a second behind, and then steers to 32 ms.
Beyond that rate the old rule holds. Bulk work falls to its least share at the first standing queue, and peers hear that the node is strained when they used to.

- Patience for every load was rejected without a trial. The [old rule of overload](overload.md) that let queues grow had several times the lookups' p99.
- So was a queue in which the excess waits. Long turns are cheaper for each write, so the lane's own queue does the same and carries more.

Writes refused in 20 s by `refusalsBeside`, and the jobs that ran. The earlier figures are from [the bug's entry](../bugs/bug-bulk-work-has-writes-refused.md).

| Clients' load | Beside a build, before | Now | Its jobs, before and now | Beside resharding, before | Now | Its jobs |
|--:|--:|--:|--:|--:|--:|--:|
| 50% | 0 | 0 | 1,977; 1,175 | 0 | 0 | 505; 505 |
| 90% | 981 | 0 | 349; 382 | 13,181 | 0 | 530; 371 |
| 94% | 6,222 | 0 | 284; 235 | 24,152 | 0 | 482; 228 |
| 98% | 16,845 | 4,883 | 249; 136 | 37,749 | 7,699 | 458; 162 |

At 98% the least share does not fit. At 120% a split ran 155 jobs for 462.

## Priority

The syncer, and the threads that read for requests, get the short time slice of a loop and five steps of priority where the process may have those. Scans, checksums and copies use another pool of threads, without.
A trial on large data, in which all work off the lanes had it, took the lookups' tail from 16 to 28 ms (five runs) to 15 and 16.

With the data in memory, on four busy CPUs, the syncer's priority made no difference that we could tell from the noise. Three runs each, of 6 s:

| | µs for an operation, without; with | Writes' p99 in ms, without; with |
|---|--:|--:|
| Three nodes with a CPU each, 8,000 a second | 176, 169, 157; 179, 170, 173 | 10, 26, 34; 13, 9, 7 |
| One node with three, 15,000 a second | 52, 55, 44; 55, 50, 51 | 7, 7, 49; 63, 15, 9 |

## Overload

`bench overload --capacity 20000 --duration 12s`, with three nodes on one CPU. Before these changes they served 126 and 120% of that, with a lookup p99 of 103 and 64 ms. After them it was 118 and 107%, with 54 and 47 ms,
and two elections in the second run. Six later runs, on a busier machine, served 91 to 108% and had none; in one of those, without the syncer's priority, lookups were refused too.

## One failure that we did not trace

The script in which a replica is copied at 1 MB/s while its shard is written at 4 failed once in 11 runs after these changes, and in none of 10 before. Eight other scripts shared its four CPUs, and its logs were not kept.
The copy started again six times, and writes were refused for about 20 s in all. That fits a paced try which ended at one stall of 3 s, and was followed by its [rest of two minutes](../bugs/bug-53-slow-rebuilds.md).

## The worst hour

`bench worst-hour --duration 50s --audit=false` on a quiet machine with 32 cores, at 848fe01f, which has the patience and the new policy for leaders. One run each, with that commit's switches.

| The pace of builds | Failed calls | Build, rows a second | Writes' p99 meanwhile, ms | Lookup p99 after the slowness begins, ms |
|---|--:|--:|--:|--:|
| As it was (the host was somewhat short of CPU) | 0.0027% | 84,000 | 57 | 122 |
| At least half of a lane | 0.0053% | 183,000 | 46 | 91 |
| Both limits twice as high | 0.0094% | 291,000 | 35 | 108 |

- **No lane refused a call any more.** The failures were writes refused for `index_behind`, while the slow node still led index shards and just after the cut. So in its first two seconds behind, an index shard's backlog of under a second only slows writes.
- **The build waited for its destinations,** for 1 to 1.6 s after each chunk. Every source waits for the slowest of 32, and some lane was always just over its limit, since calm requests took 2.4 ms of the 3 allowed.
  At full pace they took 3.0 to 3.7 ms. So the limits are now 6 ms for requests and 1.2 ms for the lane's queue. We kept the factor of 1.5 over the calm figures, which the trial had doubled too. [The old limits have since been put back](../testing/strict-again.md).
- **Lookups are slower than in the baseline while the slow node still leads,** where they had 9 to 13 ms.

With the grace and the new limits (03645897), the same command. The host withheld 5 to 8% of the CPU in the first three runs, so only the last counts. It withheld 0.8% there.

| | Failed calls; token holders | Build | Writes' p99 meanwhile | Lookup p99 after the slowness; kill; cut |
|---|--:|--:|--:|--:|
| Disturbed | 0.079%; 0 | 47,000 | 958 | 64; 13; 134 |
| Disturbed, without patience | 2.8%; 2,340 | 211,000 | 41 | 105; 10; errors |
| Disturbed | 1.0%; 507 | 156,000 | 56 | 391; 10; 1,180 |
| **Valid** | 0.000997%; 13 | 215,000 | 56 | 307; 7; 532 |

In the last a match appeared within 2.0 s, and 2.7 in `by_status`. So the goals are missed, and lookups are slower than before the grace, which may be its price: we have not told that from the host's noise.
Lookups are also slow beside the slow node without patience. Lanes refused again during the cut, when the slow node is in every majority of its shards.
