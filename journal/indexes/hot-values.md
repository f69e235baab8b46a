# Hot values

Unless it says otherwise, a figure here is from a virtual machine with 8 slow cores, which ran 4 nodes, 36 base shards and the generator, at 10,000 operations a second.
Those machines stall for 100 ms now and then, so we give every run.

## The problem

Every order is created with `status=open`, so one index shard takes them all. `ledgerline bench hot` limits what a shard takes to 15% of the rate, and runs for a minute. Two runs, at c2ef0bf:

| | Writes refused | Spread after | Longest until visible | Busiest shard over the mean, from 6 to 15 s | The same in the second half | The page's p99, in the second half |
|---|--:|--:|--:|--:|--:|--:|
| Goal | | 5 s | 2 s | | 2 | 25 ms |
| `open`, spreading off | 48%, 48% | | 0.66, 0.65 s | | 21, 22 | |
| `open`, spreading on | 0.3%, 0.4% | 1.1, 1.0 s | 0.59, 0.58 s | 3.5, 3.5 | 1.76, 1.75 | 9.5, 10.0 ms |
| A giant merchant | 0.04%, 0.06% | 1.2, 1.5 s | 0.42, 0.43 s | 1.9, 2.0 | 1.73, **2.01** | 8.1, 5.7 ms |

On 32 cores, with 9 nodes and all 300 shards, at 60,000 a second for 30 s (one run, eaa6a69): spread after 1.1 s, visible within 0.5 s, and the busiest shard at 1.22 times the mean.
The page's p99 was **26.9 ms, a miss**, where `list` had 9.3 over the whole run: a page waits for the slowest of 32 buckets.

An earlier run of 10 s had left the busiest shard at 6.1 times the mean. That was not settled: closes of the rows from before the spread go to the first bucket until there are none left.
Moving those rows would not help, as the first bucket must delete each of them either way. A value with a long queue therefore stays lopsided for long, and should be declared beforehand.

At 401eaaa, on 32 cores, one run each ([raw](../results/scenarios/hot-and-overload.txt)):

| `ledgerline bench hot` | Writes refused | Spread after | Visible within | Busiest shard / mean | The hot page's p99 |
|---|--:|--:|--:|--:|--:|
| `--runs off` | 47% | | 0.6 s | 20.9 | |
| `--runs on` | 0.14% | 1.0 s | 0.4 s | 1.18 | 12.5 ms |
| `--runs on --rate 60000` | 0.72% | 0.9 s | 0.6 s | 1.19 | 14.8 ms |
| `--runs giant` | 2 writes | 1.2 s | 0.2 s | **2.62** (goal 2) | 12.6 ms |

We did not find out why the giant merchant's run misses. A value is spread only when its shard is hot, so the merchants just below that stay whole,
and we suspect them. Its pages with tokens had a p99 of 81 ms over the whole run, and 11 ms once settled.

At 067629a ([raw](../results/scenarios/final-hot-and-overload.txt)) the giant merchant had 2.72, and `--runs on` had a page p99 of **81 ms** once settled, and 19 over the whole run. To see whether that was
the code's doing we ran it in turn with cf2723e, on a quiet machine: 14.7, 15.4 and 13.2 ms, against 17.8, 15.7 and 14.7. Both refused 0.2 to 0.6% of the writes.

## When to spread

**Finding the value** takes eight counters for each shard (Misra and Gries), over half a second. Only new entries count, since a delete must go where its entry is.
**The width** follows from the value's share of the table's writes, which an index shard knows for nothing: it is how fast its sources' LSNs advance. So a value goes straight to its width.

**A wrong guess: that spreading too early is harmless.** It is for good, and we had to raise the bar twice.

| Rule | What went wrong |
|---|---|
| 8,000 new entries a second | Loading the benchmark's data spread the largest merchant over 10 buckets. The p99 of `list` at 45,000 a second was 23 ms instead of 15. |
| 16,000 | A slow machine is in trouble long before. And a burst of 2 s, which its shard took in its stride, spread a merchant over 64. |
| Now: 32,000 changes a second for 3 s, or a backlog at two looks in a row, or both at once | A long, fast load still does it. |

The backlog alone is enough: with the rate out of reach (`--hot-rate 1000000`), `open` was spread after 1.9 s in both of two runs, and 2% and 3% of the writes of those short runs were refused.

**Not built: narrowing.** A query may stop reading a bucket only when no writer can use it again. But a deposed index leader can still tell a new base leader of the old width,
so every base shard would have to log the change, and the buckets would have to drain. We made a spread cheaper to read instead.

## The page of a spread value

At first the first bucket asked each of the 31 others for a whole page, for every query: 1,600 rows and 32 confirm rounds to return 50 rows. We tried two cures, and switched each off for the comparison.

- **Ask for a share.** Rows fall into buckets by hash, so a bucket is asked for 9 rows, not 50. If it may have more of the page, it is asked again from the start.
  Going on from its last row would save a little, but a token's record could move between the two readings.
- **Share the page.** Identical queries that come within a gap (150 µs for each bucket) get one page, which is begun after the last of them came. A cache would be simpler, and break P4.

| p99 of the page in ms; server CPU for an operation in µs | 600 queries a second | 2,000 a second |
|---|--:|--:|
| Neither (as at 6026c47) | 97, 190; 400, 413 | 38% and 29% failed; 576, 539 |
| Ask for a share | 17, 95; 404, 383 | 68, 53; 449, 451 |
| Share the page | 101, 75; 401, 382 | 19, 17; 404, 388 |
| **Both** | 18, 21; 365, 354 | 15, 14; 399, 375 |

The left column's p99 says more about the machine's stalls than about the designs. The gap has a price at the median: 4.6 ms instead of 2.3, at 600 a second.
It also made a lone caller wait after each of its own pages, which took 9.9 ms where an unspread value's took 0.44. So a gap now ends early if nobody else is asking.
Queries with tokens are not shared, and each still reads every bucket.

## A value that is much read

Spreading does nothing for it, as its first bucket takes every query ([scale](../cluster/scale.md)). We had planned **reads from followers**, and did not build them. A follower lacks the changes that
are shown but not logged, the leases and the lag, so the leader would have to flush its log and send those for every batch of reads. That is a message each way, and three replicas are the limit.

The same message each way can carry the page itself. So a **relay** lets identical queries share one call to the first bucket. It has no state, and so nothing to get wrong in a failover;
any replica of any shard of the index can be one; and there can be as many as the load needs. Pages tell the client how many there are, and that ends with the load.
The price is a hop and a gap for each query, and no help for queries that differ.

One merchant had 92% of the queries, on 6 nodes with one lane each (b799fee, one run each):

| Queries a second | Busiest node, without → with relays | Median, ms | p99, ms |
|---|--:|--:|--:|
| 30,000 | 95% → 66% of a core | 1.3 → 1.8 | 4.8 → 5.1 |
| 45,000 | 98% → 67% | 3.2 → 2.6 | 28 → 27 |

So relays move the work, at about the same total. We could not show a higher peak: beyond that the generator was the limit, and could not read its replies.

**The larger gain was at the leader itself.** Before f23fa2d the run at 30,000 collapsed, with relays or without: half of the queries failed, and it did not recover. The profile was full of row checks,
so the slow leader had evidently lost its leases, checked every row of every page, and got slower still. Relays never began, since it now served too few queries for the value to count as hot. So any shard shares
identical queries once 32 pages wait for their confirm round.

Our first client forgot its relays at any error, so overload would send everything back to the first bucket. Now a refusal leaves the hint alone.
