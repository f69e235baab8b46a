# Hot values, long backfills and overload

Each figure here is one short run with 9 nodes, most of them on 22 cores of a busy machine. They show that the mechanisms work, and not yet that they meet their goals.

## Spreading

**The problem.** Every order is created with `status=open`, so one index shard takes them all. With spreading off and each index shard limited in what it takes
(`ledgerline bench hot --rate 20000 --duration 10s`), 47% of writes were refused.

**Finding the value** takes eight counters for each shard (Misra and Gries), over half a second. Only new entries count, since a delete must go where its entry is.
**The width** follows from the value's share of the table's writes, which an index shard knows for nothing: it is how fast its sources' LSNs advance. So a value goes straight
to its width. In the same run with spreading on, `open` was 32 wide after 0.95 s, 1.9% of writes were refused, and a match was visible within 0.6 s throughout.

Two goals were missed in that run. The busiest shard took 6.1 times the mean, against 2: we think because closes of older rows still went to the first bucket, and 10 s is too short
for them to drain. And the hot page's p99 was 44 ms, against 25: each of 32 buckets returns a full page.

**A wrong guess: that spreading too early is harmless.** At 8,000 new entries a second, loading the benchmark's data spread the largest merchant over 10 buckets, for good. A tenth of
all pages then read ten shards, and the p99 of `list` at 45,000 a second was 23 ms instead of 15. We noticed because `list` had become slower than `login`. The default is now 16,000. That
is a patch: a faster load would do the same, and a slow machine is in trouble long before. The cure is to narrow a spread again, and to judge by a shard's own backlog.

## Back-pressure

An index shard tells its sources, in each fetch, how long a change that arrives now would wait. From 100 ms on they delay the writes bound for it, and between 250 and 750 ms they refuse a growing share.
Lag is deliberately not the signal: a dead source, a dead index shard and one that is catching up all have lag, and refusing writes would help none of them. In the run above without spreading, lag peaked at 651 ms.

## Backfill

| | Idle, rows a second | Under 20,000 ops/s | Lookup p99, before → during |
|---|--:|--:|--:|
| Read the entry and its tombstone before each write; rest 8 times a chunk's duration (22 busy cores, 1.5 million rows) | 206,000 | 51,000 | 4.4 → 39 ms |
| Read only if something newer can be there; rest 16 times (32 cores, 1 million rows) | 338,000 | 38,000 | 9.4 → 16 ms |

The two rows are from different machines, and changed two things at once. A chunk says at which LSN it was read, and an index shard knows the highest version that it has from each source. If that is no higher, there is
nothing to compare with, which is nearly always so.

Each lane paces its own scans by whether it has clients. On 300 machines that was not enough (`scale.md`): nothing bounds a build as a whole.

## Overload

The first rule refused writes whenever a lane's average delay passed 15 ms. One hiccup then refused a handful of clients on an idle cluster. Now a lane must be behind for four ticks in a row, and have more than 64 requests open. It then sheds a
share that rises with the delay and falls steadily, writes first and lookups only after them. The threshold was 4 ms, which halved the peak on throttled machines, and is now 8.

Offered 100,000 a second for 12 s on 22 cores, the nodes answered all lookups and 97% of writes, with no election. But the waits were up to 290 ms at p99, a refusal took 190 ms at p99, and the generator itself ran 156 ms late. Most of the queue is in
sockets and run queues, where a lane cannot see it. The limits did not hold steadily again within 5 s, on a machine where they barely held before.
