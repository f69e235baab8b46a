# Pacing a backfill

**The problem.** A build should be quick on an idle cluster, and at most double the lookups' p99 on a busy one. At first each lane paced its own scans by whether it had
clients. On 300 machines no lane had enough to count, and 270 scans together pushed the p99 of `list` to 2.5 s ([scale](../cluster/scale.md)).

Unless said otherwise, figures are single runs of `ledgerline bench backfill` with 3 nodes on an 8-core virtual machine, from 270 shards into 32. The raw output is in
[journal/results/large](../results/large/backfill.txt). **The machines were noisy:** with the scans all but stopped, two runs gave p99 ratios of 1.0 and 1.95.

## The first design, with 9 nodes

| | Idle, rows a second | Under 20,000 ops/s | Lookup p99, before → during |
|---|--:|--:|--:|
| Read the entry and its tombstone before each write; rest 8 times a chunk's duration (22 busy cores, 1.5 million rows) | 206,000 | 51,000 | 4.4 → 39 ms |
| Read only if something newer can be there; rest 16 times (32 cores, 1 million rows) | 338,000 | 38,000 | 9.4 → 16 ms |

The two rows are from different machines, and changed two things at once. A chunk says at which LSN it was read, and an index shard knows the highest version that it has from each source. If that is no higher, there is
nothing to compare with, which is mostly so.

## The receivers pace the sources

An index leader counts the time in which any chunk is on its way through its log, and answers each chunk with a wait, such that this stays a fixed share of all time.
We chose time, and not rows a second, since it also grows when a follower or the network is slow. We did not hold the replies back instead, since the router would send the chunks again.
All sources start together, so a scan's first chunk has 128 rows, and each is four times the last.

| Idle, 8 million rows | Rows a second |
|---|--:|
| Before, straight after the load | 300,000 |
| No pacing, chunks of 2,048 rows | 428,000 |
| No pacing, chunks of 8,192 | 541,000 |
| A share of 25% (7077f27) | 189,000 and 205,000 |
| 25% while any source's log grows, and otherwise 100% | 483,000 |
| **The same, and otherwise 75%**, since a table may be read without being written | 406,000 |

On 100 one-core machines at 8,000 operations a second, the p99 of `list` then stayed at about 20 ms. But 228,000 rows took 34 s: a chunk costs a round whatever its size, and so small a table has no full ones.

## Full chunks were bursts

Short runs showed a ratio of 1.2, but had ended before the chunks were full. With 14 million rows it was 3.0. A chunk's 32 parts arrived together, and each node applied all 8,192 entries in a turn or two.

| 5 million rows, 8,000 operations a second | p99 before | Typical second, once chunks are full | Idle, rows a second |
|---|--:|--:|--:|
| All parts at once | 10.5 ms | 23 to 36 ms | |
| And an entry is looked up only if its own key changed after the chunk was read (ef20942) | disturbed | 18 to 25 ms | 374,000 to 404,000 |
| And about one part at a time (b037954) | 7.7 ms | 11 to 15 ms | 250,000 to 334,000 |

On a second machine the last row had 18 to 22 ms against 9.2. Parts of 128 entries and slices of 32 rows were not clearly better there, and slower. So parts wait for each other only while the source is
being written to. A source that is being scanned is also refreshed a third as often, since nobody asks for its lag.

| As it stands (0d1005b) | |
|---|--:|
| Idle, 8 million rows | 255,000 to 332,000 rows a second, in four runs |
| Under 8,000 a second | 11,000 to 20,000 rows a second |
| The lookups' p99, during against before | 1.2, 1.6, 1.6, 1.7, 1.7, 2.0 and 2.2 times |
| A match in another index is visible within | 54 ms |

Under load a lane runs one chunk at a time, which is at most 4,000 rows a second. That is four times what Quillmart needs of a shard, and slow where 45 shards share a lane.

## At 20 million rows

`ledgerline bench backfill --orders 20000000 --rate 45000 --duration 20s --cancel-after 45s --audit=false`, once, with 9 nodes on 32 cores (db654fc):

| | | Goal |
|---|--:|--:|
| Idle | 703,000 rows a second; ready in 28 s | 300,000 |
| Under 45,000 operations a second | 45,600 rows a second | |
| The lookups' p99, during against before | 10.2 against 5.05 ms: 2.01 times | 2 |
| A match in another index is visible within | 49 ms | 2 s |
| Memory's growth over 45 s of building, all nodes | 63 MiB | |

