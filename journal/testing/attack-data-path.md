# An attack on transactions, the new data path and the import's formats

A model that had written none of the code read what is new between a1792f80 and 3ee75bed, and some of the commits up to
5ebbf429. It looked for ways to lose confirmed data, to answer wrongly, or to crash or wedge a node, and tried the
likeliest on real processes, by HTTP and the command line. It found four faults. None is a lost write, a crash, or a
wrong answer by a shard.

The machine had a load average of 150 to 575, and a process sometimes took four seconds to start. So these runs say
nothing about latency, and could not tell a stall of a few seconds from the machine's own.

## CSV keys that become one number

A file with the keys `1.1`, `1.10` and `2` gave "Imported 3 records", and a table of two. The column held only plain
numbers, so it was taken for numbers, and `1.10` replaced `1.1`. Section numbers, versions and medical codes such as
`250.0` and `250.00` all look like this. The tests had covered codes only with leading zeros.

| Option | |
|---|---|
| A key with a padded decimal is text | Data frames write integer ids as `1.0`, and a get of 1 would then find nothing. |
| Remember every key, and find real collisions | It is exact, but takes memory in proportion to the file. |
| **Ask for `--type` if a key has a decimal that ends in zero, and its cells differ in their count of decimals** | Chosen. No two cells can collide otherwise, but for `0` and `-0`. |

`TestCSVKeysThatDifferOnlyAsTextDoNotReplaceEachOther` fails without the fix.

## `replicas verify` beside a drop

One stress run seemed to hang in its final checks, just as another dropped its tables. Staged alone, `replicas verify`
took 50.6 s instead of 0.6 s if a table was dropped 0.2 s after it began. a1792f80 stalls too. The node looked whether
the shard exists only before its call. Once the replicas were gone nobody was left to say so, and the call waited out
its timeout. The call is now abandoned when its shard leaves the node's view, and three runs took 0.5 to 0.8 s.

Ending every call between shards by that rule was not tried. A caller's view may be older than the shard that it calls.
`TestACheckOfReplicasEndsWhenItsShardIsDropped` fails without the fix.

## A transaction that crowds itself out

A single write is charged at most 12 MiB, so that it fits the smallest node. A transaction had that bound for each
branch, and all its branches on a node draw on one account. So one that is within its limits could be told
`overloaded`, "try again", at each of 60 tries on an idle cluster. On one node with 32 shards, before the fix:

| Records | Call | 256 MiB | 1 GiB | 4 GiB |
|---|---|---|---|---|
| 100 of 20 KB | get, or check | answered | answered | answered |
| 100 of 55 KB, or 15 of 390 KB | get, or check | `overloaded` | answered | answered |
| 100 of 390 KB | check | `overloaded` | `overloaded` | answered |

Gets and checks were charged eight copies like a commit, although they log no record. They are now charged three, and
the 100 records of 55 KB fit 256 MiB. `TestATransactionWithinItsLimitsFitsASmallNode` fails without that.

**What is left.** Updates of as much are still refused at 256 MiB, and that test has them as an expected failure. Checks
of more than about 10 MB on one such node do not fit either. To divide the 12 MiB among the branches would let the
transaction through, but the node would then hold memory that nobody is charged for. A clear `invalid` would be better.
For that the home must know each participant's memory, and which of them share a node.
[It was mended later](../features/large-transactions.md), in another way.

## A row that PartiQL returned twice

On an index that ignores case, `SELECT … WHERE e IN ['u1', 'U1']` returned one row twice. Each spelling became a query,
both found the row, and the filter passed it each time. To merge the two queries would have upset `ORDER BY`, so each now
keeps only the rows of its own spelling. `TestASelectOfTwoSpellingsOfOneValueReturnsItsRowOnce` fails without that.
As before, a `WHERE` compares text exactly, also on such an index.

## What was tried and held

The stress had transfers of 2 to 12 parts, swaps of unique values, and increments on six busy keys, with records of up
to 40 KB. The tables had partitions, local, unique and ordinary indexes, feeds and expiry. A tenth of the first tries had
deadlines under 16 ms. Meanwhile tables and indexes were resharded, a unique index was built and dropped, a table that
took part in transactions was dropped and made again, and backups were restored.

It checked that money is conserved in the table and in each restore, that each increment counts once, that a login always
finds one owner, and that a late retry gets its first answer. It also checked that each change's `old` is the change
before it, that the replayed feeds equal the tables, and that `index verify` and `replicas verify` pass.

| Run | Result |
|---|---|
| The stress at 3ee75bed, on three nodes without faults, for 45 s | Held. An earlier run never ended, since the script retried for ever on a dropped table. |
| On four nodes with invariants, for 120 s and 60 s, with kills, stops and pauses of one to all, reboots, and other numbers of lanes | Held. In the first of these and the run above, 11 backups each failed because the script gave both runs one folder. |
| The same for 180 s at 7bf2bc4a with the first two fixes: 25 faults, 43,000 writes and transactions, and 28 restores | Held. Two swaps ran out of time beside a merge, an index's reshard and one planned stop, and without faults some took 2 to 11 s beside builds. That was not traced. |
| DynamoDB's streams at 5ebbf429, through PartiQL's transactions, a split and a merge, with 102 resumptions by sequence number | Held for 2,173 records. |
| 07279f2b to 3ee75bed node by node, under writes to four keys, with two steps back; then a merge, and retries of old ids | Held for 3,692 writes. The script's transactions did not reach an upgraded node. |
| Transactions of 6 MB on one shard and of 39 MB on twelve, with a feed, a split and retries | Right. Three of four deletes of 39 MB on 24 shards timed out with `outcome_unknown`, and the fourth took 0.36 s. That was not traced. A round that times out after 250 to 500 ms prepares everything again, which may be the cause. |
| 1,000 shards that sleep, with resting indexes: expiry, and transactions of 100 parts followed by a query with their token | Held, also beside a paused and a killed node. A first run was cut short, since the script called the paused node. |
| Imports with bad quotes, cut archives, local numbers, and odd values from MongoDB and DynamoDB | Refused clearly or converted. A CRLF within a quoted cell becomes LF, and a bare number in a `mongo` file becomes a double if it is no 64-bit integer. |

## What was read without a find

- Transactions: `base/txn`, branches, the gates for reads, feeds, fences and definitions, the router's rules of doubt,
  forwarding, and the fronts for HTTP, DynamoDB and the command line.
- Pipelined writes, key locks, reused slots and decoders, packed results through splits, and the feed's tail.
- The fast path, group commit, sleeping replicas, loops, side links, and the cache of HTTP heads.
- The write buffers: runs, merges, flushes, snapshots, prefetches and holes.
- Pushes as invalidations, lapses, resting indexes, logins from unlogged changes, the filter of unique values, and relays.
- Deposits, the marker, tie-breaks, dark machines and testimony.
- The asynchronous Go client and its loop, and DynamoDB's streams.

The asynchronous client, relays, `TransactWriteItems`, tie-breaks and dark machines were only read, and not run.
The rest of the reshaped `rejoin` and `mend` was not read.
