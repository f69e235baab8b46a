# A restore that truncates nothing passed for the node's own disk

**How it showed.** A snapshot from the last 5 s before a power cut was put over the nodes' files by `restic restore`. Then 20 of 40 confirmed records were `not_found`, and `status --check` passed.

**Cause.** [The watermark](bug-files-of-the-last-seconds.md) was a block beyond a segment's end. We had assumed that whatever rewrites a file truncates or replaces it. Restic writes over it.

**Fix.** The one thing that every write alters, and no program can set, is the change time. The log's own writes alter it too, so each frame and each slot of `log.end` carries a deadline: the time of day 2 ms after the write began. A write that ends later replaces it before the sync.
A restore takes a frame back unnoticed only if it writes to both the last segment and `log.end`, since a new segment renews the birthmark. So if both have change times after the last deadline, the directory is a copy. The watermark, with its `fallocate` and `FIEMAP`, is deleted.

A `chown -R` alters change times too. Crash, then `chown`, leaves exactly what crash, then restore, leaves, so that case has to wait: the node catches up from the others, or needs `adopt` if most nodes are alike. Two cases need not. The marker vouches for a log whose machine stayed up. And a planned stop renews the birthmark, and then drops the deadline.

| Option | Verdict |
|---|---|
| A hole in the file, which a restore would fill | A tool that writes only the differing blocks keeps it. That is the same wrong guess again. |
| A change time that equals the time of modification | A plain overwrite leaves them equal too. |
| A deadline in the birthmark | It is 5 s wide, and a restore can be quicker. |
| The exact change time, by `fstat` | A file cannot hold its own, and `fdatasync` does not make it durable. |
| A deadline in `log.end` alone | Linux sets the change time before it copies the bytes, and a kill in between would raise a false alarm. The frame's deadline covers that instant. |
| A new birthmark at every sync | Three more syncs for each commit. It remains for NFS, FUSE and other systems than Linux, and until the data format is 6. ZFS no longer needs it. |

**What is left.**

- A restore while the clock is behind the snapshot's last deadline.
- A restore of files from before format 6, from the last 5 s of an earlier release, whose first start is with this one. They have no deadline.
- A false alarm takes a crash in a write that has missed its deadline, or between a start's first writes. It loses nothing.

**Later.** The false alarms [are gone](bug-slow-sync-made-a-copy.md). A restore under a clock that is behind now shows if it leaves a change time before the file's time of writing,
as every tool does that keeps those times, or before the file's birth. The log's own writes leave neither. `TestARestoreUnderAClockThatIsBehindIsARewrite` gives it such times, since no test may set the machine's clock.

A plain overwrite, under a clock that is behind by less than the files' age, still passes. It leaves both times equal and early, and so does a power cut that has lost the latest ones,
as `fdatasync` allows. A full `fsync` every few seconds would narrow that to those seconds, and not close it. Files of a release without deadlines look the same after a restore as after a stop and a `chown`.

**Tests.** `TestOnlyAnotherProgramsWritesAreARewrite` stops within each write, and has a planted bug. `TestFilesThatWereReadUnseenAreNoticedWhenPutBack` now also writes over the files, and `TestAChownAfterAStopOrTheDeathOfTheProcessMakesNoCopy` is new. They replace a test of the watermark alone. `model/birthmarks.pml` has the deadline, the planned stop and the `chown`.
