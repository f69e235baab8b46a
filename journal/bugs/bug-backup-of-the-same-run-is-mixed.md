# A backup of the same run was mixed with later files, and adopted

**Found by** the test of the fixes. With no restart since the backup, and a clean stop, [the check for mixtures](bug-backup-mixed-with-later-files.md) found nothing, and no shard served.

**Cause.** The engine's marker was the same, and the stop had deleted the later watermark's note.

**Fix.** The note stays. On a file system without watermarks such a mixture still passes.

**Test.** `TestABackupOfTheSameRunIsNotAdoptedAmongLaterSegments`.

**Cost.** Defragmenting the log of any stopped node may make it count as a copy.
