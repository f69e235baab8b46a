# A resumed snapshot from before a reboot undid confirmed writes

**Who found it.** An outside test, with real processes and proxies between them.

**How it showed.** One node was cut off. A second was snapshotted with its marker, rebooted, confirmed writes with the third, and was resumed as the cut healed.
The third answered within 0.3 s. Still 11 or 12 of 12 gets returned old values, in 8 of 8 runs, and nodes then panicked on spliced logs.

**Cause.** Stamps did not order incarnations. The witness took the resumed one for the newest, and so its own echo met the challenge. The models had no incarnations.

**Fix.** Incarnations have ranks, from data format 7 on. [The journal of that rule](../recovery/resumed-memory.md#snapshots-from-before-a-reboot) has the options.

**Cost.** 24 bytes in each frame, together with the next fix. A disk that is restored while its clock is behind its last boot starts twice.

**Tests.** `TestASnapshotFromBeforeARebootIsNoticed` failed at 6 of 6 shifts before, and has a planted bug. `model/rollback_ranks.pml` breaks without each rule. The outside test passes, with its control.
