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

## On 32 cores the goal is missed

Three nodes held 11.9 million records in 70 shards, with `--memory-cap 700MiB`, by eviction and not by a cgroup (f650b484). Each row is one run, of 25 s under the cap and 5 s without, just after a restart. No answer was wrong.

| Offered | Answered | Lookup p99, ms | Writes | Nodes' µs | Tables for a read |
|---|--:|--:|--:|--:|--:|
| 50,000, without the cap | all | 1.4 | 13 ms | 198 | |
| 40,000 | 38,100 | 62 | 8% refused | 403 | 10 |
| 70,000 | 44,300 | errors | 61% refused | 362 | 9 |

That is harsher than the goal's 40 million records, since the same rates meet a third of the memory. We have not run that size, nor the earlier code on this one.
At 70,000, prefetched scans took 26% of the CPU and scans on the lanes 6%, the collector 9%, compactions 8% and gets 8%. So the next steps are in the scans:

- A login seeks in every level, since no filter knows a unique value. Filters by value, or entries under the value alone, would make it a get.
- Level 0 was twice as deep as it is meant to be, probably since compactions rest until it has seven sublevels.
- Something still scans on the lanes. We suspect pages whose prefetch a commit or a pending write has voided.
- The caches are divided among all replicas, though mostly leaders use them.

## What can still hold a lane up

| | |
|---|---|
| Catching a follower up from a Raft log that has left the page cache | Nine parcels in ten take under 0.9 ms, and the worst 12 to 17. Fetching the log in stretches of 512 KB (571a09cb) made the worst 17 to 35: the kernel already reads ahead. The cure would be to read off the lane. |
| A commit, once the write buffers hold three flushes | The node refuses its own writes before that, but it goes on applying other leaders'. |
| A node's reads before it finds that its data is cold | It looks once a second, and wants to have waited for 60 ms of that. |
| An index's fetch of old changes, and a replica's first trim after a start | They read the change log, which is as a rule still in the page cache. |
| The apply of a change that may be stale, in a build; of a child's row, in a split | Each is one get, which the filters usually answer. |

An ingestion or a compaction never does. Readers take only the lock of Pebble's list of tables, and Pebble gives up its main lock while it writes the manifest.
