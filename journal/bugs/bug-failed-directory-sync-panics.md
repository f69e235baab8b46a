# A failed sync of the data directory was a panic

**How it showed.** `TestRealProcessesLosePower`, in its first run: a node whose disk failed as the engine changed its MANIFEST ended with a stack trace. Nothing was lost.

**Cause.** Pebble panics if it cannot sync the directory after moving a marker. Every other failure of the disk stops the node with a message that names the directory.

**Fix.** The engine's file system reports a failed sync of a directory itself (`pebblekv/strict.go`).

**Test.** `TestEachFailedSyncOfTheDirectoryIsFatalAndNoPanic`.

**Cost.** None.
