# One table's admin could leave no room for other tables

**Who found it.** The test of rights and bad input.

**How it showed.** Beside a stopped backup, ten rounds of create and drop under one name kept the operator from making a table.

**Cause.** Each dropped table that was kept for the backup counted as another's, so one name took its share again and again.

**Fix.** They count against their name's share, and the refusal names the backup.

**Test.** `TestDroppedTablesThatABackupKeepsCountAgainstTheirName`.
