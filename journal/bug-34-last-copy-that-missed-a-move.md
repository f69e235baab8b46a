# Bug 34: a last copy that had missed a move never served

**How it showed.** It asked a deleted replica for its vote for ever (`last_copy_that_missed_a_move_never_serves`).

**Cause.** The operator can name only the members that the catalog lists, and its log still had a former one.

**Fix.** A give-up that leaves no majority also takes the voters that the catalog has dropped. Only a replica that the plan lists does that, and only then, or a stale one could lead alone.

**Tests.** `TestALastCopyThatHasMissedAMoveServes`.

**Cost.** None.
