# One sync for a commit

**The problem.** A commit synced its frame, and then the record of its end in `log.end` ([why](../bugs/bug-damaged-end-file.md)). A write also waits for the commit before it,
so with syncs of 1 ms that cost about 1.5 ms at each replica. We wanted one sync's wait, and no loss in silence that two syncs would have reported.

**What no such design can do.** With one sync, all that shows a frame to be confirmed was written together with it. A power cut that turns all those sectors into garbage
leaves the same disk as damage to all of them afterwards. One of the two must be misjudged. We call it damage. So the log now raises no false alarm only if a power cut leaves
each sector old or new. Segments needed that already, since a frame shares its first sector with the confirmed one before it.

| Option | Verdict |
|---|---|
| Record the end a moment later | Damage to the last confirmed frames passes for a torn write. |
| Sync the frame and a bare record at once | A power cut may keep the record alone, so a sound log counts as damaged. |
| Fill segments with a pattern, so that a sector which was never written shows that | An old copy of the segment beside a new `log.end` would pass for a power cut. |
| A ring of copies within the segment's file, under one `fdatasync` | The quickest. But a segment that is set back takes its witness along, and a restore is noticed only because two files must change. |
| **A copy of the frame in its record, and both files synced at once** | Chosen. A record that outlasts its frame mends it. Only the last frame needs a copy, so there is no ring. |

Each sector of a slot has its own checksum, at all times. Sound sectors that do not make up the frame show a power cut, and a bad one shows damage (`raftlog/copy.go`).
A frame takes the old two steps if it has over 60,928 bytes, if it lengthens its file, before data format 6, and twice after each start, when a slot's sectors are sealed.
The limit on size also bounds the cost in bandwidth: frames grow on a disk that falls behind, and then have no copies.

**How to sync two files at once.** A program in C wrote to ext4 on a busy virtual disk with a write cache, taking the ways in turn, 600 times each. These are the median and p90, and the CPU, in µs.

| | One writer, 4 KB | Three writers, 4 KB | Three writers, 32 KB |
|---|--:|--:|--:|
| The frame, and then a bare record | 354, 809; 106 | 265, 408; 66 | 323, 481; 74 |
| **A second thread syncs the copy** | 300, 568; 133 | 237, 364; 86 | 338, 476; 104 |
| `sync_file_range` begins the copy's write, and two `fdatasync`s follow | 295, 582; 88 | 261, 403; 55 | 352, 504; 69 |
| One file alone, as a bound | 225, 456; 64 | 164, 297; 40 | 210, 327; 48 |

