# The worst hour on one machine

The worst hour had failed five times on 24 machines, and no metric said why. So nodes now [count by cause](../../docs/causes.md), and
`bench worst-hour` [causes its own faults](../../docs/workloads.md#the-worst-hour). No policy was changed.

## The baseline (45d92cd3)

Three runs of `ledgerline bench worst-hour --duration 100s`, on a quiet machine with 32 cores. No run of ten minutes has been made, so
the rebuilding of the dead node's replicas is not in these figures, and the cut lasted 15 s. No answer was wrong, and all audits passed. Times are in ms.

| | Goal | Seed 21328211 | 778580033 | 928672166 |
|---|--:|--:|--:|--:|
| Failed calls | 0.001% | **0.15%** | **0.050%** | **0.039%** |
| Token holders among them | 0 | **1** | 0 | 0 |
| Lookup p99 | 10 | **11.7** | 4.7 | 9.2 |
| In the 10 s after the freeze | 10 | 3.8 | 2.9 | 2.6 |
| After the slowness begins | 10 | 9.9 | **13.1** | 9.3 |
| After the kill; the return | 10 | 2.8; 3.4 | 2.6; 2.7 | 9.9; 2.6 |
| After the cut; the healing | 10 | **758**; 5.1 | **418**; 3.3 | **664**; 3.6 |
| Slowest lookup after the freeze; the kill | 100 | **166; 144** | **170; 195** | **179; 324** |
| A match appears; in `by_status` | 2,000 | 819; 1,507 | 303; 786 | 1,122; 1,122 |
| The build's rows a second | 200,000 | **133,000** | **159,000** | **155,000** |
| Writes' p99 meanwhile | 25 | **31** | **40** | **51** |
| Most moves of a leader: freeze, slow, kill, cut | 2 | 1, 1, **3**, 2 | 1, 1, 2, 2 | 1, 1, **3**, 2 |
| The floor's p99 | | 4.3 | 4.3 | 5.0 |

## What breaks each limit

The counts are measured. The explanations are inferred from them, and none has been tried by a change.

- **Failed calls are refusals.** All but one were `overloaded`. The slow node refused 1,870 to 2,565 writes for `lane_busy` and `lane_queue`, presumably before it
  found itself sick (by `round_trip`) and handed over its 41 or 42 shards. The goal allows 50 failures. Admission seems to act sooner than the leader policy does.
- **In the first run another node, n6, refused too:** 1,133 tries during the cut and 4,698 after the healing, mostly writes for `lane_busy`. Ceding is off at loopback's round trips.
- **The cut breaks the lookups' p99, for a few seconds.** It causes 116 to 120 elections at once, against 44 for one node. Pages were over their limit in only 2 to 4 of its 15 seconds.
  The largest waits were `lane_queue`, and then writes' `no_leader` or, in the first run, lookups' `fair_share`.
- **The slowest lookup** is about as long as it takes to miss a node, elect, and get source leases again.
- **The build waits for `pacing`:** its jobs waited 314 to 482 s in all during its first 3 s. The kill falls within the build, so the writes' p99 includes a failover.
- **A third move** probably comes from the catalog's balancing. There were 7 to 9 `preferred` hand-overs even in the calm, and 45 to 52 after a kill that moved 44 leaders.

## Choices and gaps

- The slow node shares as few shards as possible with the lost ones. Otherwise a majority would need it throughout, and no policy could pass it over.
- Waits for tokens, source leases, barriers, latches, followers and the pacing of snapshots are not counted yet.
- A quarter of the simulation's schedules with random faults have starved processes, slow reads or engines that are behind. Work there still takes no CPU time, so
  load alone overloads nothing. A lane's slow read stops its whole process, and a prefetch is taken to cover all of its request's reads.
- When whoever leads a shard is starved, all three simulated nodes fall sick. The leader moved 23 times in 30 s at network delays of up to 0.1 ms, and 18 times at 5 ms.
