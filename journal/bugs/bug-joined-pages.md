# Pages that were joined passed for one

**How it showed.** By reading, in an attack on [the fix of bug 25](bug-25-rare-filter.md). The `query` command joined pages that had stopped early, and a client's lookup in an ordinary index went on from empty ones.
A row that moved between two pages could be printed twice, or be missed though a token named it. The miss breaks P3. P4 and P5 held: the greatest lag was reported, and P5 speaks only of rows that keep their key.

**Cause.** An index looks out for a token's moving row only while it makes one page.

**Fix.** `query` prints the rows of one page, and says if that stopped early. It passes over empty pages only if it has no token. A session's lookup that would need a second page is `not_current`, in Go and in Python.
Iterators are walks, and promise nothing across pages for a row that moves. `scan` still joins, since a record's key never moves.

**Tests.** [A test of the command, since replaced](bug-query-command-passes-over-pages.md), `TestASessionsLookupDeniesNoRecordThatMovesBetweenPages`, and its like in `test_pages.py`.

**Cost.** `query` with a rare filter may print a short page. A session's lookup in an ordinary index fails while 4,096 stale entries come before the first match. A unique index is not affected.
