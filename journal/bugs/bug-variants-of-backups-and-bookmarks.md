# Four variants of the fixes to backups and bookmarks

**Who found it.** The test of the fixes to the tools.

**How it showed.** (1) `restore --table t,u` gave an earlier table named `t`. (2) A damaged file that was moved to a folder beside
its own still counted as stored. (3) A dropped table's new copy ended before its damaged one, so the advised prune deleted both.
(4) An import ran again after one with other options and a restore.

**Cause.** (1) Our fix for two dropped tables chose again at an earlier moment, as if it were resuming. (2) Listings went by base
names. (3) The damaged copy had been cut just after the drop. (4) The note's earlier options counted only for the same table id.

**Fix.** (1) The tables are chosen once. (2) Listings go by whole names. (3) The last copy ends after all others of its table. (4)
A restored table heeds every note of the file.

**Test.** `TestAnEarlierTableOfANameDoesNotStandInForTheLatest`, `TestDoubts/lost_file_of_a_dropped_table` and `cut_after_a_drop`
in test/backup, and two cases of `TestAnImportStartsOnlyFromAPlaceThatIsSure`. Each failed without its fix.
