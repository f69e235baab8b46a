# A power cut in a slow sync made a sound disk a copy

**Who found it.** An outside test, on ext4 volumes that it shut down without a flush.

**How it showed.** One node's sync was slow, the file system committed its journal, and all machines lost power. That node then called its directory a copy,
and the whole cluster waited for `adopt`, in 3 of 3 runs. Nothing had been copied.

**Cause.** A commit with [one sync](../storage/one-sync.md) wrote both files before it synced either. The journal made both change times durable, and neither deadline.
That is just what [a restore in place](bug-restore-that-truncates-nothing.md) leaves. Every start had such a moment too, between its first writes to the two files.

**Fix.** One file that is covered by a durable deadline is enough. So the log writes the frame, and then looks at the clock. If the last deadline still holds, it writes the record
and syncs both at once. Otherwise it takes two syncs in turn. A stall cannot come between the check and what it checks, since the frame is already written.
A deadline now lies 25 ms ahead, and not 2, so that it covers a busy log's next frame. A start first voids the deadline that it has found, by an empty file that is named after it.
It has renewed the fingerprint by then, which gives any earlier copy away.

| Option | Verdict |
|---|---|
| Always two syncs | Safe, but it gives up [a third of a write's time](../storage/one-sync.md#what-it-gave) on slow disks. |
| Deadlines a second ahead | Nearly every commit would keep its one sync. But a script can take a snapshot, crash a node and restore it within a second, unnoticed. |
| Excuse change times that lie within one sync of the deadline | A sync has no bound, and the pause before it has none either. |
| At a start, drop the deadline in `log.end` | That is itself a write, and the last crash may have left the segment uncovered. |
| At a start, delete the note of the segment | A start that then fails would leave a directory in which a mixture of backups does not show. |

**Cost.** A commit that comes over 25 ms after the last one's record waits for two syncs, as does every commit on a disk whose syncs take that long. A start takes two more syncs.
A restore within 25 ms of its snapshot's last write passes.

Two logs on one disk took the same entries of 300 bytes in random order, with pauses of random length. One had neither this rule nor [the spare extent](bug-one-bad-sector-of-the-end-file.md).
This is one run, on a machine with four times more work than cores, so the times are rough and the disk is slow. We did not time a cluster.

| Mean pause | Commits with one sync, before and now | Median in ms, before and now | p90 |
|--:|--:|--:|--:|
| 100 ms | 98%, 14% | 5.6, 8.4 | 21, 27 |
| 10 ms | 99%, 56% | 5.2, 6.4 | 18, 24 |
| 1 ms | 99%, 78% | 5.3, 5.7 | 18, 20 |

Each log also paused for the other's commit.

**Tests.** `TestNoPowerCutPassesForARestore` cuts the power at every write and sync of twenty commits, with all change times durable and no unsynced byte.
It cuts again at each one of every start that follows. Each of the two rules has a planted bug, which it catches. The outside test passes, with its control.
