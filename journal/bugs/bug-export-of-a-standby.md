# An export of a standby had half a transaction

**Who found it.** An outside test of 0.2.0.

**How it showed.** With transfers between 400 accounts on the primary, the balances of 3 of 66 exports of the standby did not add up. The command said nothing,
nor that the standby's follower might have stopped long ago.

**Cause.** A follower applies a cut as single writes in any order, so the changes that an export follows name no transactions.

**Fix.** A shard refuses to be followed while its table has a follower, as it refuses the other reads that promise one state. That covers older commands too.
`--as-read` works, and prints the lag, as does an export of a demoted cluster. To end an export between two of the follower's cuts would keep the command
working, but a follower that is behind or has stopped within a cut offers no such moment. That was not built.

**Cost.** A standby gives no export with whole transactions.

**Test.** `TestAStandbysChangesCannotBeFollowed`, `TestAnExportOfAStandbyMustBeAsReadAndTellsItsLag`.
