# Packed results, and a write without garbage

**The problem.** Of the 5.1 keys that an operation of the usual mix gave the engines, 1.8 were results by request id, which almost nobody reads. And a write made some 40 allocations in its base shard alone.
[An earlier entry](write-cost.md) had put the first at 2% of a write, and left it. It counts for more as the other layers get cheaper.

## Where results go

At 120,000 writes a second a cluster keeps 72 to 108 million results, on each of three replicas.

| Option | |
|---|---|
| Packs in the order of arrival, each with a Bloom filter in memory | 90 to 135 MB at ten bits a result, on the leaders alone. A new leader must read all packs to rebuild them, or every replica keeps them. |
| Packs that are sorted and disjoint, behind a buffer that puts ids in order | One seek finds any result. But all ids of a caller whose clock is a little slow miss the buffer, and a fast clock can push all others out. |
| Cut a pack whenever the replica saves, as the change log does | Replicas would differ, so checksums and a split's pulls would each need a second way. |
| **Packs by slices of 64 ms of the ids' times, cut after every 2 KB of results** | No memory but those 2 KB for each replica, and nothing to rebuild. Wrong clocks only make more, smaller packs. |

Only the last was built; the others are argued. The filter for new ids is the one that the leader had, its last 8,192 ids. It now grows to 65,536 on a shard that takes those in under two seconds.

- **Expiry** is one more range delete for each epoch.
- **A split** stores what has gathered, and gives each later result its own row. So packs never enter the dirty log, and the scan sends each child its part of each.
- **A search** reads at most one slice's packs. Ids of one instant could make that unbounded, so a slice takes at most 2,048, and the rest get rows of their own.
- **Stamped ids** have no fixed time, so writes by DynamoDB's protocol gain nothing. An epoch that has any is now kept until they are 12.5 minutes old, for the tokens of transactions.
  Raising the retention for all would have stored a quarter more for everyone.

## Slots

A write, its commit, its mutations and their bytes now live in one slot, which is used again. Replicas decode a commit in one pass into reused messages, and leave unusual fields to the generated code.
The bytes are still protobuf's, so there is one path for both data formats. Tests overwrite a slot's bytes as it is given back.

The leader still decodes its own commands. That is about 0.4% of a node's time, and its own copy may point into a request that has ended.
Logged and stored **bytes did not shrink**: they are mostly the record, and smaller ones would need followers to read.

## What each gains

`BenchmarkWrite`: the µs of CPU of three replicas, with the engine of that day, in three runs each in turn on an overloaded machine. The allocations include the benchmark's own, about 30 for a create and 12 for an update.

| | Before (d5136866) | Slots (77d2c7e1) | And packs (54e1af67) | Allocations, before and after |
|---|--:|--:|--:|--:|
| Create, no index | 26, 27, 27 | 19, 24, 26 | 21, 22, 23 | 49, 34 |
| Create, one index | 25, 28, 33 | 23, 26, 27 | 24, 24, 27 | 58, 34 |
| Create, 16 indexes | 89, 96, 101 | 59, 73, 78 | 65, 71, 71 | 151, 36 |
| Create with a feed | 40, 40, 42 | 23, 37, 38 | 33, 36, 38 | 70, 38 |
| Update of 1,000 records | 42, 43, 44 | 28, 38, 40 | 32, 37, 39 | 37, 16 |
| Update that moves an entry | 57, 62, 64 | 45, 59, 62 | 50, 52, 53 | 56, 18 |

**In whole nodes we could not show a gain.** Three nodes at 25,000 a second cost 145, 141 and 142 µs an operation without both (fb2f43e1), and 128, 152 and 160 with them, on that same machine.
All that runs beneath package `base` was 17.9, 18.3 and 18.0% of their profiles, and then 17.5, 14.9 and 17.2%.

We had guessed that garbage was half of the package's time. The profile by line says that it is misses of the processor's cache: a node has hundreds of replicas, and each gets one or two commands at a time.
The dearest lines were the first read of a command, a map of index shards, the list of recent ids, the table's ranges, and the cache's map. Three of those are now an array, a shorter search and two fields.
We did not measure that alone. The next step would be scratch memory that a lane's shards share, for about 1% of a node.

## Many indexes

Each further index costs the base shard's three replicas about 3 µs for a create, where it was 4.6. `bench indexes` on three small nodes, at 5,000 to 7,000 creates a second, put all of an index at 15, 18 and 27 µs
in three runs, beside 216 to 360 for a create with one. Those rates are low, and flatter the ratio. A run at 15,000 on 32 cores was cut off by our own time limit.

## A change feed's readers

Keeping the changes cost nothing that we could tell from noise, but one live reader added 27 µs to an operation. Each answer had one or two changes, and for it the replica saved its state and took a snapshot on another goroutine.
Now a shard with such a reader keeps its latest captured rows in memory (`base/tail.go`), and lets 50 ms pass between answers that are not full. The first change after a quiet spell still leaves after 5 ms.
With 30 ms, the same trial gave 17 µs. Each is one run.

`bench backup` on three nodes and 32 cores, at 60,000 operations a second, about half of which write to the table with the feed (203214f3):

| | Calm | With a feed | And a reader | A change's delay at p99, ms |
|---|--:|--:|--:|--:|
| µs an operation | 178; 173; 180 | 172; 181; 189 | 198; 202; 210 | 57; 52; 52 |

So a feed adds up to 5% to all the work, and with a reader 11 to 17%, which is more than 15% of the writes' part. A profile then showed 4 µs for each change in decoding its row,
and a numeric key went through `fmt`. Integers no longer do.
