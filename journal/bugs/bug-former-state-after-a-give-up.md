# A rebuild deleted the only copy of writes that a give-up had lost

**How it showed.** By reading, and then in the simulation. A replica gave up its state to be rebuilt, its leader was given up, and the third had missed some writes. The snapshot then replaced their last copy.

**The cause.** A snapshot was taken to have all that the former state had, which holds only if no replica is given up meanwhile.

**The fix.** A base replica shelves its former state when it hears of a give-up.

**The test.** `TestAReplicaThatIsRebuiltAfterAGiveUpKeepsItsFormerState`.

**The cost.** Disk space, until the operator empties the node.
