# A restore of two dropped tables lacked the last writes of the second

**Who found it.** The test of the backups, as a lead.

**How it showed.** `restore --table t,u` brought `u` back as it was when `t` was dropped, with exit code 0 and no warning.

**Cause.** A restore has one moment, and took the last at which every named table existed.

**Fix.** Without `--at`, a table whose drop the backup has seen no longer holds the moment back. No transaction can be cut by
that, since none touches a table after its drop. A table that went unheld still does hold it back, with its warning: a later
moment could have half of a transaction.

**Test.** `TestDoubts/two_drops` in test/backup, which also interrupts the restore. It failed without the fix.
