# What the disk does, and the writes' slow spells

**The problem.** At 100,000 operations a second three nodes write 3.3 KB for each to the disk that they share, and the writes' p99 breaks its 25 ms in spells ([what-holds](what-holds.md)).

**How we measured.** `perf` traced each request to the disk, and the nodes reported their long cycles and syncs (1c7435bd, `tools/trial/disk.py`). That was on 32 cores where builds and tests ran too, so trust its counts more than its times.
The runs that we call quiet were on a machine that did nothing else. Both have ext4 without a journal, which discards, on a virtual disk that serves one request at a time.

## Where the bytes go

This is the first 30 s of a valid run of 7c3d58db, for all three nodes. The tables' second figure is from its last 6 s, when compactions had begun.

| | Requests a second | MB a second | Of the disk's time | The least, MB a second |
|---|--:|--:|--:|--:|
| Frames | 4,100 | 131 | 7% | 59, which is each write's record on three replicas |
| `log.end`, with the frames' copies | 4,100 | 92 | 22% | 17, which is a page for each commit |
| Zeros ahead of the log | 350 | 93 | 4% | 0 |
| Tables | 95; 460 | 39; 188 | 1%; 8% | 90 ([how](../storage/write-amplification.md#the-roofline)) |
| Inodes and other metadata | 2,200 | 9 | 8% | |
| Flushes of the disk's cache | 7,700 | | 30% | |

The disk is busy for three quarters of the time at any such load, since the next commit begins when the last has ended. A commit's first request also pays for waking the disk, which is why `log.end` looks dear.

- **Segments are used again already.** Zeros fill only a node's first 1.5 GB, which is 40 s. So a run of 30 s overstates them.
- **A logged write has 450 to 580 bytes,** and its index entry up to 200 more. A close logs the whole record, since a patch would make followers read.
- **Rows that die young are few.** Of a flush's 265 MB before compression, records were 62%, index entries 15%, results 15% and the change log 9%.

| Of the nodes' CPU, in percent | In a run of 30 s | In one of 76 s, void |
|---|--:|--:|
| The syncer | 3.7 | 2.7 |
| Zeros | 1.4 | 1.8 |
| Flushes | 3.6 | 2.8 |
| Compactions | 0 | 6.2 |
| Sweeps for holes | 0.8 | 2.0 |

## What the spells are

There are two kinds. **Most are collections:** the loops' cycles take 20 to 60 ms while the nodes mark, and syncs stay quick.

**The other kind is the disk, and its cause is not proven.** A quiet run of 210 s (85f9913a) gave the writes a p99 of 58 ms. Twelve of its sixteen worst seconds had a sync of 53 to 123 ms, where the median is 0.8.
They came in groups every 33 s from the 70th on, so only once compactions had begun to delete tables. They came at 226 to 413 MB a second, which calm seconds reach too.

We guessed that a discard waits while the host writes its own cache back. In a small program on the shared machine, all three syncs of over 15 ms coincided with a slow deletion.
So dc96dc88 puts deletions off for up to 5 s after one that took 15 ms. **It showed nothing, because the spells did not come,** and it is left out.

| Quiet runs of 145 s, in turn (6cd9d099) | A close's p99, ms | Seconds in which the writes' p99 was over 25 | Seconds with a sync over 28 ms |
|---|--:|--:|--:|
| Without the pause | 23.3 (void), 13.0, 11.4 | 19, 8, 7 | 0, 0, 0 |
| With it | 14.6, 14.5, 11.4 | 12, 13, 9 | 0, 0, 0 |

All six held the limits, and nearly all their slow seconds were at a collection. They had the change to flushes below, which the run of 210 s lacked. But they were also on a fresh machine, so we do not know which ended the spells.
If they return, try the pause first. Its tests are in ac6e4c65.

On the shared machine most spells were not ours: the kernel wrote a build's files back, or somebody deleted gigabytes. And `nice` did not keep builds off the loops' CPUs, since the kernel shares those out by session.

## One flush for the engine and the log

The buffers ask for a flush at 640 MB, and the log after each 512 MB of its own. In the main job those are 13 and 12.5 s, and a flush takes 9. If the buffers came first, the log's flush waited for theirs and then followed at once.
By then the log was too long again, and asked for a third. It also outgrew its spare files, so it filled new ones with zeros and later deleted them.

Now a log that has three quarters of its size is trimmed when the buffers are nine tenths full (`host/compact.go`).

| | Flushes of one node ended at, s |
|---|---|
| Before, in 74 s | 21, 28, 43, 58, 66, 72 |
| Before, in 84 s | 23, 31, 45, 62, 71, 78 |
| **After (d3e66401), in 84 s** | 23, 36, 52, 65, 79 |

We kept it on these counts, and did not time it alone. `TestOneFlushServesBothTheEngineAndTheLog` counts 29 flushes without it, and allows 21 to 23.
The price is on a node whose buffers fill sooner than its log. That keeps between a half and three quarters of `--log-retain` for replicas that fall behind, where it kept between a half and all.

## A millisecond between a busy node's syncs

A node made 1,400 commits a second, for 500 groups. We switched a least time of 1 ms between their starts on and off each second, in quiet runs of 145 and 210 s. The figures are percent.

| | Error | Six valid runs |
|---|--:|--:|
| **A page's p99** | 1.0 to 1.6 | −7.1, −7.9, −5.1, −8.1, −7.4, −6.0 |
| A close's median | 0.5 to 0.7 | +0.2, +1.0, +1.5, +1.0, +2.0, +1.8 |
| The slowest write's p99 | 1.2 to 2.1 | −2.6, +1.6, +2.6, −1.2, 0.0, +1.5 |
| CPU | 0.3 | +0.1, −0.3, 0.0, 0.0, −0.1, 0.0 |

We had expected it to save CPU. We suppose that the syncer interrupts the loops less often, but did not trace that.
A light load would pay up to a millisecond for each commit, so it applies only while a lane works for over 55% of the time (`raftlog/spacing.go`). The switched runs had no such condition.

## Tried, and left out

| Idea | What we saw | Why it is out |
|---|---|---|
| One way to sync: no copy of a frame on a quick disk (8d1dd4f6) | Three quiet runs of 30 s wrote 8,768 to 8,990 MB, against 10,014 to 10,201 in four. At 2,000 a second it lost: the writes' median was 2.21 ms against 1.94, and an operation took 1,411 µs against 1,333 (medians of three). At 100,000 it took 142.7 to 147.7 µs against 140.6 to 147.2, and the writes' p99 was 10.5 to 12.5 ms against 10.7 to 15. Switched each second in a quiet run, it changed nothing. In two void runs it took 15 ± 9% and 9 ± 5% off that p99. | Bytes were not the limit, and a copy also mends a spoiled last frame. |
| The other way: always a second thread | −0.8 ± 0.7% of the CPU, in a void run | It costs small nodes 9% ([cheaper-loops](cheaper-loops.md#syncing-two-files)). |
| The syncer lingers for 0.6 ms, not 0.15 | −2.7% and −0.5% of the CPU, and +15% and +2% on a close's median, in two void runs | Not shown |
| A sweep after 1,024 deletes, not 256 (4337953d) | Sweeps took 0.4% of the CPU, not 0.8, in one profile each | A first page may then step over four times as many deleted keys. |
| Sweeps that back off while they find little (90b60a31) | Not run on nodes | A purge in random order could end without one. |
| Pebble's tenfold levels | `BenchmarkWrite` wrote 862 B for a write against 868 in ten minutes, and 1,160 against 1,125 in forty. With `-orders 37000000 -memory 600` it wrote 2,295 against 2,003. One run each. | Fivefold levels save an eighth on large data, for one more level to read. |

We did not build direct writes again ([sync-cost](../storage/sync-cost.md)). Nor did we use tables' files again: each must be cut to its size, which is a discard too.

## What the fixes cost a small commit

**Two syncs after a pause of 25 ms** ([why](../bugs/bug-slow-sync-made-a-copy.md)) stay. A commit that writes both files at once, and loses power, leaves what a restore leaves.
To sync only the record with its copy, and the segment after the answer, would take one sync. But a power cut between the two, and a restore of `log.end` alone, would then lose that frame in silence.

**The second page of `log.end`** ([why](../bugs/bug-one-bad-sector-of-the-end-file.md)) stays too. The deadline behind a segment's last frame could show that no later one was written, but an old copy of the segment shows the same.
The page goes in the same request as the first.

Both fixes together did not show on a quiet machine at 2,000 operations a second. In three runs each the writes' median was 1.85 to 2.06 ms in e3f7414d, and 1.78 to 2.24 in 7c3d58db.
