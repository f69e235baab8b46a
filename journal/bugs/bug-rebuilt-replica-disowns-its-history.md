# A damaged replica that had once been restored took its peers for stale

**How it showed.** In the random restores it never rejoined, beside a leader and three current replicas of five.

**The cause.** Its group's last restart named an incarnation that its own restore had lost. Once it was damaged, it took that for the sign of another history in every rebooted peer.

**The fix.** A restart that the replica has itself applied shows nothing.

**The test.** `TestARestartThatNamesAnotherCopyIsNoticed`.

**The cost.** None.
