# Write buffers in place of Pebble's memtable

**The problem.** At 200,000 operations a second the replicas apply 360,000 writes a second. In a prototype that does only the necessary work,
Pebble took 30 of an operation's 55 to 61 µs, and 18 of those went on inserts into the memtable. That is one skiplist of 256 MB for all of a node's
spaces, so each key waits for memory some twenty times. The prototype could also ingest tables, but its batches of 16 MB then cost as much again in compactions.

**The measure** is `BenchmarkWrite` in `pebblekv`: the keys of one node of nine, without Raft, and the reads that its leaders' caches miss. It keeps one key for each result,
as a cluster at format 3 does. 16 million writes are nearly seven minutes of the goal's load, and leave 2.4 GB in three levels. The machine was very busy (a load of 50 to 60 on 32 cores), so
**only runs that went side by side can be compared**, and each is a single run.

## The roofline

A write leaves about 400 bytes in 2.7 keys. Half of the bytes are overwritten or trimmed within 25 s.

| | µs for a write |
|---|--:|
| Copying and sorting it on the lane | 0.5 |
| Writing 200 bytes to a table, at the 370 MB/s at which Pebble's table writer went on one core | 0.55 |
| Reading and writing them again, once for each level below the first. That is about once while the tree has 2 GB, and grows with its logarithm. | 1.3 |
| In all, without reads | **2.4** |

## What we built

A commit becomes a sorted run, which is appended to a list for its space. Runs never change, so a snapshot is a pointer, and any goroutine reads them without a lock.
One goroutine merges a space's latest runs, by their keys alone: three at a time if the space is being read, and sixteen if not. Once all lists together hold 384 MB, a flush writes them to tables, which Pebble
ingests in one step. So a crash still keeps a prefix of all commits, the files are those that the last release reads, and the code for damage and salvage is unchanged.

| Seconds of CPU for 16 million writes | Memtable (392491b1) | Write buffers (0b5a6fcd) |
|---|--:|--:|
| On the lane: sets, deletes and commits | 15.8 | 18.0 |
| Inserts into the memtable; merges | 37.9 | 6.1 |
| Flushes | 25.6 | 23.0 |
| Compactions | 59.3 | 32.7 |
| Looking for runs of deleted keys | in the first row | 7.3 |
| Gets and scans | 57.3 | 43.6 |
| **µs for a write, all included** | **12.4** | **8.3** |
| Bytes written for a write | 573 | 373 |
| Left for compactions to do, MB | 2,141 | 1,911 |
| Stalls | 0 | 0 |

So writes alone went from 8.7 µs to 5.4, which is still over twice the roofline. Compactions gain because a flush is larger: a memtable spends a third of its bytes on its skiplist, and was 256 MB.
We did not run the memtable at the larger size, so that part of the gain is not the new structure's alone. The price is more to replay after a crash: up to 384 MB, and what came during an unfinished flush. We have not timed that.

A snapshot no longer waits for a queue to be written, and a lane no longer waits after 64 commits. It waits only if the buffers reach three times a flush, and the node refuses ever more writes from 2.25 times on.

## What did not work

| Side by side | µs for a write | |
|---|--:|---|
| As it is, 12 million writes | 8.66 | |
| Each entry has its key's first 16 bytes, and each run a sparse index of those (fab3a00d) | 8.91 | Searches took 4.0 s instead of 7.8, but sets, commits and flushes paid for the larger entries. |
| And a flush leaves out the deletions of keys that Pebble never had (5584f33a) | 8.76 | The build that was timed had a bug by which it left out nearly all deletions, so this is the most that could be gained. |
| As it is, 16 million writes | 9.72 | |
| No compactions for dense deletions | 9.92 | |
| Blocks of 16 KB, not 4 | 9.47 | We took 8 KB, for the sake of [scans](rebuild.md). |

| Not built | |
|---|---|
| An engine for each lane | Lanes now share one lock, which a commit holds to append to a list. It does not show in a profile. |
| Tables of their own for keys that die in time order | Packed results and the change log are about a quarter of a flush, by our estimate. It would take three tables for each space in each flush. |
| Values apart from keys | It needs columnar blocks, and [had cost more](storage-layout.md) than it saved. |

**Wrong guesses.** That the flush would become much cheaper: it is nearly all Pebble's table writer, a quarter of it Snappy and a fifth the kernel. And that deleted index entries, which are about a
fifth of a flush's keys, would weigh on compactions and pages.

## Brought over from 40ab17a

| | Its own measure |
|---|---|
| A prefetch keeps what it has read | With memory for a third of the data, gets took 2.1 s off the lanes and 0.06 s on them, of 32 s in all. Its rule is simpler now: a result holds until the space's next commit. |
| Runs of deleted keys are looked for off the lane | It costs the 0.45 µs of the table above. We keep it since that search can wait for the disk. |
| Goroutines that work off the lanes are kept; reads leave the lane once they wait 60 ms in a second, not 250; index shards have their own part of the caches | Not measured again. At 40ab17a growing stacks had taken 2.5% of the CPU on large data, and reads on the lanes 9% without reaching the old mark. |

We left its paced snapshots, for which it gave no measurement, and its settings of `malloc`, which we have in another form.

The same profile showed **pages still reading on the lane**, for 1.2 s. A page that misses the cache keeps 16 spare rows, which its prefetch had not read, so each made a second seek. The prefetch now reads them.
And **a record of 2 KB was never cached**, since the cache took items of up to 2,048 bytes. It now takes up to 16 KB if it could hold 256 of them, and has no cap of 32 MiB. We timed neither change.

## What is left

- **A read of Pebble costs 20 µs in a tree of one level, and 50 to 110 in one of six to eight**, nearly all of it in finding each level's table, index and range deletions. Data larger than memory is bound by that and by compactions.
  Three nodes of 200 MiB with 900 MB of data each took 473 µs an operation at 8,000 a second, and refused 2%: 15% of that was reads, and 17% compactions.
- Trimming the change log reads the engine on every replica's lane, about five times a second on a node, and may wait for the disk there.
- An open snapshot keeps its space's runs in memory after they have been flushed, and they are then counted nowhere. That is at most what the space had in the buffers.