So on a quick disk two files get at most half of what one would, since each has its flush. We took the thread because it overlaps the whole of a slow sync, whatever makes that slow.
Later we kept it only for disks whose second sync is slow ([why](../speed/cheaper-loops.md#syncing-two-files)).

**Restores.** A restore shows by having changed both files after their last deadline ([how](../bugs/bug-restore-that-truncates-nothing.md)). Both now have unsynced writes together.
A file system that made both change times durable, and the bytes of neither, would make the directory count as a copy after a power cut. That takes a whole commit of its journal
within our one sync, and loses nothing. We were wrong to accept that: it [stopped whole clusters](../bugs/bug-slow-sync-made-a-copy.md), and one sync now needs a deadline that still holds.

**Before data format 6** a node renewed its fingerprint at every commit, which is three more syncs, since the last release would not have understood deadlines. It reads only the first 16 bytes
of `log.end`, so they do it no harm. Two things were missing. A deadline's checksum now covers its extent, so that none stays in force once the last release has overwritten that.
And each segment gets the reserved block which that release looks for. Where that cannot be made, as on ZFS, the node renews at every commit, as that release does.

**Tests.** `model/log_end.pml` breaks without the copy, and without the sectors' checksums. It also showed us a false alarm that we had not thought of: a cut in a frame, and then one that
spoils the slot which the next start rewrites. That too needs a sector of garbage. We first excused it in the model, and later mended it: beside a torn copy the other slot already has the
log's end, so a start now rewrites neither (`recordStart`), and the model again forbids every alarm after power cuts alone. Two tests try every set of a commit's sectors, left old or spoiled, and each has a planted bug.
Four older tests spoil the last frame and want that reported. A start would now mend it, so they spoil the copy too.

## What it gave

`bench sweep --accounts 100000 --orders 200000 --rates 12000 --duration 5s --warmup 1s` on 32 quiet cores, with three nodes. bb2c9f66 has each change behind a switch, and the script.
Each cell has three runs, in milliseconds. The host withheld up to 1% of the CPU, and more in the second run without either change on the machine's own disk.
Slow syncs are made by `strace`, which adds 0.7 ms and its own time to each `fdatasync`. A proxy holds the nodes' traffic for 0.4 ms each way, and its own time, and shares their CPUs.

| | | Create, median | Create, p99 | Sign-up, median | Sign-up, p99 | Nodes' µs |
|---|---|--:|--:|--:|--:|--:|
| Its own disk | Neither | 2.8, 3.0, 2.8 | 4.6, 7.7, 4.7 | 3.4, 3.7, 3.4 | 8.9, 12, 9.3 | 605, 586, 551 |
| | One sync | 2.6, 2.5, 2.6 | 4.1, 4.3, 4.1 | 2.9, 2.8, 2.8 | 7.5, 8.3, 7.7 | 575, 561, 571 |
| | [Self-clocked groups](../speed/commit-timing.md#groups-that-clock-themselves) | 2.0, 2.2, 2.1 | 3.6, 5.7, 4.2 | 3.4, 3.7, 3.6 | 8.0, 9.7, 8.4 | 586, 608, 596 |
| | Both | 1.6, 1.8, 2.0 | 3.3, 4.6, 4.2 | 2.9, 3.0, 3.5 | 6.7, 7.7, 8.5 | 621, 643, 681 |
| Slow syncs | Neither | 6.4, 6.5, 5.9 | 8.8, 12, 8.0 | 11, 11, 9.9 | 27, 33, 23 | 513, 524, 486 |
| | One sync | 4.5, 4.5, 4.8 | 6.9, 8.1, 7.0 | 6.9, 6.9, 7.4 | 17, 17, 18 | 562, 570, 591 |
| | Self-clocked groups | 6.1, 6.2, 6.2 | 8.6, 11, 8.8 | 11, 11, 11 | 25, 28, 25 | 520, 529, 524 |
| | Both | 4.1, 4.2, 4.4 | 7.0, 7.8, 6.7 | 7.0, 7.0, 7.3 | 16, 20, 17 | 579, 580, 600 |
| A slow network | Neither | 4.3, 4.4, 4.5 | 6.1, 7.9, 6.5 | 7.5, 7.5, 7.7 | 18, 21, 20 | 519, 533, 542 |
| | Both | 3.7, 3.7, 4.0 | 7.0, 7.0, 6.6 | 7.3, 7.2, 7.9 | 18, 17, 18 | 592, 591, 613 |

So one sync takes a third off a write where syncs are slow, for a tenth more CPU, since the disk then takes more commits. On a quick disk it takes off a tenth.

Self-clocked groups were then confined to quick commits and light loads. With that (42013cb7), runs of 7 s gave these. A star marks one in which the host withheld over 1% of the CPU.

| | | Create, median | Create, p99 | Sign-up, p99 | Slower lookup's p99 | Nodes' µs |
|---|---|--:|--:|--:|--:|--:|
| A slow network, at 12,000 | Neither | 4.5\*, 4.4, 4.3 | 6.8\*, 6.4, 6.2 | 14\*, 13, 13 | 3.3\*, 3.2, 3.1 | 541\*, 538, 528 |
| | Both | 4.0, 4.2, 4.1 | 5.9, 6.2, 6.0 | 12, 13, 12 | 3.2, 3.3, 3.2 | 567, 572, 574 |
| At 100,000 | Neither | 5.8\*, 4.0, 4.3 | 35\*, 8.6, 11 | 63\*, 22, 25 | 9.1\*, 2.4, 2.8 | 159\*, 142, 142 |
| | Both | 4.6\*, 3.8, 4.8\* | 13\*, 8.7, 16\* | 30\*, 22, 32\* | 3.6\*, 2.6, 3.5\* | 151\*, 144, 145\* |

Under a heavy load they gain nothing that these runs can show, and cost about 2 µs.

A node that can still go back made 412 syncs for 200 writes, where the last release made 410. That release then started on its directory after a power cut, and took it for its own.

## A new segment

The first commit in a segment waited for five syncs that each commit the file system's journal: the segment's name, the note of it, and a new fingerprint with its spare.
The fingerprint's files are now made when the old segment is nearly full, and share the note's sync of the directory. That leaves two. We did not time this alone.

The rest cannot be done ahead as the format is. A header holds the end of the segment before. And a fingerprint that is renewed earlier would fit a snapshot
from the very end of the old segment, whose restore need not write to any segment.
