# A backup that was copied over its directory was adopted, and never served

**Found by** the test of the operator's guides. After `cp -a backup/. DIR` and `adopt` on each node, no shard had a leader.

**Cause.** The engine's later files stayed, so it opened the later state beside the older log. Each replica then waited for another's entries.

**Fix.** `adopt` refuses a store that has two files of a kind of which it keeps one: the engine's marker, or the watermark's note. It says to copy into an empty directory.
To compare the engine with the log would be exact, but opening the engine deletes the backup's tables as obsolete.

**Test.** `TestABackupThatIsMixedWithLaterFilesIsNotAdopted`.

**Cost.** A sound backup from the instant at which both files exist is refused too. The message says which to delete.
