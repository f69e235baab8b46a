# Lanes that do not wait for the engine

**The problem.** Now and then a node stood still for a quarter of a second, and we had not found out why.

**How we knew.** We logged every write to Pebble that took over 5 ms. The long ones came exactly as a memtable was replaced by a larger one: 32 to 105 ms for one of 64 MB, and 153 to 269 ms for 128.
Without cgo a memtable is a Go slice, which is cleared as it is made, under the lock that all writers need, and a virtual machine is slow to supply new pages. Memtables double from 256 KB after each start,
so the largest come when a node has run for a minute or so. Another is made whenever a flush is late. And once four are full, Pebble takes no write at all, so a lane stopped together with its lookups.

| Option | |
|---|---|
| Grow the memtables at the start | Not built. Pebble can be made to only by writing to it, every idle node would hold them, and it does nothing for a late flush. |
| Foresee when a memtable is full, and replace it from another goroutine | Not built. It copies Pebble's accounting, and lanes would still need somewhere to keep their commits. |
| **Commits join a queue, and one goroutine writes them** (`pebblekv/queue.go`) | Chosen. It covers every reason for which a write may wait, and takes the inserts into the memtable off the lanes too. |

A space reads its queued commits from memory. The queue is one list for all spaces, so a crash still keeps a prefix of all commits. It holds half a memtable at most, and 64 commits of one space. Beyond that a lane does wait,
as it does to take a snapshot or open a space.

**Flow control.** The engine now tells admission what share of writes to refuse (`Behind`): all while Pebble is stalled, and from none to all as level 0 goes from 24 sublevels to 64. Background work waits meanwhile.
We saw that depth only in a benchmark of the engine alone, with records of 10 KB: at 33 files for a read, a get took twice as long as usual, and a short scan six times. So those two numbers are little more than guesses, and only unit tests have exercised them.

**On nodes.** `ledgerline bench steady` with 9 nodes on 32 cores that ran nothing else of ours, without cgo, three runs each in turn. The second commit also has the changes of [large-records](large-records.md) and [deleted-keys](deleted-keys.md).

| | | Before (0ed31a8) | After (176ba76) |
|---|---|--:|--:|
| 30,000 a second for 100 s, 500,000 records of 2 KB | Login p99, ms | 2,507, 815, 2.1 | 2.1, 3.2, 3.7 |
| | The slowest write's p99, ms | 2,818, 971, 21 | 22, 27, 326 |
| | µs/op | 356, 339, 302 | 299, 319, 306 |
| 25,000 a second for 50 s, the usual data | Login p99, ms | 3.5, 2.2, 2.3 | 2.5, 2.4, 2.3 |
| | µs/op | 276, 285, 289 | 295, 291, 292 |

So small records gain nothing in a short run, and may pay 2% in CPU. The two bad runs before should not all be put down to the engine, since the generator was as late in them as the answers.
In the third run after, 89 creates failed and writes waited while lookups did not. We do not know why. At 50,000 a second both commits collapsed in every run, with the generator seconds behind on its five CPUs.
`bench large` with 7.7 million records, 8,000 a second and memory for a sixth of them showed no difference beyond a busy machine's noise: login p99 10.5 and 5.4 ms before, 4.4 and 6.4 after; 224 and 271 µs/op before, 267 and 284 after.

**Wrong guess.** We first bounded only the queue's bytes. A benchmark then queued a million small deletes in one space, and one scan took 79 s to put them in order.