That left no slack, so a lane now rests 24 times as long as a chunk took, instead of 16. At 067629a ([raw](../results/scenarios/final-backfill-20m.txt), once) that gave 633,000 rows a second when idle, and
39,000 under load, with a p99 of 4.7 against 4.2 ms: 1.12 times.

## What else a build promises

- **Each row is sent once, a crash costs a source one chunk, and a paused build stands still.** Stories hold those. On real processes we killed the catalog's leader, which led a third of everything else too:
  the count of scanned rows rose in every second, and the audit found nothing.
- **The change log** stayed under 18 MB through 90 s of a build under load. Long runs without one kept 13 to 15.
- **Memory** did not grow in those 90 s. But a scan reads through the engine's cache and fills it, so an idle build of 14 million rows took the three nodes from 4.3 to 12.3 GB, of the 16 that they were given.

## By what is left over (fbd74b6)

**The problem.** All of the above asks only whether there are clients. So 400 requests a second slowed a build sevenfold, and three builds read the table three times.

| A measure of what is left | |
|---|---|
| The lane's busy time | Not built. Followers apply a build's entries in the same turns as everything else, so it would count against itself. It also misses a slow disk. |
| The lane's delay | Not built. A timer on an idle or noisy machine is late too, and the old admission rule had gone wrong in just that way. |
| **The requests that are open** | Chosen. By Little's law that is their rate times their wait, so it needs no knowledge of the machine, and it rises when the build itself gets in their way. |

A lane runs a job all the time while up to three requests are open, and for a third of the time at nine. The entries in flight, and the share of time that an index shard gives its sources, follow the same number.
That replaced three separate tests for "in use". A chunk is now read off the lane, and its entries travel sorted and packed, not as messages.

Builds share a scan as the cooperative scans of column stores do: a newcomer joins at the cursor, and wraps round. We did not have the older build wait for the newer to catch up, since a stream of new builds would starve it.

`bench backfill`, one run each. The first two columns are 3 nodes of three CPUs with 3 million rows, on a machine that others kept busy. The third is 9 nodes with 8 million rows, on 32 slow cores of their own.

| | Old (2f50177) | New | New (3365d3b) |
|---|--:|--:|--:|
| Idle, rows a second | 302,000 | 385,000 | 666,000 |
| Under 400 operations a second, of that | 13% | 98% | 125% |
| Lookup and write p99 meanwhile, ms | 4.9, 17 | 11, 183 | 5.9, 80 |
| Three at once, against one | 2.44 | 2.2 | 2.06 |
| CPU for a row, with one build and with three, µs | 9.1, 25 | not recorded | 21, 55 |
| Under 45,000 a second, rows a second | | | 123,000 |
| Lookup p99 before and during that, ms | | | 11.9, 13.2 |

45,000 a second was beyond that machine's capacity, and not half of it. The 125% is noise, or caches that the earlier builds had warmed.

**The price.** The few clients of a cluster that builds at full speed wait longer than they did, their writes most of all. In the runs above a lane ran three jobs at once under a trickle, as an idle one does.
It now runs one. Three runs of each in turn, of 5 s, on the 3 nodes at 400 operations a second:

| | Thousand rows a second | Lookup p99, ms | Write p99, ms |
|---|--:|--:|--:|
| No build, in another run | | 0.9 | 3.9 |
| Three jobs | 614, 512, 597 | 7.1, 6.0, 10.4 | 65, 34, 63 |
| **One** | 530, 570, 518 | 4.9, 4.4, 4.3 | 28, 28, 33 |
| One, and a third as many entries in flight | 528, 493, 516 | 5.7, 5.3, 3.7 | 29, 37, 18 |

At 10,000 a second those nodes built 24,000 and 170,000 rows a second in two runs, and with twice the allowance 22,000 and 129,000. The neighbours decided that, so the allowance is not tuned.

**As it stands** (8adb62b): 9 nodes and 8 million rows on 32 slow cores of their own, with `index create` beside 8 s of `bench steady`. One run each.

