# Bug: restore between cuts lacks a unique index

**Found by** the test of what the documents admit (`restore_between_cuts_lacks_a_unique_index`).

**How it showed.** A restored table took a duplicate that its index had refused at that moment.

**Cause.** The restore took the earlier cut's definition. It also let a table serve if a build failed.

**Fix.** Definitions have times. No table serves if an index that was ready cannot be built, unless `--without-index` names that.

**Test.** `TestEveryRestoreAgreesWithAModel`, `TestDoubts/failed_index` and `TestDoubts/first_release`.

**Cost.** Data format 5.
