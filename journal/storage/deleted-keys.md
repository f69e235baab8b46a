# Pages behind deleted keys

**The problem.** A page beyond the 128 rows that the top-N cache keeps stepped over every deleted entry in its way, on the lane. After 100,000 rows had left a value, 0.35 ms became 7.5.

| Option | |
|---|---|
| Delete the run again, as a range | Not built. Pebble's source shows that it still steps over the keys that a range covers in the same memtable, and a memtable holds millions. |
| Flush and compact when a scan meets many | Not built. It takes seconds and rewrites other shards' data, and pages are slow until then. Pebble does compact tables that are dense with deletes. |
| A larger top-N cache | Not built. It knows only the ends of a value, and only on the leader. |
| **Each space remembers its holes, and scans seek past them** (`pebblekv/holes.go`) | Chosen. It is all within the engine, serves every kind of scan, and may forget anything. |

A hole is a range in which an iterator found no key. A committed key ends the hole that it falls in. So a long run is kept as many holes of 512 keys: with one large hole,
a merchant's next order could have made us forget a million. One delete in 256 or more also looks to both sides of its key, on every replica, so that the first page is not the one to find a run.

**The measure** is `BenchmarkPage`, without cgo: 50 rows, either way, among 1,000 rows between which a million were deleted and not yet compacted. One run each, of 40 pages before and 2,000 after.
This is the engine's part alone. A whole page costs a client about 350 µs.

| | Mean, before | Mean, after | The slowest, before | The slowest, after |
|---|--:|--:|--:|--:|
| Nothing was deleted | 9 µs | 7 µs | 0.08 ms | 0.4 ms |
| One run, deleted in order | 47,500 | 13 | 120 | 0.4 |
| 1,000 deleted keys after each row | 4,700 | 142 | 8 | 2.4 |
| One run, deleted in random order | 120,700 | 135, nearly all of it the first page | 302 | **247** |

A delete took 0.22 to 0.33 µs either way, and 2.1 to 2.3 in random order.

**What is left.** Keys that go in random order form a run only at the very end, so the first page finds it, and holds its lane up meanwhile. So does the first after a restart, if no compaction has taken the keys.
Runs of under 32 keys are still stepped over. Snapshots have no holes, but are read off the lane.

**How we know that it hides no key.** The simulation uses another engine, so `TestHolesHideNoKey` has keys fall in holes and on their bounds while commits are queued. We broke the code in five ways, and it failed each time.

**Sweeps** (`pebblekv/sweep.go`, from 40ab17a) have since replaced the look around each 256th delete, which ran on the lane. A sweep runs off the lane, and goes on for as long as it finds new holes,
so it also finds the runs that keys deleted in random order form at the very end. A commit can overtake it, so the space lists the keys that it commits during each step, and a hole that has one of them is dropped.
Holes now cover the [write buffer](write-buffers.md) as well as Pebble.
