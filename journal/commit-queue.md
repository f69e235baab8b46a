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
No benchmark on our disks got that far behind: the deepest that we saw was 13 files for a read. So those two numbers are guesses, and only unit tests have exercised them.

**Wrong guess.** We first bounded only the queue's bytes. A benchmark then queued a million small deletes in one space, and one scan took 79 s to put them in order.
