# The pace of resharding

**The problem.** The lookups' p99 may at most double while shards split or merge. And an overloaded cluster must still get its split, since that may be the cure. Copies and the scans of shadows were background work, as builds are, and that was wrong at both ends.

- A lane with up to three open requests runs background work all the time. That suits a build, for which a user waits. In the first run here a split took the p99 to 3.8 times the calm one.
- A lane that refuses writes holds all background work. An [earlier run](resharding-indexes.md#what-lookups-feel) had not ended a split after nine minutes.

So resharding has a queue of its own on each lane (`sched/steady.go`), with a fixed share of the time while there are clients. Only an engine that is behind holds it. A shadow's chunks also shrank from 8,192 records to 512, or 64 for each of its shards. We did not measure that by itself.

## Under a moderate load

Three nodes and the generator shared four CPUs, at 4,000 operations a second, with the command in [resharding-runs](resharding-runs.md). Other work loaded the machine's 32 CPUs, so the figures are noisy. The runs are in the order in which they were made.

| Share | Load average | Calm p99, ms | Split: ratio, seconds | Merge: ratio, seconds | Indexes: ratios | Failed requests |
|---|--:|--:|--:|--:|--:|--:|
| As a build | 65 | 2.8 | 3.82, 13 | 2.15, 9 | 1.28 to 2.68 | 0 |
| A quarter | 68 | 4.3 | 1.46, 18 | 1.43, 14 | 0.99 to 1.17 | 0 |
| A quarter | 89 | 3.9 | 2.17, 17 | 1.77, 15 | 1.19 to 1.53 | 0 |
| A quarter | 283 | 6.8 | 1.49, 23 | 1.92, 25 | | 8 |
| An eighth | 418 | 9.2 | 1.27, 48 | 1.13, 41 | | 580 |
| As a build | 450 | 6.5 | 1.82, 20 | 1.94, 58 | | 2,248 |
| A quarter | 384 | 6.4 | 1.78, 24 | 2.05, 25 | | 12 |
| An eighth | 338 | 6.9 | 1.16, 49 | 1.07, 34 | | 408 |
| As a build | 215 | 4.5 | 2.26, 15 | 1.91, 12 | | 0 |
| An eighth | 95 | 6.4 | 1.27 | 1.30 | 1.12, and then our time limit ended the run | not counted |
| An eighth | 80 | 6.6 | 0.86, 25 | 1.05, 31 | 0.86 to 1.29 | 0 |

We first kept a quarter, and it missed the limit in two runs of four. **An eighth** met it in all four, and takes two to three times as long as a build's pace for a table, and up to six times for an index.
The runs with failed requests are those with a load average over 280. We take them for refusals by starved nodes, but did not keep their codes. Nothing was measured on a quiet machine, or on nine nodes.

## Under overload

The same cluster was offered 30,000 operations a second, answered 19,000 to 20,000, and refused writes throughout. Each run was stopped after four minutes, with its loading.

| | The split | The merge |
|---|---|---|
| As a build | Ended in its second minute | Not ended when the run was stopped, in its second minute |
| A quarter | Ended in its second minute | Ended in its second minute |

We had expected the first row never to end. So the stall of nine minutes, which had 270 shards, did not show at this size, and these two runs show little gain. A lane probably stops refusing for a tick now and then.
The new queue does not depend on that. An overloaded lane keeps the quarter.

## Between distant nodes

Seed 2702207 failed with a merge that had not ended after 88 s. We took its child for stuck, but a trace of its pulls showed steady progress. A round took 30 to 90 ms, nearly
all of it on links and disks, and each earned a rest seven times as long. That made 2.4 pulls a second, or 300 KB with real sizes, while the lanes did next to nothing for the copy.

| Option | |
|---|---|
| Bound the rest at 100 ms | No. A round that is long because of real work, such as cold reads, would take more than its eighth. |
| Count only the time beyond the quickest round | No. On a near network that is most of a round, and the eighth was measured with it. |
| **Larger pulls after four rounds of 20 to 200 ms** | Chosen. The share stays, since the whole round is still timed. Neither lane may be short of anything. A pull of 512 KB holds a lane up for a small part of what its clients wait anyway. |

Any change to the pulls shifts that seed's schedule, so we ran it with the rule switched on just before the merge. The merge then took 27 s, and the seed passed.
`TestAMergeBetweenDistantNodesKeepsItsPace` is the directed case: 32 s before, and 11 s after.
