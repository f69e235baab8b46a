# A faster rebuild, which resumes

**The problem.** A replica was copied at 34 MB/s, and an election threw away all that had come ([larger-than-memory](larger-than-memory.md)). With replicas in copysets a node's
rebuild has only two senders, so the speed of one transfer is what counts. The goal is 150 MB/s.

Unless said otherwise, figures are single runs with 3 nodes of three CPUs and one shard of orders, on a machine that others kept busy (load averages of 35 to 85 on 32 cores).

## Speed

One chunk was on its way at a time, at least 4 ms after the last, and every key and value was allocated on both sides. Now a chunk is one buffer, four are on their way, and the next are read meanwhile.

| | Old (2f50177) | New |
|---|--:|--:|
| `bench large --orders 3000000 --order-shards 1 --rate 6000`, from the start of the empty node | 32 MB/s | 58 MB/s |
| The same with 4 million, in a quieter minute | | 78 MB/s |
| The same with 3 million, resting only for a standing delay | | 113 MB/s |
| Only the seconds of copying, at 6,000 operations a second | | about 110 MB/s |
| The same with no load, in three runs | | 180 to 250 MB/s |

On a machine of its own (8adb62b), `bench large --orders 10000000 --order-shards 1 --rate 10000` rebuilt 3.4 GB in 24 s: **140 MB/s**, the join included, which misses the goal. The lookups' p99 went from 1.6 to 2.6 ms.
We have not run 20 million rows.

No write was refused in any of these. An empty node takes about 2 s to join, which weighs on so small a shard. A byte costs each side about the same: 6 to 7 s of CPU for 1.3 GB. On the sender most of that is Pebble reading blocks of 4 KB.

- **What holds it back.** A lane reads for one transfer at a time, and writes for one, so many shards take one core for each lane. At first that work rested by the lane's open requests, as a [build](../indexes/backfill.md) does. But a
  single busy shard has dozens open with a core to spare. It now rests only once the lane's standing delay passes 1 ms (the average took every stall of the machine for load), and never gets less than a quarter of the time.
- **The window failed two tests of slow links.** The follower was now nearly fast enough, and so its leader's catch-up log outgrew the shard. And four chunks queued ahead of Raft's messages, where there had been one. So the window
  falls to one when a chunk takes 25 ms longer than the quickest did.

## Resuming

| Option | Survives the sender's crash | |
|---|---|---|
| A deposed leader goes on sending | No | Not built. The new leader would also have to keep entries from before its term. |
| All replicas pin a snapshot at one entry | Only while another has not restarted | Not built. Replicas agree in their checksums but not in their bytes, so halves from two of them make no state. It also needs a commit, which may itself wait for the snapshot. |
| Keep the ranges at different entries, and replay the log for each | Yes | Not built. A command changes several ranges and the machine's counters at once. |
| **Compare digests, and send the blocks that differ**, as rsync does | Yes | Chosen (3365d3b). The result is exactly the last sender's state, so there is no new rule of safety, and no log has to be kept. |

The price is that both sides read again what was copied. We killed both senders with 585 MB of 1,281 copied, and no load. Copying went on between 3 and 4 s later, their restart and election included, and nothing was thrown away. So it spares the network and the
disk's writes nearly in full, but only about half of the time. Blocks are 4 KB, since under random writes a whole chunk would nearly always differ.

**A trap.** The blocks that differ are ingested over the old ones, with deletes for the keys that have gone. Pebble's readers pass over every delete in a table that was written for its lowest level, as ours were. The test of both
engines found that; the simulation's engine could not have.

**Not done.** A part that nobody resumes stays on disk for ten minutes, unless the disk fills. The planted bugs `resumed-snapshot-not-compared` and `resumed-snapshot-keeps-deleted` are caught by seeds 30 and 23.

## Towards 300 MB/s

`BenchmarkCopy` in `pebblekv` times the engine's part of each side, on 900 MB of records. Its filler spent two fifths of its time waiting for the disk, and a third of its CPU in the kernel, so a goroutine
now writes, syncs and ingests each table beside it. The reader paid mostly for each block, and not for each byte. The first row is one run; the others are two each, half an hour later, on a busy machine.

| | Filling, MB/s | Reading, MB/s | A get, µs |
|---|--:|--:|--:|
| Before | 222 | 276 | |
| Tables are written beside the filler | 258, 280 | 353, 359 | 13.0, 13.0 |
| **And blocks of 8 KB, not 4** | 294, 304 | 455, 459 | 16.3, 16.7 |

Nothing changed for the reader between the first two rows, so the machine was quicker by then, and **these runs do not show that the goroutine gains anything.** We chose 8 KB on noisier runs, in which
gets cost no more. Here one that misses the block cache costs 3.5 µs more, where a get in a tree of several levels costs 50.

**The goal is not shown to be met.** `bench large --orders 2000000 --accounts 5000 --order-shards 6 --rate 4000` on three nodes that shared eight busy CPUs rebuilt 617 MiB in 14.2 s, which is 46 MB/s.
But the benchmark counts from the empty node's start, and a new store may now take a node's name only once the old one has been silent for eleven seconds. With next to no data it takes 12.8 s, where 07279f2b took 2.4.
So the copying itself, of six shards side by side, probably took under three seconds. That is a difference of two single runs, and we have not timed one large replica.

## Timed from the join

The wait before a new store may join is a rule of safety ([long-absence](../recovery/long-absence.md)), and it runs from the old store's last word. Replacing a real disk takes longer. So we left it, and `bench large` now counts its rate from the join.
**The goal is missed,** and the guess above was too kind. Each row is one run.

| A node's data | Where | Operations a second | MB/s | Lookup p99, against the calm |
|---|---|--:|--:|--:|
| 0.5 GB, nearly all in one shard | Two CPUs for each node, on a busy machine | 4,000 | 141; 180 | 7.7; 2.6 |
| **The same, but readers and fillers call `sched_yield` after each 48 KB** | | | 172 | 1.1 |
| 1.1 GB in 12 shards | | 12,000 | 151 | 0.7, of a calm 12 ms |
| 3.9 GB in 70 shards | 32 cores | 50,000 | **242** | **3.1**, of a calm 1.4 ms |
| 1.9 GB in 380 shards | 32 cores, whose host was short of CPU | 50,000 | 78 | 1.2, of a calm 7 ms |

- **One replica** is bound by one thread on each side. In a profile the sender's took 1.7 s for 500 MB, and the filler's 1.5 s, half of it in Snappy. So the roofline of this design is about 300 MB/s.
  To pass it, a sender would have to ship Pebble's tables as they are.
- **Many small shards** are bound by the catalog, which has 8 repairs under way for a node and takes half a second over each. That is 16 shards a second, whatever their size.
  With 16 under way it was 23 a second, and taking a copy's last syncs out of its lane's line added nothing (b8c6173c). The lookups' p99 was then 5 to 7 times the calm one, against 1.6, so we left it.
- **On cold data,** with two CPUs and 10,000 operations a second, one rebuild made only 5 MB/s and we ended it. Both surviving nodes took themselves for sick every few seconds, and each hand-over broke off the transfers.
  96268284 has since changed that judgement, and we have not run this again.
