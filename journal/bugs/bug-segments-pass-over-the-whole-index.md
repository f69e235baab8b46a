# Each segment of a scan passed over the whole index

**Found by** us: [no audit of a billion records ended](../cluster/peak-on-a-billion.md#the-audit). Every reader of `by_email` got the same 134 KB a second, and a shard answered 145 calls a second.

**Our guess was a fixed wait, and it was wrong.** The cluster looked idle because only sixteen lanes were at work, and those were full. One machine showed it at once, with no delay between nodes.

**Cause.** A segment of an `inexact` scan is a span of the values' hashes. Each page asked every shard of the index, since a spread value has buckets on other shards than its own.
A shard keeps entries in the order of their values, so the fifteen that had nothing each passed over 8,192 entries for each call, which takes 7 ms: 145 calls a second.
A scan so cost its segments times its entries. Our last cure, eight readers for each shard, had made that eight times as much.

**Fix.** A segment begins at the shards of its own hashes. Their replies say how widely the values that they have passed are spread, and only then are the following shards asked (`dispatch/scanindex.go`).
An older node says nothing, and then all are asked as before. So it needs no data format.

| 2 million accounts, three nodes on a busy machine, one run each | Before | After |
|---|--:|--:|
| 16 segments | 90 s, and 521 s of CPU | 16 s, and 67 |
| 128 segments | stopped after 100 s and 607 of CPU, with refusals | 14 s, and 69 |

**Our first form** did this only for indexes that are never spread, which needs no field. That mended the audit, but left 64 segments of `open_by_merchant` as they were: a million entries had not been read after 100 s.
The table has that form's figures. The last form read those entries in 1.6 s, and took 80 and 74 s of CPU for the table's two scans, on a busier machine. **Our second** read a page again if it took longer than it had looked back for moving rows, even if one shard had all of it. Only [the machines](../cluster/billion-again.md#the-audit) were slow enough to show that.

**Tests.** `TestASegmentOfAnIndexAsksOnlyTheShardsThatMayHaveItsRows` and `TestAPageOfOneShardIsReadOnceHoweverFarItLags` failed before. `TestTheSegmentsOfAnIndexHaveEachRowOfASpreadValueOnce` fails if the shards keep quiet about their spreads.

**Cost.** One number in a reply. A page that meets a spread value asks its home twice.

**What stays slow.** These grow only in step with the rows.

- An `inexact` scan in one segment asks every shard for a few rows, and some again: 17,000 rows a second from 64 shards. The exact scan, which reads the table, gave a million a second in 270 segments. `export` reads tables, and never had this fault.
- The scan of a unique index reads each row at its base shard, at 33 µs in all. Its entries carry their records, and could be trusted as a login trusts them. That changes what an answer rests on, so we left it.
- A shard passes over all of its rows for each segment that it has some of. So segments should be no more than a few times the shards.