| Operations a second | Rows a second | Lookup p99 without and with the build, ms | Write p99 likewise |
|---|--:|--:|--:|
| 400 | 894,000 | 5.1 with | 22 with |
| 25,000 | 462,000 | 2.9, 6.4 | 18, 29 |
| 50,000, which is beyond that machine's capacity | 182,000 | 23, 27 | 38, 40 |

So at about half of capacity it builds twice as fast as was asked, and **misses the limit of 1.5 on the lookups' p99**, at 2.2. A smaller allowance should trade the one for the other, and has yet to be measured on a quiet machine.

**Sharing the scan saves less than we thought.** Reading and making the entries is a ninth of a build's CPU. Three fifths go to the three replicas' memtables, flushes and compactions: each source's entries fall between those of all the others, so
nearly every insert misses the CPU's cache.

### Sorted tables

`BenchmarkBuild` in `pebblekv` puts 4 million such entries into four spaces, and counts all CPU until the compactions end. One run.

| | CPU for an entry | Bytes rewritten for an entry |
|---|--:|--:|
| Through the memtables, as now | 3.7 µs | 32 |
| Sorted and ingested, 16,000 at a time | 2.7 µs | 67 |
| 131,000 at a time | 1.35 µs | 14 |
| All at once | 1.2 µs | 0 |

So long runs would take about two fifths off a build, and short ones little. **This is not in the node.** A run is 10 MB for each replica that is applied and not yet in the engine. Until it is, the replica could not store its position, take a snapshot or be
checked. And an ingested table is newer than everything under it, so each change that came meanwhile would have to be taken out of the run. It is the next thing to try for three builds at once.

## By how long requests take (6826e4e6)

**The problem.** The goal is 500,000 rows a second at half of capacity. The number of open requests grows with their rate even while each is quick, so a lane that served 10,000 a second gave a build
about a tenth of its time, and fewer entries in flight as well. An overloaded lane gave it none.

Builds now have a queue of their own (`sched/builds.go`), so that checksums and expiry keep their pace. A build gets the greater of the old share and the square of 2.5 ms over the requests' mean wait, up to a job that runs all the time.
In overload it gets 4%, and it stops only while the engine is behind. The sorted tables of the last section came with the [write buffers](../storage/write-buffers.md), through which all writes now go.

`bench backfill --nodes 3 --generator-cpus 8 --orders 6000000 --rate 75000`, with only its last two phases, on 32 cores. One run each, of 14 s. **The machine's host was short of CPU**: the generator itself was
11 to 210 ms late at the p99 before any build began, and every run had already broken the limits by then. So this was not half of its capacity, and the constant is not tuned.

| The wait at which a build runs all the time | Rows a second | Write p99 before and during, ms | Refused |
|---|--:|--:|--:|
| The old rule | 60,000 | 44, not recorded | not recorded |
| 1.5 ms, in the most disturbed run | 32,000 | 243, refusals | 31,737 |
| **2.5 ms** | 115,000 | 34, 206 | 0 |
| 4 ms | 117,000 | 31, 134 | 757 |

**The goal is missed**, and so is that a build never makes a request fail. A build took 37 to 56 µs from each of 75,000 operations, which is 24 to 36 µs for a row, where one under a trickle of requests had taken about 10.
Part of that is not the scan: from its start, each create and close also changes the new index. We have not told the two apart.

**A load into one shard with a unique index** made only 1,500 to 3,700 records a second, at a1792f80 too, since each change searched all of its source's thousands of claims. Stopping at its own made that 7,700, in one run
side by side. We have not looked for the next limit.

## By what clients can bear (70f6486d)

**The roofline.** At 55,000 operations a second, three nodes of 7 CPUs have about 8 cores to spare, so 500,000 rows a second may cost 16 µs each, for all three replicas.
We had assumed that the cost was the obstacle. But an idle build took only 8.4 to 10.4 µs a row, in three runs of 2 or 3 million rows, which end before most compactions. One node's profile:

| | Share |
|---|--:|
| Reading records from Pebble | 18% |
| Making entries; sorting and packing them | 11%; 5% |
| Applying them; putting a commit's writes in order | 9%; 9% |
| Merging runs in the write buffer; flushing | 11%; 8% |
| The log, the network, Raft and all else | 29% |

So tables that replicas ingest unseen could save at most the 37% of the middle rows, less what the source would spend on making them. They would also need a new rule for how a scanned row yields to a change.
We did not build that, and **the rule is as it was**. The obstacle is what a build does to the tail, and a pace that took too little of what was free.

