# Large records, and the block cache

The engine's figures here are from benchmarks in `pebblekv`, without cgo, on three CPUs of a busy machine. The rows of one table ran at the same time, once each. Bytes repeat closely, and CPU within about a tenth.

## Values in files of their own

**The problem.** With records of 1 KB and more, minutes of writes brought waves of flushes and compactions. Pebble can keep large values in separate files, which a compaction need not rewrite.

**The measure** is `BenchmarkWrite -record-bytes 2000 -benchtime 3000000x`, with memtables of 64 MB and 2.8 GB of data at the end. Each cell has rising keys first, and then `-random-keys`.

| | CPU for a write, µs | Written for a write, B | On disk, MB |
|---|--:|--:|--:|
| As it was: a system call for each block of a table | 51, 67 | 6,260, 7,070 | 3,010, 2,840 |
| **Tables written 64 KB at a time** | 41, 59 | 6,420, 7,020 | 2,830, 2,840 |
| And values separated, rewritten once a table refers to 10 overlapping files | 41, 57 | 6,020, 6,200 | 3,740, 4,020 |
| And once it refers to 40 | 39, 54 | 4,780, 4,940 | 4,450, 4,270 |

**The choice.** We do not separate values. It saves up to 8% of the engine's CPU and 30% of its writes, for a third to a half more disk. Each flush spans all shards, so files of values overlap at once, and have to be rewritten after all.
It would also weaken what we promise of damage: Pebble checks the size of each table as it opens, but not that of a file of values, and a salvage or a drop on a full disk could no longer free space table by table.
The gain should grow with the depth of the tree, and we did not measure beyond 3 GB.

**It does win with records of 10 KB written flat out,** at about 150 MB a second (700,000 writes, one run). Without it a write cost 107 µs, and compactions ended 8.2 GB behind, with 33 files for a read.
With it, at depths of 10 and 40, a write cost 99 and 91 µs, and they ended 4.4 and 0.5 GB behind, with 12 and 4 files. Flushes stalled writes in all three. Such a load would be a reason to teach the repairs about those files.

With half as many writes, no compression, MinLZ, blocks of 16 KB and a base level twice as large were all within 6% of the usual settings in CPU, and wrote no less.

## A small block cache

**The problem.** Without cgo the block cache is on the Go heap, three objects to a block. A node gave it 30 to 40% of its memory, and a full one made a collection take 100 to 235 ms.

**The measure** is `BenchmarkCache`: reads of 7 million records of 300 bytes, all of which the page cache holds.

| Cache, MB | CPU for a read, µs: uniform, skewed | Garbage for a read, KB | CPU for a collection, ms |
|--:|--:|--:|--:|
| 64 | 11.4, 8.2 | 8.2, 4.5 | 9, 21 |
| **128** | 9.4, 6.8 | 8.0, 3.4 | 31, 21 |
| 256 | 12.0, 8.5 | 7.5, 2.9 | 54, 77 |
| 512 | 12.0, 8.1 | 6.7, 2.4 | 138, 107 |
| 1,024 | 11.2, 9.2 | 5.0, 1.8 | 221, 262 |
| 2,048 | 9.5, 6.6 | 1.7, 0.9 | 285, 183 |

A hit in a large cache waits for memory about as long as a read from the page cache takes. So the cache is now 128 MB and a five-hundredth of the tables (`pebblekv/watch.go`), and the rest is left to the page cache.
The price is more garbage, and so more collections, though each is a tenth as dear. Index blocks are now 4 KB instead of 64, since they may be missed too. A build with cgo has the same limit, and we did not measure one.

## Point reads

At the end of `BenchmarkWrite` with small records, with five to eight files for a read, a get of any record takes 18 to 22 µs, and a scan for one key 43 to 49. A fifth of all reading is the search of the memtable.
A unique value's lookup is such a scan, which no Bloom filter helps. Filters by value would save about 25 µs for each login that misses its shard's cache, or by our estimate 2 to 3% of a node's CPU on large data.
They need Pebble to know where a value ends in a key, and a filter that was built by another rule would hide keys. We left that. Turning off the compactions that reads ask for changed nothing: there were none.
