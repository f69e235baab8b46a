# A replica that was given up beside old disks deleted the only copy

**How it showed.** Two nodes were restored, and the intact third was dark and was given up. It returned, deleted its replicas, and none of 30 later writes could be had.

**The cause.** A replica was shelved only if a majority had been given up. Here one had, and the rest were old.

**The fix.** Every replica of a table that was given up is shelved, unless it is empty.

**The test.** `TestAReplicaThatWasGivenUpBesideOldDisksKeepsItsRecords`.

**The cost.** A node that returns after a give-up keeps its old records until an operator empties it, and `status` has a note for that.
