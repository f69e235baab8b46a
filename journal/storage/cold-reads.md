# Reads from the disk

**The problem.** With data larger than memory, a loop must not wait for the disk, and neither may a lookup wait for anything but its own reads.

**How we looked.** A throwaway build tried each read of a table with `RWF_NOWAIT`, and noted the stack of each that missed the page cache. Three nodes of two CPUs held 5 million records each in 500 MiB, page cache included,
and answered 9,500 operations a second on a very busy machine. These are the misses of one node in 10 s. Each took about 0.6 ms.

| Who read | Misses | Now |
|---|--:|---|
| Prefetches of records; of pages; of logins and claims | 4,800; 1,260; 490 | Off the lane, as before |
| A follower that answers a login | 350 | **Was on the lane.** A follower now prefetches too. |
| Each replica, as it applies a trim of the change log | 180 | **Was on the lane.** It now remembers where its batches begin (`base/batchstarts.go`). |
| Sweeps for deleted keys | 200 | Off the lane |

Reading the code showed three more, which this mix does not meet:

- **A write under a new random key read a block.** Pebble's `Get` ignores the filters of the last level. A space whose gets keep finding nothing now uses an iterator, which does not (`pebblekv/get.go`).
  In the test, 1,000 such gets make under 100 reads. In `BenchmarkWrite` one fell from 30 to 50 µs to 8 to 25, with everything in the page cache.
- **The look for an earlier try** was on the lane, for a retry and for every write by DynamoDB's protocol. It is now prefetched. A new id of the usual kind needs no read at all.
- **Lookups waited behind writes** in a lane's one queue of prefetches, and lost their priority when they came back. They now have a queue of their own, and return as urgent events.

## Off the lane, but without a processor

A node has about three of the runtime's processors beyond those of its loops and its syncer. A goroutine keeps its own through a system call until the monitor takes it away, and we had [let that sleep](sync-cost.md) for 10 ms at a time.
So of 16 prefetches only three were at the disk. Flushes, merges and up to four compactions also kept theirs while they rested. Package `blocking` now gives the processor up first.

| How long other work waits for a processor | Keeping it | Giving it up | The price |
|---|--:|--:|---|
| `BenchmarkReads` in `coldread`, p99 of three runs | 17, 22, 24 ms | 1.5, 0.9, 1.9 ms | None that we could see |
| `BenchmarkSleep` in `blocking`, median of two runs | 3.1, 3.1 ms | 0.19, 0.17 ms | 37 µs for each rest, so the first to rest still keeps its processor |

We did not try simply having more processors, since the collector would run a worker on each idle one.

**The roofline.** That benchmark also shows that this disk gives about 16,000 random reads a second, however many wait. The mix missed about 0.22 times for each operation, over all three nodes.
So three nodes on one such disk cannot pass about 70,000 operations a second with memory for a fifth of their data, before any write.

## The first run on 32 cores

Three nodes held 11.9 million records in 70 shards, with `--memory-cap 700MiB`, by eviction and not by a cgroup (f650b484). Each row is one run, of 25 s under the cap and 5 s without, just after a restart. No answer was wrong.

| Offered | Answered | Lookup p99, ms | Writes | Nodes' µs | Tables for a read |
|---|--:|--:|--:|--:|--:|
| 50,000, without the cap | all | 1.4 | 13 ms | 198 | |
| 40,000 | 38,100 | 62 | 8% refused | 403 | 10 |
| 70,000 | 44,300 | errors | 61% refused | 362 | 9 |

That is harsher than the goal's 40 million records, since the same rates meet a third of the memory. We have not run that size, nor the earlier code on this one.
At 70,000, prefetched scans took 26% of the CPU and scans on the lanes 6%, the collector 9%, compactions 8% and gets 8%. So we took the next steps to be in the scans:

- A login seeks in every level, since no filter knows a unique value. Filters by value, or entries under the value alone, would make it a get.
- Level 0 was twice as deep as it is meant to be, probably since compactions rest until it has seven sublevels.
- Something still scans on the lanes. We suspect pages whose prefetch a commit or a pending write has voided.
- The caches are divided among all replicas, though mostly leaders use them.

## Where a cold read's time went

