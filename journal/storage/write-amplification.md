# What the engine writes in a long run

**The problem.** No rate had run for long on [the write buffers](write-buffers.md). In a run of three minutes at 110,000 operations a second the disk took 250 to 400 MB/s, of which the Raft logs
were 140. Those bytes count twice: they cost CPU, and the logs' syncs wait behind them.

**The measure** is `BenchmarkWrite` in `pebblekv`, which we rewrote. It plays a fifteenth of one node of three at 100,000 operations a second, with packed results and their expiry, trims, accounts and both indexes.
Each space is as large and as busy as on the real node. It waits for compactions after each flush, so its bytes do not depend on the machine: two runs of nearly the same settings gave 1,005 and 1,012.
Its CPU does, and the machine was very busy, so compare that only roughly. The earlier benchmark let compactions fall 2 GB behind, which is partly why it reported only 373 B.

    go test ./internal/storage/kv/pebblekv -run '^$' -bench 'BenchmarkWrite/chosen' -benchtime 4800000x

## The roofline

A flush writes 243 B for each write. Nearly all of that lands at one end of a shard's orders or of its results, and is cold two minutes later. It has to be merged once, to get out of level 0.
So about **500 B** would do. The engine wrote 2,046, which is 123 MB/s for each node.

## What each change gains

Twenty minutes, from a million orders, which leaves a whole node with 10 GB. Flushes are of 384 MB unless stated.

| | Bytes for a write | µs for a write | A page that misses its cache, µs | Tables written |
|---|--:|--:|--:|--:|
| Before (1ed7a5ee) | 2,046 | 16.6 | | 852 |
| Alone: tables are compacted for their deletions only if 70% of their blocks are dense, not 10% | 1,194 | 10.3 | 88 | 546 |
| Alone: tables end where a large family of keys begins | 1,517 | 13.9 | | 2,261 |
| Alone: tables of 1 and 4 MB, not 8 and 16 | 1,586 | 14.5 | | 3,875 |
| Families, and tables of 2 and 4 MB | 1,394 | 13.4 | 83 | 3,279 |
| All three, with tables of 2 and 4 MB | 1,005 | 10.3 | 95 | 2,233 |
| All three, with tables of 4 and 8 MB | 1,035 | 9.4 | 81 | 1,547 |
| The same with flushes of 250 MB | 1,127 | 9.1 | 69 | 2,022 |
| **The same with flushes of 640 MB** | **802** | 7.2 | 70 | 1,033 |

- **Deletions.** Nearly half of all compactions were Pebble's for dense deletions, which may rewrite forty times the table that causes them. The index of open orders makes such a table at every flush.
  Twice before we had turned them off and seen no gain, in runs that were too short to have a large last level. Without any, a page took 104 µs. So we keep them for tables that are mostly deletions.
- **Families** (`families.go`). A table that held the newest results of a shard and then its newest orders overlapped all of the shard's old orders.
- **Flushes.** The Raft log asks for a flush after each 512 MB. By our arithmetic the buffers then hold about 500 MB, so a bound of 384 made two flushes of 250 on average. We did not count them on a node.
  Only a node with over 5.6 GiB gains. The log bounds what a restart replays, as before.

| Other shapes, in bytes for a write | Before | Only the rule for deletions | All three |
|---|--:|--:|--:|
| An hour, to 27 GB | | 1,461 | 1,186 |
| Random keys (tables of 2 and 4 MB) | 2,095 | | 1,003 |
| Ten minutes on 37 million orders, with `--memory` 1.3 GiB | 4,234 | 3,092 | 2,246 |
| Five minutes of records of 2 KB, all stored whole | 9,935 | | 8,861 |

So the cost levels off: an hour writes 15% more for each write than twenty minutes. A node has about 4,300 tables at 10 GB with the smallest size that we tried,
so it now keeps open as many as a fifth of its limit on files, and not 1,000.

## What lost

| With tables of 2 and 4 MB | Bytes for a write | |
|---|--:|---|
| Level 0 is compacted at 8 sublevels, not 4 | 769, against 1,012 | Pages took 141 µs against 104, and on cold data each sublevel is a read from the disk. |
| A base level half as large | 993, against 1,012 | No gain. |
| A base level of eight flushes, on 37 million orders (tables of 4 and 8 MB) | 2,399, against 2,246 | |

**Wrong guess.** That families would be nearly all of the gain, and that random keys would gain nothing. One threshold was most of it.

## On real nodes

One run of `bench churn --rate 100000 --duration 240s` on 32 cores (f650b484, with other speed work) kept the limits, and gave no wrong answer. It is too short for any request id to expire.

| Minute | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| The slower lookup's p99, ms | 1.3 | 1.5 | 1.3 | 1.2 |
| The slowest write's | 17 | 21 | 18 | 14 |
| The nodes' µs for an operation | 117 | 128 | 134 | 122 |

The engines wrote 1,028 B for an operation, which is 570 for a write on each replica. The worst 10 s had four times the run's p99 for lookups, and twice for writes. We did not trace those.

## Records of 2 KB on real nodes

`bench churn --record-bytes 2000`, for one minute, in one run each. No answer was wrong.

| | Lookup p99, ms | Slowest write's | The worst 10 s against the run: lookups; writes | Gets, of the nodes' CPU |
|---|--:|--:|--:|--:|
| A third of the layout at 16,000 a second, on ten CPUs of a busy machine | 5.6 | 80 | 1.3; 1.3 | 10.9% |
| The full layout at 50,000, on 32 cores whose host took a tenth of the CPU, after the change below | 7.8 | **401** | 1.5; 1.3 | 2.2% |

Most of those gets looked for a patch of a record that had just been stored whole. The leader's cache now says that there is none.
**The writes' limit does not hold.** The three engines wrote 224 MB/s to one disk, beside the logs. We did not find out how much of the tail is that, and how much the host's.

## What is left

Each compaction of level 0 rewrites the whole base level, which is two fifths of all bytes. A small node flushes a fifteenth of its memory at a time, and less than half of that reaches the table, so it needs a level more.
Records of 2 KB still are written nearly five times.
