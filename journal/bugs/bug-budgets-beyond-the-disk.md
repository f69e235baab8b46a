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
