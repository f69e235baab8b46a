# A change feed

**The problem.** Applications want every change of a table, and a backup needs the same. The change log could serve neither: it holds only what writes do to indexes, and it stays behind when a shard splits.

Only the chosen design was built. The others were ruled out on paper, for the reasons given.

## Where the changes lie

| Option | Why not, or why |
|---|---|
| Add the records to the change log, and let readers go from a parent to its children, as in Kinesis | A parent would have to be kept, replicated and moved for as long as its changes are, which may be a year. Every client would have to know of lineage, and segments would be shards. |
| Write them to a second table | A second commit for each write, and no atomicity between the two. |
| **A row for each change, beside its record** | It goes into a child by the copy that moves every other row. The price is that a split copies the kept changes too, up to 1 GiB a shard. |

## What orders them

An LSN will not do once rows move: a merged shard has two parents' LSNs, and they overlap. And a backup needs an order across shards, or a unique value can get two owners.
So the key of a row is a **commit time**, from a hybrid logical clock. We pass it along only where one write depends on another: within a shard, from parents to children, and from the write that gives up
a unique value to the one that claims it. The last costs nothing new, since the index shard hears of the first and answers the second. It keeps one number, not one for each value.

We did not take a time from the catalog for each write (a round trip, and a single point of failure), nor wait out the clocks' error as Spanner does (it assumes a bound on that).
The price is that two unrelated writes within the clocks' error may be ordered either way. [The guide](../../docs/backups.md#what-a-moment-means) says what that means for `--at`.

A position is then a span of hashes and a time. It can be cut anywhere, which gives segments and splits at once. After a merge the spans of a cursor have different times, and each would read all the merged
shard's rows, so a watch lets the one that is ahead wait until the others have met it, and joins them.

## Snapshots

The engine keeps no old versions, and a snapshot of it would pin files and die with its node. So a snapshot is *the records that have not changed since it began*, which their versions tell. The rest come as changes anyway.
It can last as long as changes are kept, and go on at another leader or a child. It is not the table at one instant until the reader has also taken the changes up to its end.

## What it costs

`go test ./internal/shard/base -run '^$' -bench 'Write/^(create|update)' -benchtime 200000x`, on 4 cores of a shared machine. These are three replicas' work on 300-byte records, without Raft and the network.

| | CPU, µs | Allocations | Raft log, B | Engine, B |
|---|--:|--:|--:|--:|
| A create, before this work (three runs) | 28, 32, 29 | 59 | 425 | 443 |
| The same after it, without a feed | 31, 31, 33 | 59 | 425 | 443 |
| With a feed (one run) | 44 | 71 | 439 | 798 |
| An update, before | 82, 75, 71 | 36 | 389 | 402 |
| After, without a feed | 78, 66, 85 | 36 | 389 | 402 |
| With a feed | 109 | 54 | 417 | 773 |

The Raft log hardly grows, since the new record is in the commit already and the old one goes as a patch from that.

In `bench backup` on 3 nodes and those 4 cores, at 4,000 operations a second and 12 shards, a change reached a Go reader in 20 ms at the median and 36 and 38 at p99 (two runs), counted from when its leader took the write.
Most of that is by choice: a shard that had no more is not asked again for 30 ms, which bounds the calls to a table of hundreds of shards.

## Wrong guesses

- **A waiting reader looked like a waiting client.** A lane paces background work by how many requests are open, and a watch keeps one open at every shard. So one reader would have slowed every build and split. We found it by reading the pacer, and did not measure it. Such requests no longer count, and are the first to be refused.
- **A new consumer was shown an hour behind** on a table that was a minute old. Its first position is "an hour ago", and its first note went out before it had read anything. It now waits for a real answer.
- **Large answers.** With 4,096 rows in each, the lookups' p99 during a backup was 6.2 times the calm one. An answer now has 512, as a slice of a build has. See [backup](backup.md#speed).

## Checks

One simulated schedule in seven has feeds, with slow and quick readers, snapshots and cuts. The checker wants every version that a client saw, no other that no write explains, and one owner for each value at *every* commit time.
Seven bugs are planted (`testdata/planted/feed-*`), and each is caught within the first 22 such schedules. Of the first 200 without them, one failed, for a fault of the schedule that had nothing to do with feeds.
The simulation's readers then called the shards themselves. [Later work](feed-under-the-rules.md) brought the real reader under it.