A throwaway build (ff2725db, and later a02175d8) timed each step of a prefetch, and had a switch for each change below. **The profile had misled us: most of the tail was a wait for one of the runtime's processors,** which no profile shows.
Prefetches are a third of a cold node's work, and they shared three processors with the collector and the compactions. A channel also queues the goroutine that it wakes on the sender's processor, which a loop keeps for 10 ms.

One node of seven CPUs held 13 million records, and was offered 18,000 operations a second on a very busy machine. The two switches changed every 5 s, so each cell has two spans.

| From the loop's call until the read begins, ms: median (p99) | 10 processors | 20 |
|---|--:|--:|
| Woken by a channel | 6.5 (27), 1.9 (18) | 0.49 (7.6), 0.57 (11) |
| **Woken through the kernel** (`stopper/pool.go`) | 1.8 (14), 2.1 (16) | 0.11 (5.0), 0.06 (2.8) |

What we had taken for the disk's time fell too, from about 2 ms to 0.3, since a read needs a processor again when it returns. A node now has one more processor for each core while its data is cold.

The other changes:

- **Scans on the lanes** were prefetches that had been thrown away, but seldom for a commit. They served only what ran at once, and a busy lane makes requests take turns. They now last as long as their request,
  and pending writes are laid over them. In a profile on ten CPUs such scans were then 0.5% of the CPU.
- **Filters by value** (`pebblekv/prefixes.go`). A table's index lists two bytes for each value in each block, so a login or a page reads only blocks that have its value. They go by the value's first field alone.
  Pebble's own prefix filters would have voided those of all stored tables. A second row for each unique value would have needed a new format, and done nothing for pages. A filter for a whole table would stay in memory without a bound.
- **The lookups' caches** are divided among leaders, and a value's first rows take an eighth more than their size, and not up to twice.
- **Compactions read 256 KB ahead.** This machine's kernel would read up to 16 MB.

On 32 cores, with 11.9 million records in 154 shards and `--memory-cap 700MiB`. Each row is one run of 8 s at each rate, after a restart, on the data that the run before had left. No answer was wrong.

| Run | | At 40,000: lookup p99; slowest write's, ms | Nodes' µs | Answered of 70,000 |
|--:|---|--:|--:|--:|
| 5 | All the switches off | 41; refusals | 399 | 48,200, with failed lookups |
| 3 | The processors, the caches and the lasting prefetches | 17; 46 | 404 | 57,800 |
| 1 | And the filters and the small read-ahead | 16; 42 | 396 | 58,900 |
| 2 | And waking through the kernel | 16; 57 | 391 | 55,600 |
| 4 | The same, and the Raft log is dropped from the page cache (not kept) | 20; 62 | 398 | 55,600, with failed lookups |
| 6 | The same as 2, with three quarters of the cap as `--memory` | 18; 55 | 368 | 63,000 |

The filters took a node's reads of blocks from 12,400 a second to 8,100, but its prefetches also fell by 15%, for no reason that we know. Waking through the kernel took the median start from 0.30 ms to 0.06, and did not show in the p99.
**In every row a node collected four to eight times a second.** Its caches left the heap about 40 MB to grow by, and half of the garbage is Pebble's blocks, which only cgo would reuse. So a small node's caches are now smaller. We did not time that.

### What showed no gain

| | |
|---|---|
| Loops that nap for 400 µs and not 100; a short kernel time slice for the readers | Neither showed in twelve spans of 5 s on a busy machine. |
| A shallower level 0 (not run) | Each level is about 2% of a cold node's CPU. By our estimate the further compactions would cost what it saves. |
| Blocks of 4 KB (not run) | A fifth less garbage by our estimate, and slower scans. |

## Forty million records: the goal is still missed

One run of 13a1587e on 32 cores, with 15 s at each rate after 5 s of warming up, straight after a load and a restart. Its host was somewhat short of CPU. No answer was wrong, and we did not audit.

    flags="--nodes 3 --generator-cpus 11 --audit=false --seed 47 --dir big --accounts 3000000 --orders 37000000
      --merchants 300000 --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36"
    ledgerline bench load $flags --restore-load -- --memory 6GiB
    ledgerline bench sweep $flags --loaded --unchanged --memory-cap 2288MiB \
      --rates 30000,40000,55000,70000,85000 --duration 15s --warmup 5s

