# Bug: followed backup lacks the last writes of a dropped table

**Found by** the test of what the documents admit (`followed_backup_lacks_the_last_writes_of_a_dropped_table`).

**How it showed.** A restore of a table that was dropped under `--follow` had 50 of 100 records.

**Cause.** The drop took the kept changes away with the shards.

**Fix.** A held table that is dropped loses its name and its indexes, but its base shards stay and answer backups until the holds
end. Children of a cutover finish filling. We considered having the drop wait for the backup, or be refused. An interrupted backup
would then block drops for a day, or lose the writes after a timeout.

**Test.** `TestEveryRestoreAgreesWithAModel` and `TestADroppedTableLosesItsNameAndLastsAsLongAsItsHold`.

**Cost.** Data format 5. The disk space returns only after the next cut, or when the hold ends. A table that has had a whole shard
given up is not kept.
