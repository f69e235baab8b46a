# Our own reads of Pebble's tables

**The problem.** On data larger than memory a get took about 100 µs of CPU and a scan of one value 165, where the kernel's part is 15.
[Each then changed threads twice](large-data-on-32-cores.md), and Pebble's blocks were half of all garbage.

**How we knew.** One node on three CPUs of a busy machine held 10 million records under a cap of 900 MiB, and answered 9,000 operations a second. `perf` showed no function of note.
A read opens an iterator and a reader of deleted ranges in each of seven levels, and finds each filter, index and block through the block cache. Nearly every step waits for memory.

## The options

| | |
|---|---|
| A larger block cache, or cgo | [Tried before](large-data-on-32-cores.md#what-each-change-gains-by-itself). They leave the steps as they are. |
| A fork of Pebble with resident filters | It saved a quarter in a trial, and we keep no forks. |
| `RWF_NOWAIT` under Pebble, in its file system | Pebble shares a failed read with all who wait for that block or table, and a file system cannot tell which caller may give up. Each try would also cost the whole 100 µs. Not built. |
| io_uring | The read would still have to be suspended inside Pebble. Containers often forbid it, and a plain `preadv2` already starts the disk. Not built. |
| **Reading the tables ourselves** | Chosen. Pebble still writes, compacts, recovers, and reads snapshots and long ranges. Its exported packages decode the footers, filters and blocks. |

## The design

`kv/resident` keeps each table open, with its filter, its deleted ranges and a flat index. It lists the tables after each ingestion, and before Pebble deletes one.
A list from before a compaction gives the same answers as one from after it, so nothing has to be in step with Pebble's compactions.

- **A get** searches each level's bounds, looks at one line of a filter, and reads one block into a buffer that is used again.
- **A scan within one value** merges the blocks whose lists have that value. It declines if a deleted range is in its way.
- **There is no block cache** on this path. The records' and the pages' caches above it have what is hot, and the page cache the rest.
- **Memory.** All this takes 0.9% of the tables' size, and may have five twelfths of the engine's memory. Beyond that the lowest level loses its filters, and then its tables go back to Pebble.
  Our first version opened tables until the budget was spent. New tables of level 0 would then have stayed out, and with them every read.
- **Open files.** The lowest tables are opened for each read once the others have used the share of the limit on files. With three quarters of them so, that cost 9 µs for an operation.
- **A try** reads with `RWF_NOWAIT`. A miss has set the disk to work, on all levels of a scan at once. The lane tries again after 150 µs, and doubles that pause. After seven tries, or for a read that is long or
  declined, a thread takes over as before. So every error of the disk is still met by a read that waits.

## What it gains

The node above, one run each, in µs for an operation:

| | Before | After |
|---|--:|--:|
| Scans ahead of time | 36.9 | 19.8 |
| Gets ahead of time | 24.1 | 12.7 |
| Waking readers | 5.5 | 0 |
| The collector | 5.1 | 3.2 |
| All | 195 | 168 |
| Garbage, KB | 19.0 | 9.7 |
| Operations that wait for a read | 0.46 | 0.25 |

Of the 32.5 that are left, 9 are the kernel's and 4 Snappy's. A thread's wake-up costs several times more on the larger machine.

A cold node used to get a further processor for each core. It now gets them only while threads wait for half a second in a second, since each also brings one of the collector's workers. We did not time that alone.

### Other data

The same node and rate, one run each of 25 or 40 s, while the machine was less busy. Each held about 3 GB. No answer was wrong.

| | µs | Of those, reads | Wait for a read | Read from the disk, KB | Garbage, KB |
|---|--:|--:|--:|--:|--:|
| Ids that rise | 132 | 27 | 0.26 | 2.6 | 9.0 |
| Logins spread evenly | 133 | 27 | 0.28 | 2.7 | 9.1 |
| Random UUIDs (`--uuids`) | 153 | 35 | 0.36 | 3.8 | 10.7 |
| 1.4 million records of 2 KB | 152 | 26 | 0.27 | 3.7 | 14.2 |

**Which operations read, and must they?** Of the 0.46 that are prefetched, 0.24 are updates and closes of old orders, whose leader needs the record. The rest are logins and pages that the leaders' caches lack.
A quarter go on to the disk. Followers read nothing for a write: gets on the lanes, outside prefetches, were 0.5 µs. So we removed no read, and only made each cheaper.

## Compactions

`BenchmarkWrite` with `-orders 37000000 -memory 457`, for ten minutes of the mix, one run each. A flush writes 302 B for each write.

| Level 0 is compacted at | A level is so many times the one above | Other | Bytes for a write | Levels that a read may meet |
|--:|--:|---|--:|--:|
| 4 sublevels | 10 | As before | 2,422; 2,397† | 4.5 |
| **4** | **5** | **Chosen** | **2,041†** | 5.5 |
| 4 | 4 | | 2,012† | 5.6 |
| 8 | 10 | | 2,157 | 6.5 |
| 8 | 10 | Twice the memory, and so the flushes | 1,712 | 6.5 |
| 8 | 4 | | 1,737; 1,654† | 7.5 |
| 8 | 4 | Flushes half as large again | 1,719† | 8.1 |
| 8 | 5 | A base level twice as large | 1,628† | 7.7 |
| 16 | 10 | | 1,828 | 10.5 |
| 16 | 4 | A base level 2.7 times as large | 1,403 | 11.4 |

† With tables a quarter as large, which is nearer to their share of a real node's data.

**Half the bytes was not reached.** Each level writes about 1.5 times what comes into it, so fewer bytes mean more levels or sublevels for every read. We built the deeper level 0 for small nodes, and took it out again.
On the node above it wrote 0.8 KB for an operation and not 1.1, but reads took 3.4 µs more, and that run of 150 s had errors while the host took a core away. A scan that Pebble makes took twice as long in the benchmark.

## On 32 cores

Three nodes with 21 CPUs held 40 million records, 12 GB each, under a cap of 2,288 MiB by eviction.

**The first runs showed no gain at all:** 339 µs at 50,000 a second with the resident tables and without, and refusals at 75,000 and 100,000. The counts said why: garbage, hits in Pebble's cache and wake-ups of readers were as before.
We had tied being resident to being open, and a limit of 20,000 files, as our machines have, allowed 1,300 tables, where a later load made 3,700. Our small node had 700, and could not show that.
Pebble could keep 1,700 open, so it too had probably been opening tables again and again in the earlier runs of this size. At 75,000 the deeper level 0 and fivefold levels wrote 2.2 KB for an operation and not 3.0, for 24 µs and not 26.
The host withheld 0.9% of the CPU over those runs, and as much over the next.

**With that mended** (c06e09b6), on a new load. Each row is one run on a copy of it, after 10 s of warming up, with the default six lanes. No answer was wrong, and we did not audit.
The last columns are µs for an operation, from a profile of 8 s.

| Offered | For | µs | Lookup p99; slowest write's, ms | Garbage; tables written, KB | Loops and network | Reads | Waking readers, and Go's scheduler | Compactions |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **40,000** | **180 s** | 366 | **6.3; 23** | 12.8; 3.2 | | | | |
| 40,000 | 20 s | 361 | 6.9; 24 | 13.5; 1.9 | 230 | 37 | 9 | 44 |
| 50,000 | 20 s | 309 | 11; 34 | 12.5; 2.4 | 184 | 37 | 7 | 47 |
| 50,000, without resident tables, in the first runs | 20 s | 339 | 32; 91 | 18.7; 2.2 | 174 | 59 | 32 | 25 |
| 65,000 | 20 s | 262 | 34; 129 | 12.4; 2.3 | 141 | 43 | 6 | 42 |
| 75,000, with five lanes | 20 s | 225 | 23; 89 | 12.5; 3.0 | 113 | 39 | 4 | 43 |
| 100,000 | 20 s | 207 | 138,000 calls failed | 14.1; 2.5 | 95 | 39 | 5 | 32 |

**The goal of 100,000 at 150 µs is missed.** 40,000 held for three minutes, once. We did not run ten minutes, nor the old code in turn on the same load, nor PostgreSQL. The row without resident tables is of an
older commit and another load, so other changes share in the difference.

**Fivefold levels showed no gain here.** The nodes wrote as much as they had with tenfold ones, and compactions took more CPU in these short profiles. We kept them for the benchmark's ten minutes, since a freshly loaded engine must first
fill its new level. That is a guess, and the two must be run in turn. [The benchmark](../speed/disk-work.md#tried-and-left-out) has since shown the same gain again.

## What we would do next

1. **Bring the deeper level 0 back,** and run it in turn. We took it out on the strength of runs in which compactions cost 25 µs. They cost 43 now, so a quarter of them is more than the reads would lose.
2. **Fewer lanes** at these rates. The loops and the network are half of all CPU or more, as on small data.
3. **Larger tables from a load,** so that all stay open. About three fifths were opened for each read.
4. **Garbage.** A node still collects 0.6 times a second. A page that misses its cache copies its rows three times.
