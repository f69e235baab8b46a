# One reading for each reply

Rows that moved while a reply was made were missed or repeated, in up to half of the filtered pages.

**Pages.** Watching every change, as tokens did, counts new rows as moved, and would overload busy values. Ending a page with its first
reading makes pages short whenever a row is stale. So a page reads again from its start, four times as far, and skips the records that it has met.

**Counts.** One reading of millions of entries would stop the lane. A total instead reads in stretches, and is told of removals.
If it has no time, or the index is local and has over a page, or the whole index is counted, a census reads the table, where no record moves.
That is exact over any number of calls, but costs a scan of the table or the partition. A session kept at the shard between calls would be quicker, and was not built.

**What is left.** A walk over several pages is no snapshot. For a record that moves to another shard, see [its bug](../bugs/bug-reply-lacks-a-row-that-changes-its-value.md).

These options were weighed by reading, and none was timed.
