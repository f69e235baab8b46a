# How state is stored

**The problem.** A node holds up to 140 replicas, which come and go, and apply every write three times over in the cluster.
Storage is therefore the largest single cost of a write.

**Spaces.** One Pebble holds them all, each under a prefix. A Pebble for each replica would have meant 140 sets of memtables and
files; we did not try it. The prefix is the id of a *space* and not of the shard, so a snapshot fills a fresh space while the old one
serves, and one record in the Raft log switches over. Pebble runs without its write-ahead log: after a crash, a space is as of one
of its commits, and the Raft log replays the rest.

**The measure** is `BenchmarkWrite`: one node's share of Quillmart without Raft, with 400,000 records, then 800,000 writes. Each
reads a record and an absent request id, and writes the record, its change, the id and usually an index entry. A page is read every ten
writes. CPU includes compaction. The machine was shared, so trust only large differences in time; the bytes repeat closely.

**What mattered most was not a setting.** The first version took 54 µs a write, which at 120,000 writes a second on three replicas
is 19 cores. A read cost about 9 µs whether or not the key was there, largely waiting for memory in the memtable's skiplist. So the state
machines were written to call the engine less than this benchmark does. In the engine:

| | CPU for each write |
|---|---|
| First version: columnar blocks, L0 compacted at 4 sublevels, a commit for each write | 54 µs |
| Row blocks, and L0 compacted at 8 | 46 µs |
| Commits of 24 KB, pending in Pebble's indexed batch | 42 µs |
| The same, pending in a sorted slice and handed over in key order (199a0e5) | 36 µs |

**Settings,** each changed alone from the last row, with 512 MB of memory. The machine was busier by then.

| | CPU (µs) | Written (B) | |
|---|---|---|---|
| Chosen: 64 MB memtables, Snappy, 4 KB row blocks, Bloom filters | 38 to 43 | 790 | three runs |
| Memtables of 16 MB | 56 | 2,250 | |
| Memtables of 128 MB | 34 | 560 | Better, but four of them would leave no cache. |
| 32 MB of memory in all | 70 | 2,400 | It kept to 32 MB. |
| No compression | 38 | 1,050 | 58% more disk. |
| Zstandard | 79 | 550 | |
| Blocks of 16 KB | 43 | 840 | No gain while all fits in the cache, and four times the read when it does not. |
| No Bloom filters | 46 | 780 | |
| L0 compacted at 4, and at 2 | 48, 55 | 1,300, 1,840 | Pages were no faster for it. |
| Columnar blocks | 48 | 830 | |

No run stalled writes. Separating values from keys needs columnar blocks. In the first version it wrote 24% less for the same CPU, and
row blocks saved 22% of the CPU, so we took those.

**Wrong guesses.** Huge pages for the heap changed nothing in this virtual machine, and neither did cgo. We expected Bloom filters to make an
absent key nearly free. They help little here: the memtable is searched first, and Pebble's `Get` ignores the filters of the last level.

Later measurements are in [larger-than-memory](larger-than-memory.md) and [churn](churn.md). A run seven times as long there made us raise the memtables to 256 MB, where memory allows.
