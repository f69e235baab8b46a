# After a merge, the feed gave one shard's transaction in two pages

**Found by** an outside test. With a cursor from before a merge, 196 of 800 later transactions came in two pages.

**Cause.** The cursor kept a position for each parent, and each read on with its own share of the page. They met only in a
page that had nothing more to read.

**Fix.** They meet in every page (`changefeed/meeting.go`): none reads beyond the latest of their times until all are there
and name one timeline. Three other ways round that were closed too. A call that was meant for a parent is withdrawn if the
merged shard would get it. A position waits for a neighbour that has yet to be divided. One that has finished its snapshot
waits for the others on its shard.

**Cost.** One more call for each parent's position. After that the shard's rows are read once, and not once for each.

**Test.** `TestACursorFromBeforeAMergeGetsEachLaterTransactionInOnePage`, `TestAWatchGetsTheLaterCommitsOfEachNewShardWhole`.
