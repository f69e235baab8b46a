# Bug: restore undoes a change of expiry

**Found by** the test of the tools for data (`restore_undoes_a_change_of_expiry`).

**How it showed.** An acknowledged change of a restoring table's expiry was undone.

**Cause.** The end of a restore overwrote the expiry, and the least number of shards.

**Fix.** Both changes wait until the table serves.

**Test.** `TestATableThatIsBeingRestoredTakesNoChangeThatItsRestoreWouldUndo`.

**Cost.** They get `unavailable` meanwhile.