| Offered | Answered | Lookup p99, ms | Slowest write's | Nodes' µs |
|--:|--:|--:|--:|--:|
| 30,000 | all | 4.3 | 21 | 426 |
| 40,000 | all | 4.8 | 28 | 355 |
| 55,000 | all | 20 | 84 | 308 |
| 70,000 | 69,500 | 38 | refusals | 268 |
| 85,000, the goal | 75,900 | 61 | refusals | 254 |

We did not run the earlier code at this size, nor PostgreSQL, nor half an hour. A long run has more compactions and more data, and would probably do worse.

**The roofline.** About 0.35 of the operations read the engine: updates, closes of old orders, and a third of the lookups. About 0.2 reach the disk, which at 85,000 is 17,000 reads a second.
In run 6 one of three nodes alone made 6,600, so the 32-core machine's disk gives more than the figure above. By our estimate a read needs 20 µs in Pebble and 40 in the kernel, so an operation could cost about 135 µs, against 120 on small data.
It costs 254, and **the nodes' 21 cores are full before the disk is.** On a busy machine a prefetch took about 200 µs: a fifth for changing threads, a fifth in the kernel's reading, and the rest spread thinly
over Pebble's levels, apparently waiting for memory. The next design would read on the loop and only submit what misses, but Pebble has no way to suspend a read.

**Is the cap fair?** Its size is: 2,288 MiB is 18% of the 12,500 MiB that a node had on disk, with its log. But half an hour at 85,000 would nearly double the records, and so end with a tenth.
Eviction takes no notice of which pages are used, so it is harsher than a cgroup, and three nodes share one disk. On the other hand the nodes are not charged for reclaiming, and the host probably answers many reads from its own memory.
We did not compare it with a cgroup. Since the CPU gives out first, we do not expect one to close the gap.

## Large records

Three nodes of two CPUs took 5,000 operations a second on records of 16 KB, which is nearly 30 MB a second for each log. Others used the same disk.

- **To delete a table took 2 to 5 ms,** on a file system that discards, and each node deleted about 28 a second, in bursts. Syncs of 60 to 90 ms began with the first compactions. A slow deletion is now followed by a rest.
  The longest syncs of five spans were then 15 to 76 ms, and the run's p99 was as before, so **the gain is not shown.** Pebble's own pacing lets a second's worth go at once, and holds up `Close`.
- A sync that lengthens a new file of the log took 4 to 7 ms, and others 0.6. There was one for each megabyte.
- Making the writers of tables rest after 32 KB, as well as after 100 µs, changed nothing, and went again.

On 32 cores, 500,000 records of 2 KB took 60,000 operations a second for 40 s, in one run each. The host withheld about 75 s of CPU from each.

| | Lookup p99, ms | Slowest write's | A sign-up's, in single seconds |
|---|--:|--:|---|
| 4f2335ca | 4.9 | 86 | 65 to 147 for 18 s, and then 14 to 58 |
| 13a1587e, which also fills the log's next file ahead of the syncer | 3.5 | 58 | mostly 9 to 14 for 19 s, and then 20 to 114 |

**The writes' limit is still missed.** The later half is worse than before, and we do not know why. It is about when compactions would begin, but a host that was short of CPU would look the same.

## What can still hold a lane up

| | |
|---|---|
| Catching a follower up from a Raft log that has left the page cache | Nine parcels in ten take under 0.9 ms, and the worst 12 to 17. Fetching the log in stretches of 512 KB (571a09cb) made the worst 17 to 35: the kernel already reads ahead. The cure would be to read off the lane. |
| A commit, once the write buffers hold three flushes | The node refuses its own writes before that, but it goes on applying other leaders'. |
| A node's reads before it finds that its data is cold | It looks once a second, and wants to have waited for 60 ms of that. |
| An index's fetch of old changes, and a replica's first trim after a start | They read the change log, which is as a rule still in the page cache. |
| The apply of a change that may be stale, in a build; of a child's row, in a split | Each is one get, which the filters usually answer. |

An ingestion or a compaction never does. Readers take only the lock of Pebble's list of tables, and Pebble gives up its main lock while it writes the manifest.
