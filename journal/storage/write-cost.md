# What a write costs its base shard

**The problem.** An update logged its whole record, stored it, and stored it again as the result for a retry. 100,000 updates of one integer in 1,000 records of 10 KB,
by HTTP on three nodes, left 1,015 MB in a node's engine and 977 MB in its Raft log. Now they leave 16 and 23 MB. That node wrote 421 MB instead of 6,162, and the three used 76 s of CPU instead of 142 (one run each).

**The measure** is `BenchmarkWrite` in `shard/base`: a leader and two followers on one Pebble, without Raft or the network. CPU is that of all three, compactions included.
The machine was overloaded by other work, so times are the range of three runs made in turn, and differences under a fifth mean little. The bytes repeat. "Before" is cd7d3d9, and "now" is 3d592a3, which also has a newer engine.

| One integer is updated | CPU (µs), before | now | Raft log (B), before | now | Into the engine (B), before | now |
|---|--:|--:|--:|--:|--:|--:|
| 400,000 records of 300 B | 55 to 67 | 50 to 57 | 385 | 390 | 710 | 405 |
| 1,000 of 300 B | 28 to 32 | 25 to 31 | 384 | 406 | 708 | 435 |
| 100,000 of 2 KB | 107 to 150 | 51 to 60 | 2,088 | 92 | 4,128 | 106 |
| 1,000 of 10 KB | 263 to 283 | 34 to 47 | 10,086 | 106 | 20,156 | 130 |

A create gains nothing: 19 to 21 µs before, and 22 to 23 now. Nor could we tell a difference in the CPU of the usual mix on three nodes, with records of 200 B (155 and 172 µs an operation, against 155 and 178)
or of 2 KB (196 and 203, against 179, 181, 195 and 211). The base shard's own code is about a seventh of a node's time there. In the run with 211, some writes failed; we did not find why, and the two runs after it had none.

## The record in a retry's answer

| Option | |
|---|---|
| Answer a retry without the record, once that has changed | The caller could then tell a retry from a first try. |
| Keep the change in the result, and a whole copy at the start of each run of changes | A record that is updated once, as most are, still has its copy. |
| Keep the ways back inside the record's row | They are then written again with every update. |
| **The next write leaves an undo record** | An update that nothing follows keeps nothing. One that is followed costs a key of some 25 bytes. |

That key is why 1,000 small, hot records gain no CPU, though they keep 23 MB instead of 109 after 300,000 updates. A retry walks back through at most 256 patches.

## Replicating only the change

Followers could read the record and apply the update. We did not build that: it is a read on every replica, which blocks the lane when the data is cold, and the engine would still be given the whole record.
So a patch is a second row beside the record, which a follower writes without reading. The leader works it out, from the record as it was last stored whole.
A patch therefore repeats the earlier changes to other fields. Once those repeats add up to the record's size, it is stored whole again.

| | CPU (µs) | Raft log (B) | |
|---|--:|--:|---|
| 2 KB, undo records but no patches | 83 to 97 | 2,095 | |
| 2 KB, patches | 51 to 60 | 92 | |
| 300 B, no patches | 50 to 57 | 390 | A read that misses the cache: 14 to 21 µs. |
| 300 B, patches from 128 B on | 44 to 46 | 90 | The same, in a table of which 2.5% is patched: 19 to 25 µs. |

Patches begin at 1 KB, since below that every read of a table would pay for the updates of a few. A shard with no patches makes no second read.
A scan first made one read for each large record, at 6.4 to 9.4 µs a record of 2 KB. Reading the patches ahead made that 3.6 to 4.3.

## Indexes

The leader worked out both entries for every index. Now it first finds which fields differ, and passes over the indexes that have none of them. 10,000 records of 300 B:

| Indexes on the table | 1 | 4 | 16 |
|---|--:|--:|--:|
| The write changes none: CPU (µs), before | 26 to 34 | 36 to 37 | 39 to 47 |
| now | 24 to 30 | 31 to 32 | 31 to 37 |
| allocations, before and now | 39, 38 | 45, 38 | 69, 38 |
| It changes one: CPU (µs), before | 31 to 34 | 34 to 36 | 45 to 59 |
| now | 35 to 41 | 35 to 44 | 40 to 48 |
| allocations, before and now | 56, 57 | 62, 57 | 86, 57 |

This is the base shard alone. A unique index that carries its records is changed by every write to one.

## Results

Each epoch used to remember its greatest id, so that a greater one needed no read. But many callers' ids arrive a little out of order, and those took a read. Now the leader keeps the times and short hashes of its
last 8,192 requests, in order, and reads only for one that is among them or older. With ids up to 2 ms late that read was 5% of the benchmark's profile. Ids that were drawn long ago still take it.

**Not built: a cheaper home for results.** They could be packed into blocks, since their keys now rise with time. Not storing them at all bounds the gain: a create then took 13 to 17 µs instead of 14 to 21.
That is about 2% of what a write costs a cluster, and ids that came out of order would have needed a second place and a second read. Expiry is already one range delete every five minutes.

## How we know

Two schedules in three patch records of any size, or from 70 bytes on, and the checker holds all tries of a write to one record. Planted bugs: `undo-not-left`, `patch-outlives-its-record`,
`scan-ignores-patch`, `nested-change-skips-index`, `width-lost-by-update` and `new-leader-takes-ids-for-new`.
