# An index took the cursor of another

**Who found it.** We did, while mending [cursors that expired needlessly](bug-cursors-that-expire-needlessly.md).

**How it showed.** The cursor of a merchant's open orders, sent to the index of closed ones, gave a page from the middle of those.

**Cause.** A cursor's checksum covered the table, the partition and the sort, but not which records the index has. A scan's cursor already covered that.

**Fix.** From format 7 the checksum begins from the index's `RowsIdentity`: its `where`, `each`, types and rule for text too. That holds for pages, inexact pages and counts, of global and local indexes.
Earlier cursors are still taken. Two indexes with the very same rows still share cursors, and their pages are right.

| Other ways | Why not |
|---|---|
| Give every index the seed of its first build | It adds 10 bytes to each cursor, and misses inexact pages, local indexes and all that exist already. |
| Cover the index's name | The shards would have to be told it, and it would mend no further answer. |

**Cost.** A cursor from before format 7 is hashed twice. The Go client of 0.2.0 reads a page's cursor itself in one case, a count from there that falls back on reading the table. That is now `invalid`.

**Tests.** `TestACursorIsRefusedByAnotherIndexOfTheSameOrder` failed before. `TestACursorFromBeforeFormat7StillGoesOn` covers the upgrade.
