# Writes were told that a dropped index was being rebuilt

**Who found it.** The check of the promises, under faults.

**How it showed.** Five writes got `index_not_ready` while a unique index was being dropped and its table resharded.

**Cause.** The catalog keeps no parent for an index that is being dropped. Its shards so found themselves lost, and refused the
claims of a base shard that had yet to log the drop.

**Fix.** Such a shard answers `unavailable`, so the write is tried again.

**Test.** `TestADroppedIndexThatIsLostHasWritesTriedAgain`, which has the index lost by a restore.

**Later.** The test of this fix found the same refusal for any index that had ever been rebuilt. Now a finished rebuild that is
leaving has its writes tried again too. `TestADroppedIndexThatWasOnceRebuiltHasWritesTriedAgain` failed before that. A first try
did so for every leaving build, and broke three scenarios of unfinished rebuilds.
