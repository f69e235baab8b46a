# The speed of imports, exports, backups and restores

**The problem.** On 20 million rows, `import` and `restore` should make 300,000 rows a second with two indexes, and `backup` and `export` 1,000,000. Under half of capacity each should keep the lookups' p99 within 1.5 times.

**All figures here are from a third of that machine**: ten CPUs for three nodes and the command, with a disk that other work shared, and 1 million orders of about 320 bytes in 90 shards, with two indexes.
The old version ran once, while the disk seemed slow, and the new one four times as it changed.

| Thousand rows a second | 1ed7a5ee | New | Nodes' µs a row: old; new | The command's |
|---|--:|--:|--:|--:|
| `import` | 11 | 57, 67, 74, 69 | 132; 58 to 69 | 58; 14 to 16 |
| `export` | 216 | 883, 1,129, 625, 1,075 | 4.2; 2.7 to 6.1 | 3.4; 2.8 to 3.4 |
| `backup`, which has not changed | 653 | 462, 629, 529, 595 | 2.6; 2.5 to 5.9 | 3.9; 3.3 to 3.6 |
| `restore` | 142 | 117, 104, 117, 142 | 29; 26 to 37 | 2.2; 2.2 to 2.8 |

**The roofline.** The nodes' 21 cores give a row 70 µs at 300,000 a second, and 21 µs at a million. So processors allow every goal, that of `import` narrowly.
But a row goes to three logs and three sets of tables, which is 600 MB a second at 300,000 before any compaction, and on one machine that is one disk.
On 32 cores the path of a restore loaded and indexed 8.3 million records at 185,000 to 233,000 a second, in seven runs with one index. We did not find out whether the disk was the limit there.
A profile of a smaller run had over 40% of a node's CPU in the first touch of new memory.

## Import

It had sent 4,096 lines as single writes, a goroutine each, and then waited for the last, saved its place and parsed the next ones. It took whatever the cluster would give.

| Option | |
|---|---|
| The loads of a restore | Not built. They have no request ids, claims or changes, so they suit no table in use. |
| The client's asynchronous calls | Not built. They save the goroutines, but the node still handles each write alone, and cannot tell it from an application's. |
| **Many ordinary writes in one request to a shard** | Chosen. The leader serves each as if it had come alone, so there is no new rule for safety. It begins them at a build's pace. |

Only a run's first line goes in bulk, and only its first try. Lines that share a key or a unique value follow one by one, as before, so the first still wins.

Between two batches the cluster idled for 2.4 µs a line, a fifth of the time: the import grouped the lines and judged the answers on one core. Those steps now use all cores, or run while the batch before is written.
The last two runs above have that, and the noise hides its gain. Batches also grow to 65,536 lines, so a kill can leave more in doubt. We did not overlap two batches, since the saved place describes only one.

The client probed other replicas for many of the bulk writes, which wait their turn for longer than 150 ms. It now gives them a second.

## Export

It had read one page at a time. Sixteen readers now take a segment each, and their pages are written in strict turns, so that the output does not depend on timing.

## Restore

A load that had been overtaken by another of its shard cost each replica a read for each row. One look at the range now does. That did not show in the rate.
We also halved a load to 64 KB, to shorten the lanes' pauses. The first three runs above have that, and were a fifth slower, so it is undone.

## Beside other clients

One node of 7 CPUs served 20,000 operations a second, for 4 s with each command. The generator and the command shared three more.

| Lookup p99, ms | Calm, before and after | `export` | `backup` | `import` | `restore` |
|---|--:|--:|--:|--:|--:|
| First run | 0.8, 1.5 | 6.1, at 650,000 rows a second | 4.4 | 1.5 | 4.0 |
| With bulk scans, on a noisier machine | 1.0, 3.5 | 2.2, at 230,000 | 4.9 | 4.5 | 3.2 |

An export's pages had waited in the lane's fair queue of reads, with the lookups behind them. A bulk scan waits among the builds' jobs instead, and reads 64 rows at a time while the lane has clients.
Answers of 128 rows for a backup, instead of 512, gave 3.2 and 5.1 ms against calm runs of 3.1 and 8.1. That says nothing, so we did not keep it.

**So the limit of 1.5 is not shown for any of them**, and `backup` and `restore` plainly miss it. [Later runs](../speed/final-runs.md#bulk-work) had 20 million rows, on an idle cluster.
