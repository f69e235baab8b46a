# `watch` saved its cursor before its output was on disk

**Found by** the test as a new user. After a power cut at the reader, its file had 0 of 200 changes, and the next run
went on behind them.

**Cause.** Only the cursor's file was synced.

**Fix.** A plain file is synced first. A line that a crash has cut short is ended before the next run appends to it.

**Test.** `TestAFileIsSyncedFirstAndACutLineIsEnded`, which is of a new package, and so was not run on the old code.

**Cost.** One more sync for each page that has changes.
