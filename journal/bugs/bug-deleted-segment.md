# A node confirmed writes to a segment that had been deleted

**Who found it.** We had listed it as [not covered](bug-deleted-directory-goes-on-serving.md). An outside test staged it.

**How it showed.** After a clean-up of `*.log`, `status` stayed clean, and none of 20 writes that the node then confirmed was in its directory.

**Cause.** Open files take writes and syncs. The node looked only for the folder `log/`, and only every 5 s.

**Fix.** The node already reads inotify's events between each sync and its acknowledgement. It now also hears of every name that goes from `log/` or the directory above.
The log then compares its open files with their names, before it confirms anything more. Every 5 s it does so anyway, for other systems and for a directory that is mounted over.

Merely to stop would destroy the last copies, if the same clean-up ran on every machine. So the node waits a second, copies the lost files back from their descriptors, and starts again.
If the fingerprint has gone too, or the directory is another, it stops as before.

An `fstat` at each sync would be simpler. It would miss the older segments, and on recent kernels it makes the next write dirty the inode.

**Cost.** Some twenty `stat` calls every 5 s. A deletion stops the node for a second and a restart.

**Not covered.** Files of `data/` that are deleted. The log has their latest changes, and the next start finds the damage.

**Tests.** `TestALogConfirmsNothingToAFileThatIsGoneAndPutsItBack`, and `TestNodesPutBackTheLogsThatACleanUpDeletes` on real processes. The outside test passes, with its control.
