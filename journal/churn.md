# Churn, and what storage costs

**The question.** Does anything grow, or slow down, when the mix runs for long? `ledgerline bench churn` ran twice with 3 nodes on an 8-core virtual machine, and
`--memory 1800MiB`. The raw output is in [bench/results/large](../bench/results/large/churn.txt).

| | 20 minutes at 15,000 a second (6026c47) | 24 minutes at 12,000 (186818e) |
|---|--:|--:|
| Lookup p99, first and last minute | 9.9 and 5.8 ms | 10.4 and 11.7 ms |
| Memory of all nodes: first minute, halfway, end | 3,078, 4,010 and 4,248 MiB | 3,295, 4,233 and 4,331 MiB |
| Most request ids, by quarter | | 3.9, 6.5, 7.7 and 6.5 million |
| Most change log, by quarter | about 15 MB throughout | 50 (from the load), 13, 13 and 13 MB |
| Most intents, by quarter | under 80 in the samples | 95, 85, 86 and 72 |
| Most files of Raft log | 48 | 48 in each quarter |

We expected a leak and found none. Memory rises until the caches are full. Request ids last between 10 and 15 minutes, so a run of ten cannot show them level. The disk grows, since closed orders stay.

## A page behind 100,000 closed orders

It cost 2.1 times a clean one, and we blamed the deleted keys. They cost one query 38 ms, and the head in memory spares all later ones. The real cause was that the benchmark wrote its orders in
a few seconds, which got the merchant spread, for good.

| | Median, against a clean page |
|---|--:|
| Written at 5,000 a second | 0.98 |
| In a burst, with `--no-spreading` | 1.05 and 1.09 |
| In a burst, with spreading | 2.1 at first; 22 once spread pages were shared at intervals (2ba18f1); 2.4 at 186818e |

The benchmark now reports both the paced pile and the burst, each against the goal. Since these runs, a burst of under 3 s that a shard keeps up with is no longer spread (`hot-values.md`). The runs below measure that.

## On 32 cores

`ledgerline bench churn --rate R` at 401eaaa, with 9 nodes, one run each ([raw](../bench/results/scenarios/)). These are also the 10-minute holds for `capacity`.

| Operations a second | Login p99 | Slowest write's p99 | Refused | Last minute / first | CPU | The page behind closed orders: paced, burst |
|---|--:|--:|--:|--:|--:|--:|
| 70,000 | 16.3 ms | 62 ms | 0.34% | **2.7** | 209 µs | 1.06, 0.92 |
| 45,000 | 3.5 ms | 14 ms | none | **1.7** (2.6 to 4.4 ms) | 229 µs | 0.91, 1.04 |

Both miss the goal of 1.5. 45,000 held the limits for ten minutes, and we tried nothing in between. 70,000 holds for seconds, and for the first minute, but not for ten. The table grows seven to ten times meanwhile, and with it, we think, the cost of compactions and reads; we took no profile of the last minute.
So what follows is true of a light load only.

## Storage is not the tail

Pebble took about 18% of a node's CPU: 8.5 for flushes and compactions, 1.5 for commits, and 8 for reads. We suspected compactions of the lookups' tail too. Each row is 100 s at 12,000 a second,
against a run without the change on the same machine.

| | Bytes written, with the load | CPU | Lookup p99 |
|---|--:|--:|--:|
| Memtables of 256 MB instead of 64; 1 GB more memory for each node | -42% and -34% | 0% and -4% | +3% and -5% |
| Those, and L0 compacted at 4 sublevels | -15% | -2% | -2% |
| One compaction at a time | 0% | 0% | +3% |
| Three more threads than cores | -2% | 0% | +1% |
| Request ids not stored at all (a later commit, against the same run as the last two) | -3% | +3% | +5% |

None was worth having. The last row bounds what a separate store for short-lived rows could gain for request ids, so we built none. The change log is about 13 MB at any time, and we did not try without it.
One read did go: followers no longer look in the engine to judge a claim that their leader found vacant.
