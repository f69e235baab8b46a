# A node confirmed writes to a segment that had been deleted

**Who found it.** We had listed it as [not covered](bug-deleted-directory-goes-on-serving.md). An outside test staged it.

**How it showed.** After a clean-up of `*.log`, `status` stayed clean, and none of 20 writes that the node then confirmed was in its directory.

**Cause.** Open files take writes and syncs. The node looked only for the folder `log/`, and only every 5 s.

**Fix.** The node already reads inotify's events between each sync and its acknowledgement. It now also hears of every name that goes from `log/` or the directory above.
The log then compares its open files with their names, before it confirms anything more. Every 5 s it does so anyway, for other systems and for a directory that is mounted over.

Merely to stop would destroy the last copies, if the same clean-up ran on every machine. So the node waits a second, copies the lost files back from their descriptors, and starts again.
It also restores the folder, its label, the mark of the first segment and the fingerprint. If the node's whole directory has gone, it stops as before.

**Our first fix made one case worse.** It took a missing fingerprint for the loss of the whole directory, and ended the process at once. A tester ran `rm log/*` on all three machines, and 100 of 100 writes were gone,
which version 0.2.0 would have flushed at its next stop. The second fix went by the lock file, and the next tester lost the same writes by deleting that first.
Now only the directory's own inode and the identity decide, and any other failure ends the run in order, which flushes the engine.
`TestADirectoryIsInPlaceWithoutItsLockFileButNotOnceItIsReplaced` failed before.

The same tester emptied a segment, as logrotate's `copytruncate` does, and the node confirmed writes behind the hole. The check now also covers each segment's size and the last one's header, and follows any writer's close.
Those bytes cannot be put back. At first the node started again as damaged, which made [a rotation on all machines an outage](bug-emptied-logs.md).

An `fstat` at each sync would be simpler. It would miss the older segments, and on recent kernels it makes the next write dirty the inode.

**Cost.** Some twenty `stat` calls every 5 s. A deletion stops the node for a second and a restart.

**Not covered.** Files of `data/` that are deleted. The log has their latest changes, and the next start finds the damage.

**Tests.** `TestALogConfirmsNothingToAFileThatIsGoneAndPutsItBack`, `TestALogConfirmsNothingOnceASegmentIsEmptied`, and `TestNodesPutBackTheLogsThatACleanUpDeletes` on real processes. The outside test passes, with its control.
