# Plain writes filled a small disk for good

**Found by** the test of a node's limits, on volumes of 1 GiB.

**How it showed.** With `--memory 16GiB` a flush took the last byte, and no node started again. With `--memory 1GiB` the Raft log alone kept the disks full, even after a drop. `--log-retain 10` divided by zero.

**Cause.** The write buffers and the log were sized by memory alone. Writes stopped below the reserve, but the log was cut only below half of it. A start deleted a failed flush only after it had needed room.

**Fix.**
- What is buffered counts as written, and the engine flushes once it has buffered as much as could still be written. Counting alone would not do: buffers that are never flushed would keep the disk full.
- The log is cut whenever the disk is full or nearly so, and gives up its spare segments then. Its default size is at most an eighth of the disk, and its segments always suit the disk.
- A flush that only serves to make room waits if it may not fit.
- A start deletes unfinished tables first. `--log-retain` has a minimum.

**Tests.** `TestWhatIsBufferedAlwaysFitsAndNeverKeepsTheDiskFull`, `TestAStartDeletesAFailedFlushBeforeItNeedsRoom`, `TestALogTooSmallForItsSegmentsIsRefusedByName`. `TestEachStepDownAndBackUp` now expects the short log at every step that is full.

**Cost.** On a disk under 8 GiB, or one that is nearly full, a follower that falls behind needs a snapshot sooner.

## The buffers outgrew the ballast

**Found by** the test of that fix. Another program filled the volumes once. After a restart or a drop, the nodes' own flushes took the last byte, and they crashed again and again.

**Cause.** The buffers were bounded by the free space, all of which another program can take. With a feed they held more than the ballast. On a disk with ample room the ballast was only 4 MB.

**Fix.** There it now grows with the buffers, and is made anew at its usual size before the disk is full. On any other disk the engine flushes at half of the ballast (`TestTheBallastHasRoomForAllThatIsBuffered`).

**Cost.** A busy node holds up to 4 GiB of a disk that has plenty. One with under eight reserves free flushes by 256 MB at most, and not by 640.
