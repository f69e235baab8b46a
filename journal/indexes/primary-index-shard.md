# A write of several index shards has a primary

**The problem.** With `by_status` a close changes three index shards, and so placed all its marks before it committed. In the worst hour on 24 machines the merchants'
pages met those marks, and their reads at base shards rose from about 1,000 a second to 25,000. That filled the network and made the pages' p99.

**What cannot be had.** Two shards that each answer from their own memory cannot both switch at one instant. So all but one must have a time of doubt,
in which a page asks or waits. The choice is only which shard is spared, and how long the others' doubt lasts.

## The options

| | Doubt at the merchant's shard | At the others | |
|---|---|---|---|
| Mark all first | a round trip and a commit | the same | As it was. |
| A page waits for the mark's end, and reads nothing | the same | the same | It saves the packets, but a page's p99 becomes a commit's. Not built. |
| Commit, invalidate all, then tell all that it is revealed | a round trip | a round trip | Best if all indexes are read alike. But the top merchant would still nearly always have a row in doubt. Not built. |
| A primary, and hold back the others' feeds until it has answered | none | two round trips and a commit | A primary that is down stops every other feed (`model/two_indexes.pml`). Not built. |
| **A primary, and list the hidden entries in the others' feeds** | none | two round trips and a commit | Built. |

We had twice dismissed the last row on paper, because news of the reveal seemed to need a third message. It seldom does: the change waits among the gathered ones, and leaves
when it is revealed. It is listed only if a tick or a later change takes it along sooner. We had also counted only the close's messages, and not the pages' reads that its marks cause.

**Designs that we dropped on the way.** A watermark in place of the list would put every later change in doubt while one is stuck. A list of LSNs would leave a new index leader,
which has logged the change and forgotten its keys, unable to use it. A list of keys in every feed needs no rule for either, and nothing new in the index shard's log.

## What it costs

- A close that needs two marks takes a round trip more.
- If the primary is down, a read of that record, and a page of another index that spans it, wait for its election, or once for up to a lease. Other pages and feeds go on.
- An index that is read as much as the primary gains nothing from that write, and its mark stands a round trip longer.

**What holds it:** `model/primary.pml` (6,667 states; it breaks without any of five rules), `scenarios/primary_test.go`, and four planted bugs.

## Which shard is the primary

Our first measure was a shard's queries for each mutation, over five seconds. Counters showed that `by_status` then got 3 to 13% of the closes in some intervals, and the merchants' pages read base shards again.
We put that down to the mutations of the benchmark's load, and to a spread value's queries, each of which reaches every bucket. The measure is now the rows that are read, over one second.

## Every close was hurried

A commit that follows an intent skipped the group commit, which was meant for sign-ups. With `by_status` every close has an intent. So each had frames and a sync of its own, up to 1,500 a second on a lane,
and beyond that no sign-up was hurried either. Now only a claim hurries a commit. We found this by reading, and did not time it alone.

## Measurements

Three nodes on a machine of 32 cores, 520,000 records, 4 s at each rate after 1 s of warm-up, three runs each in turn. One operation in a hundred was a page of `status=open`. No answer was wrong.

```sh
ledgerline bench sweep --nodes 3 --generator-cpus 11 --accounts 120000 --orders 400000 --duration 4s --warmup 1s --audit=false \
  --rates 99000,100000,125000,150000 --mix login=20,list=16,token_list=3,create=22,close=22,update=12,signup=3,change_email=1,status_list=1
```

The host kept our CPUs waiting for 115, 73 and 34 s in the runs before (30da5208), and for 67, 28 and 1 s in the longer ones after (d3381716). **That favours the later version,** so read a page against the login of its own run.

| Offered | | Reads at base shards, in 5 s | Login's p99, ms | Page's | Slowest write's | CPU, µs |
|--:|---|--:|--:|--:|--:|--:|
| 100,000 | before | 73,800; 14,000; 18,600 | 97; 3.5; 4.8 | 108; 3.8; 5.2 | refused; 38; 49 | 150; 139; 137 |
| | after | 3,900; 2,700; 1,400 | 4.6; 1.5; 1.3 | 4.7; 1.5; 1.3 | 46; 19; 15 | 143; 143; 139 |
| | without the index | 2,000; 1,500; 1,600 | 1.6; 1.5; 1.3 | 1.6; 1.5; 1.3 | 25; 27; 21 | 127; 125; 119 |
| 125,000 | before | 79,500; 50,300; 37,600 | 134; 11; 6.0 | 142; 16; 10 | refused; refused; 123 | 138; 128; 125 |
| | after | 4,400; 3,300; 2,700 | 4.0; 3.2; 4.6 | 4.0; 2.7; 4.8 | 55; 63; 66 | 126; 129; 124 |
| 150,000 | before | 128,900; 104,300; 25,400 | 153; 71; 3.1 | 164; 82; 5.3 | refused; refused; 76 | 136; 113; 101 |
| | after | 12,100; 6,200; 5,900 | 22; 5.3; 12 | 21; 4.7; 13 | refused; 134; 73 | 115; 109; 103 |
| | without the index | 2,300; 2,400; 1,900 | 2.9; 3.3; 2.0 | 2.9; 3.3; 1.9 | 47; 49; 38 | 97; 96; 93 |
| 200,000 | without the index | 12,100; 5,500; 5,400 | 979; 8.0; 7.3 | 979; 7.9; 6.8 | refused; 159; 84 | 88; 83; 81 |

- **The reads fell to a quarter or less,** and a page's p99 is again a login's. The CPU did not fall: on one machine such a read is cheap.
- **The index adds 11 to 19% of CPU.** All limits held at 100,000 in two runs with it and in one without, and at no higher rate in either.
- **A cost of at most a quarter of the capacity is still not shown.** Lookups kept within 10 ms at 125,000 in all three runs with the index, and at 150,000 in one. Without it they did at 150,000 in all three, and at 200,000 in two.
  That puts the cost between a sixth and three eighths. We did not measure it during the build.
- The page of `status=open` had a p99 of 8 to 14 ms at 100,000, and 52 to 71 at 150,000. Before, it was 13 to 210 and 24 to 224.
- In the first 5 s after the build, at 99,000, there were 14,000 to 15,000 reads, against 20,000 to 59,000 before. We did not trace those.
