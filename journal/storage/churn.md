# Churn, and what storage costs

**The question.** Does anything grow, or slow down, when the mix runs for long? `ledgerline bench churn` ran twice with 3 nodes on an 8-core virtual machine, and
`--memory 1800MiB`. The raw output is in [journal/results/large](../results/large/churn.txt).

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

The benchmark now reports both the paced pile and the burst, each against the goal. Since these runs, a burst of under 3 s that a shard keeps up with is no longer spread ([hot-values](../indexes/hot-values.md)). The runs below measure that.

## On 32 cores

`ledgerline bench churn --rate R` with 9 nodes, one run each, on one machine but hours apart ([raw](../results/scenarios)). These are also the 10-minute holds for `capacity`.

| | Operations a second | Login p99 | Slowest write's p99 | Refused | Last minute / first | CPU | The page behind closed orders: paced, burst |
|---|---|--:|--:|--:|--:|--:|--:|
| 401eaaa | 45,000 | 3.5 ms | 14 ms | none | **1.7** (2.6 to 4.4 ms) | 229 µs | 0.91, 1.04 |
| | 70,000 | **16.3 ms** | **62 ms** | **0.34%** | **2.7** | 209 µs | 1.06, 0.92 |
| 067629a | 70,000 | 4.4 ms | 17 ms | none | 0.97 | 174 µs | 0.87, 0.91 |
| | 100,000 | 6.4 ms | **27 ms** | **0.03%** | 1.05 | 141 µs | 0.91, 0.86 |

At 401eaaa both missed the goal of 1.5, and 70,000 held only for the first minute. The table grows seven to ten times meanwhile, and with it the cost of compactions.
With the changes below and those of [garbage](../speed/garbage.md), 70,000 holds. 100,000 narrowly does not: sign-ups pass their 25 ms, and indexes that fell behind refused 17,000 writes.
The nine nodes then use 25 to 28 GiB in all.

## The tenth minute

**The measure** is a third of that cluster at about the same load for each CPU: 3 nodes of two CPUs and 5 GiB, a third of the shards and data, and 15,000 a second. Other work ran on the machine's other cores.
Each column is one run ([raw, with the command](../results/scenarios/churn-third.txt)).

| | Before (a0e091c) | With the three changes below |
|---|--:|--:|
| Lookup p99, first and last minute | 3.2 and 5.2 ms | 1.7 and 1.8 ms |
| Last minute / first | **1.65** | **1.06** |
| p99 over the ten minutes: login, list, slowest write | 3.8, 2.8, 19 ms | 1.9, 1.7, 13 ms |
| CPU for an operation | 203 µs | 198 µs |
| Written by one node's engine, in nine minutes | 5.3 GB | 2.8 GB |
| Flushes and compactions in a node's profile: minutes 1, 5 and 10 | 6, 10 and 11% | 2, 14 and 14% |
| Reading records from the engine, likewise | 3.6, 5.3 and 4.4% | 0, 0.1 and 0.6% |
| A node's peak memory | 1.4 GiB | 2.7 GiB |
| From a kill until the restarted node is whole (a shorter run) | 1.4 s | 3.3 s |
| Loading 2.5 million orders: with 5 GiB, and with 400 MiB | 27 and 33 s | 22 and 29 s |

**What grows** is compaction, and little else. Updates fall all over the table, so every few flushes end in a rewrite of nearly all of it. We had also suspected tombstones, read amplification and the heap,
but a read looked in at most six files throughout, and marking stayed under 1%. Nor was it the CPU that hurt. Quiet seconds had a login p99 of 1.4 ms in the tenth minute as in the first. Seconds with a flush or a compaction had over 5, since a thread that wakes behind
one waits out its time slice, and there were ever more such seconds.

**1. Tables are written in stints** (`pebblekv/pace.go`). We changed the method every second within one run on 2.5 million orders, and compared the seconds in which tables were written and nobody collected.

| After each 100 µs of work | Median of those seconds' login p99, ms | Seconds |
|---|--:|--:|
| Nothing | 5.6; 5.4 in a second run | 12; 20 |
| The thread runs as `SCHED_IDLE` | 3.9 | 5 |
| `sched_yield`; with `Gosched` as well | 2.5; 2.0 | 12; 8 |
| The shortest sleep | 2.0 | 19 |
| A sleep of 100 µs | 1.8; 2.1 | 11; 20 |
| **A sleep of 300 µs** | 1.7 | 22 |
| (A sleep of 200 µs after each 300) | 2.3 | 17 |
| (Seconds without such work) | 1.5; 1.5 | 110; 74 |

The rest is 300 µs, and shrinks to none as level 0 deepens or memtables queue, so a load is no slower. It costs about a third more CPU for each byte, probably in cold caches.
Stints alone (c8c3ffb, with 100 µs) were not enough: the run's login p99 was 3.3 ms, but by the eighth minute some node was always compacting, and the ratio was 2.1. (That run and the one under 3 also met the false alarms that a0e091c ended.)

**2. Memtables of up to 256 MB.** Ten minutes of one node's writes, through a variant of `BenchmarkWrite` with rising keys and request ids, without rests. It writes as much as the real node did.

| | Written for a write | CPU for a write |
|---|--:|--:|
| Memtables of 64 MB | 1,091 B | 19.8 µs |
| Of 128 MB | 641 | 16.8 |
| **Of 256 MB** | 433 | 14.5 |
| Of 256 MB, and no compactions for dense tombstones | 416 | 14.6, and pages a sixth slower |
| Of 64 MB, and no such compactions | 932 | 19.4, and pages a fifth slower |
| Of 64 MB, and level 0 compacted half as often | 930 | 19.0 |
| Of 64 MB, and one level below level 0 | 1,318 | 22.7 |
| Of 64 MB, and values in files of their own | 1,075 | 21.4 |

We had tried 256 MB twice, and dropped it, in runs too short to compact much. The price is memory, and a longer replay after a crash. A memtable is a twentieth of `--memory`, so smaller nodes gain less.

**3. Caches by the node's memory.** Each shard had 2 MiB at most, however few shards or how much memory its node had. Now a node's replicas share a quarter of its memory, up to 32 MiB each, and mostly only leaders use theirs.
With stints and this, the login p99 was 3.4 ms, the ratio 0.9, and reads of records left the profile. They will return once the open orders outgrow the caches.

**What is left.** Compaction still grows with the table, as a levelled tree's does, and its share of the CPU did not fall. Seconds with a collection are now most of the tail. A full block cache would make those worse: on two cores a collection took 2 ms with an
empty one, 41 with 600 MB, and 100 to 235 with 1.2 to 2.1 GB. Here compactions keep it under 120 MB, but a large table that is mostly read would fill it. We did not run past the expiry of the first request ids, at fifteen minutes.

## Storage is not the tail, in a short run at a light load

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
