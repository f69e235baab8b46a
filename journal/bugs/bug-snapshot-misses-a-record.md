# A feed's snapshot missed a record after a give-up

**Found by** the test of the tools for data. The reader caught up without an error, with 19 of 20 records.

**Cause.** A snapshot skips the records that have changed since it began, but its position named only the time of that
beginning. If such a change was lost, its record came neither way.

**Fix.** The position also names the shard's time and timeline at each reading that followed a change, until the reader
has passed that time. Deletes count, though the snapshot never sees them. `model/cursors.pml` has no snapshots, so the
rule is not modelled.

**Test.** `TestACursorGoesOnExactlyOrIsRefusedForAReason`.

**Cost.** It needs data format 5, and a second layout of cursors. Until the cluster has risen, the bug remains.
