# Bug: backup with the wrong key is complete and deletes itself

**Found by** the test of the tools for data (`backup_with_the_wrong_key_is_complete_and_deletes_itself`).

**How it showed.** With a key whose grant named no table, a backup noted every table as dropped, and its prune deleted all
records.

**Cause.** Such a key gets a filtered catalog, and the backup took that for the whole.

**Fix.** Every reading of the catalog by a backup or a restore refuses a filtered one.

**Test.** `rightsOverGRPC` in test/process.

**Cost.** None.
