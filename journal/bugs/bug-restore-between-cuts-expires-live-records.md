# Bug: restore between cuts expires live records

**Found by** the test of what the documents admit (`restore_between_cuts_expires_live_records`).

**How it showed.** Expiry was turned off and on between two cuts, and a restore to that time deleted live records.

**Cause.** Only the values at the two cuts were compared.

**Fix.** A held table lists its definitions with their times. Where that list does not reach back to the last cut, a restore is
refused unless `--definitions` chooses.

**Test.** `TestEveryRestoreAgreesWithAModel` and `TestACopyKnowsTheDefinitionOfAMomentOrDoubtsIt`.

**Cost.** Up to 16 KiB in the catalog for each table that keeps its changes.