### What changed

| | Alone |
|---|---|
| Parts are gathered in reused memory, sorted off the lane, and compressed with S2 | An entry of `by_status` takes 32 bytes in frames and logs instead of 80; of random values 45 of 76; of a unique index 257 of 345 |
| Rising keys are merged into a commit's writes, and not searched for one by one | Aimed at the 9% above. Not timed alone. |
| A shard remembers 16,384 recent writes between its sources, not 64 of each | With few busy sources every entry had needed two reads. In a test with 1,000 changes, only the 10 overtaken entries do. |
| A unique build is validated off the lane, at a build's pace | Not timed alone. The walk had taken whole lanes until it ended. A whole idle build of a million rows now costs 17 µs a row. |
| Bulk work falls to 4% before the engine refuses writes, also a follower's engine | Builds used to stop only once writes were being refused. |
| A first chunk has 512 rows, and 256 entries may always be under way | An overloaded node had built 394 rows a second. Three small ones then built 1,640. |
| A shadow gets a build's pace if that is more than its steady eighth | Not timed. |

**The pace** was the square of 2.5 ms over the mean wait. A proportional rule like that cannot give a build more without the wait being lower, and where replicas are far apart it gives nothing.
Now a lane raises its allowance for as long as the mean wait and its own queue are within their limits (`sched/builds.go`).

Fixed shares first showed where the limits belong, on 32 cores at 55,000 operations a second. A time limit of ours cut five of those six runs short, so only their ticks are left, and the host was short of CPU in five.

| Share | None | 0.3 | 0.5 | 1 | 2 |
|---|--:|--:|--:|--:|--:|
| Median of the mean wait, ms | 2.0 to 5.0 | 2.9 | 6.0 | 25 | 10 |
| Median of the lane's delay, ms | 0.3 to 0.8 | 0.5 | 1.0 | 6.2 | 2.0 |

### On 32 cores

`bench backfill --orders 8000000 --runs load --rate 55000 --cancel-after 14s`, on three nodes that had just been restarted, so with cold caches. One run each, with the switches of a329e846. No request failed in any.

| | Thousand rows a second | Lookup p99 before, during | Write p99 before, during | Seconds of 15 with a sign-up p99 over 50 ms |
|---|--:|--:|--:|--:|
| The old pace, and no packing | 278 | 3.6, 6.9 | 12, 48 | 3 |
| **The new one** | 356 | 3.8, 5.9 | 23, 40 | 4 |
| And lanes never share threads (a disturbed host) | 152 | 4.5, 6.6 | 109, 56 | 4 |
| And 16 processors for the runtime instead of 9 (disturbed) | 150 | 3.6, 6.9 | 13, 42 | 4 |
| And limits half as high again | 394 | 3.7, 9.9 | 11, 67 | 6 |
| As the fourth row, but random values | 255 | 3.8, 6.8 | 15, 39 | 3 |

**The goal is still missed, in rate and in the writes' limit.** With the new pace most seconds have a sign-up p99 of 16 to 26 ms, and a few have 55 to 80, whatever the pace.
We took the one at a build's start for the cost of 810 replicas decoding the new definition. On a smaller cluster it was a collection on all three nodes, during which two lanes stood still for 49 and 57 ms.
A build makes those much more frequent: a lone node that built 344,000 rows a second allocated 1.2 GB a second, and 38% of that was Pebble's blocks, which are never reused without cgo. That is the next thing to mend.

### What did not help

On one node of 7 CPUs at 30,000 operations a second, with a fixed share, and a switch that was flipped twice a second:

| | Median wait, ms | Slices read in a tick |
|---|--:|--:|
| As it is | 1.9 | 5.5 |
| One scan reads at a time on a node | 1.8 | 5.7 |
| A scan rests after each 64 rows | 1.8 | 4.1 |
| 20 processors for the runtime | 1.5 | 6.9 |

The last gain did not show on three nodes, by when resting compactions no longer kept processors.

**Still slow.** A source reads, sends and logs one chunk after another, so a table of three shards built 217,000 rows a second when idle. Reading one chunk while the last is sent should more than double that.
A unique index made about 80,000 on the lone node at 25,000 operations a second. It doubles the commits of each insert from its start, and the pace takes that for the scan's doing.
