# Hundreds of processes, and hundreds of machines

**In short.** The largest cluster that ran had 300 one-core machines. It gave no wrong answer and did not collapse, but it missed
the goals for throughput and latency by far. We asked for 900 machines once, and after 18 minutes were told that none could be
started. The machines, the raw results and the plots are in [bench/results/scale](../bench/results/scale/README.md).

## Many processes on one machine

The machine had 32 cores and was crowded with other work. 300 processes serve 2 s after `ledgerline dev`, and 900 after 5.6 s.
What grows is the 17,760 pairs of a base shard and an index shard, each refreshed twice a second.

| Idle, 300 processes, one reading each | Median CPU | Mean CPU | Median memory |
|---|--:|--:|--:|
| At first: six messages for each refresh | 5.1% | 5.3% | 63 MiB |
| Routine fetches share a confirmation, at a phase of the wall clock for each node | 3.2% | 4.2% | 56 MiB |
| A quiet connection is acknowledged every 8 frames, not every second; writes bypass the runtime | 2.9% | 3.4% | 59 MiB |

The phase also ends the burst in which a node sent all its fetches at once. The goal of 3% holds only for the median: the leader of
an index shard took about 6%. These readings are older than the polling loop, and were not repeated.

**900 processes did not pass the checker.** Beside the other work the load average reached 2,000, and the run never got past making its
indexes. Reading the router, we found that it makes such a state worse: each call that had waited 100 ms asked another replica at every tick,
which is ten times the idle traffic. Now at most 16 shards are doubted at a tick, by one call each. The run was not repeated, for want of a quiet machine.

## Twelve machines

The checker passed through power loss (one, two zones, all), three kinds of partition, packet loss, slow disks, clocks that jumped by an
hour, a replaced machine and an emptied disk: 732,742 calls, seed 1201. It passed again after the work on speed: 506,020 calls, seed 1202.
And at 9336b6c, before the last fix to the witness: 399,153 calls, seed 1203. In that run our script failed to restart the machine with the emptied disk, and the audit waited until we did, two minutes later.

| At 4,000 a second; p99 over the next 10 s, in ms | `login` | `list` | `token_list` | Worst second | Uninvolved | Slowest token holder |
|---|--:|--:|--:|--:|--:|--:|
| Goal | 25 | 25 | 25 | 500 | 20 | 2,000 |
| Frozen | 14 | 7 | 7 | 252 | 11 | 326 |
| Killed | 16 | 37 | 19 | 852 | 34 | 991 |

The kill itself cost one second with a p99 of 113 ms. The misses come from a stall of 0.9 s, six seconds later. Stalls like it also came in runs
without a fault, and we did not find their cause. In neither run did the limits hold again within 5 s, nor did they in the second before the fault.

## 30, 100 and 300 machines

We had expected the cost of an operation to be its work. On these machines it is its packets: a busy machine gave our process a quarter of its core.

| Machines | p99 of `list` at 8,000 a second | Highest rate with under 0.1% errors | Most answered | For each machine |
|---|--:|--:|--:|--:|
| 30 | 315 ms | 8,000 | 41,000 of 50,000 | 1,360 |
| 100 | 672 ms | not recorded | 42,000 of 50,000 | 420 |
| 300 | 126 ms | 16,000 | 139,000 of 200,000 | 460 |

The goal was 1,100 a machine within the limits, and at 300 machines 80% of the figure at 30. The last column is far outside the limits, and is no ceiling
either: the answers still rose with the rate offered, as batches grew. Twelve seconds after 200,000 a second, a run at 8,000 was as good as before, and the audit found nothing.

**The bottleneck is the 80 index leaders,** whose number does not grow with the cluster. Each hears from all its sources, and with one source on each
machine no two messages share a packet. Machines busy, at the median, by their own accounts and with withheld time:

| 300 machines, leading a shard of | Idle | 8,000 a second | 33,000 | 200,000 |
|---|--:|--:|--:|--:|
| `open_by_merchant` | 41% (our process: 11%) | 56% | 88% | 100% |
| `by_email` | 22% | 55% | 88% | 99% |
| `orders` | 17% (our process: 4.7%) | 33% | 62% | 92% |

The catalog's leader also led an index shard, since placement weighs all other replicas alike. It was 35 to 69% busy at 8,000 a second, so its goal of half was not shown.

**The hot merchant was not the first limit.** On 100 machines, uniform merchants gave 44,000 of 50,000 against 42,000. At 300 the busiest machines were largely the same
ones idle and loaded. No merchant reached `--hot-rate`, which is set for a fast core. Spreading would not cure a merchant that is much read, for its first bucket
still takes every query and then asks the others. With `status=open` over 19 buckets, its page took 297 ms at the median, against 11 for a merchant's.

| Tried | | |
|---|---|---|
| Refusing writes after 100 ms in a lane's queue, instead of 4 | 41,000 answered of 50,000, instead of 22,000. The host's pauses had looked like overload. | Kept, as `--shed-after`. The price is waits of seconds in overload. |
| Sending at most every 10 ms | 21,800 answered of 33,000, against 23,400. | Dropped. |
| Delaying TCP's acknowledgements | About 3% fewer packets, and no less CPU. | Dropped. |

**Faults on 300 machines,** at 8,000 a second:
- One base leader lost power and another was frozen. In the next 10 s, 0.31% of the worst kind failed or took over 250 ms (goal: 1%). Uninvolved lookups had a
  p99 of 129 ms (goal: 20), and of about 70 just before.
- `by_status` was built over 2.2 million rows in 52 s, with one machine down and the zone cut in between. It pushed the p99 of `list` to 2.5 s. We think that is because each
  source paces its scan by its own clients, and had too few to count as busy. **Nothing bounds what 270 scans do to 32 index shards together.**
- A zone was cut off for 15 s. Service went on unaided, but over 1% of `list` failed for about 6 s after the cut, and again after the healing.
- The catalog's leader was killed. It shared an `orders` shard with the machine that was still down, and over 1% of `list` failed for 6 s.
- With `by_status` ready, a match was visible within 1.1 s, and 0.2% of writes were refused. That mix had a twentieth of the usual queries on `status`.
- The generator checked every answer, and found none wrong. The checker ran beside it on tables of its own, and found no fault in 35,320 calls. It still
  counts that run as failed, since we had left a machine down and its audit could not start.

**Adding machines.** 70 joined 30, and had their share of replicas and leaders after 12 s. 200 joined those 100, and had theirs after 18 s. Both were meant to happen under
load, and both times our load had failed to start. So we did it again, from 6 two-core machines to 12, at 15,000 a second. The new ones had their share after
21 s, no request failed, and the worst second's p99 of `list` was 119 ms, against 25 to 37 before. **Capacity did not rise:** 60,000 of 60,000 were answered
instead of 57,600, but 67,600 of 90,000 instead of 71,400. The nodes' CPU for an operation rose by 28 to 72%, as one would expect of smaller batches. We did not look for the bottleneck.

**What to try next,** none of it built: fewer pairs, by a relay in each zone or a longer lease; machines of their own for index leaders; reads from followers; and a
limit on a build as a whole.
