# A backup with an emptied file said that it was complete

**Who found it.** The test of the operator's tools.

**How it showed.** After a file was cut to 0 bytes, later backups exited with 0 though no moment restored, and a prune deleted the
only sound copy. After a missing file, every nightly run failed and skipped the prune that would have cured it.

**Cause.** A name in the listing passed for the file.

**Fix.** Listings have sizes. A prune that deletes a copy first reads the last one of that table in full, which costs one more
read of the records. A run that reports damage still prunes.

**Test.** `TestDoubts/short_file` and `rotten_file` in test/backup, which failed without the fix.
