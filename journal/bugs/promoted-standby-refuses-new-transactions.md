# A promoted standby refused all of DynamoDB's transactions

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** After a planned switch within 13 minutes of a restore, every new transaction was refused for 12 minutes.

**Cause.** A restored table had no receipts of earlier transactions, and did not know which those were.

**Fix.** The follower gives it the receipts that the backup has, and the snapshot lists the calls from before. Still open: a table that had over 512 such calls just before its backup began. See [the receipts](../features/standby.md#receipts).

**Cost.** The first cut of a table with such writes reads 14.5 minutes of changes again. The list takes up to 4 KB in the table's definition.

**Test.** `TestOfTheTransactionsBeforeARestoreOnlyThoseBeforeTheBackupAreRefused`. The expected failure is `TestAPromotedStandbyTakesNewTransactionsThoughTheBackupBeganAmidMany`.
