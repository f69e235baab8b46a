# Bug: failed prune fills the folder and stops the backup

**Found by** the test of the tools for data (`failed_prune_fills_the_folder_and_stops_the_backup`).

**How it showed.** A prune that ran out of room left its files, and no cut succeeded afterwards.

**Cause.** Only a successful prune deleted anything.

**Fix.** A failed prune or round deletes its own files, unless a swap that names them may still take effect.

**Test.** `TestDoubts/full_store`.

**Cost.** Cuts may still fail for the moment in which a prune has filled the folder.
