# A table that was cut in two kept a dropped table's bytes on disk

**Who found it.** CI: `TestADropGivesItsSpaceBackOnAQuietNode` failed once. With 16 copies side by side, version 0.2.0 failed 6 of 64 runs.

**Cause.** An ingestion that falls into a gap of a table cuts it into two virtual tables, which share one file. The drop removed one of them. The other, of 6 KB,
kept the file's megabytes, which no space's size counted. Our first guess, Pebble's excision in compactions that only delete, was wrong: that is off already.

**Fix.** After a drop's round, the engine compacts its virtual tables if their files hold a fiftieth of its size in bytes that are gone.
Pebble rewrites a table of the lowest level only with a newer one above it, so one without any still waits for the next write.

**Cost.** Those compactions. They were not timed on a large store.

**Test.** The same one, unchanged. It passed 160 of 160 runs, in which the new step ran 24 times.
