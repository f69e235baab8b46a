# Bug 34: a last copy that had missed a move never served

**How it showed.** It asked a deleted replica for its vote for ever (`last_copy_that_missed_a_move_never_serves`).

**Cause.** The operator can name only the members that the catalog lists, and its log still had a former one.

**Fix.** The survivor recovers, and gives up the voters that the catalog has dropped once their nodes say that they have deleted them ([`Deleted`](bug-deleted-voters-are-awaited.md)).

**Tests.** `TestALastCopyThatHasMissedAMoveServes`.

**Cost.** None.
