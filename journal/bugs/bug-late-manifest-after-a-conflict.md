# A manifest that arrived after a conflict named deleted files

**Who found it.** The test of the backups, as a lead. It was staged with a mock of the store, and not on a real bucket.

**How it showed.** A bucket holds a write of the manifest back, and answers its repeats with 409. The command deletes its new
files, the first write then takes effect, and the backup no longer restores.

**Cause.** A conflict was taken as proof that the write had failed.

**Fix.** A conflict leaves the files in doubt like any other error, until the manifest is seen to have changed. After a true
conflict that is so at once.

**Test.** `TestDoubts/late_manifest` in test/backup, which failed without the fix.
