# `query` found nothing though a record always matched

**Who found it.** The test of the clients.

**How it showed.** A third of the calls printed no row and no cursor, while one of 12,000 rows passed the filter and kept moving.

**Cause.** The command passed over empty pages that had stopped early, and the row moved into one. The clients' lookups in an
index that is not unique did the same beside thousands of stale entries.

**Fix.** The command prints its first page as that is. A lookup that has passed over a page and then finds nothing is
`not_current`, until the stale entries have gone.

**Test.** `TestCommands/sparse`, which failed without it, replaces the unit test of the passing over.
`TestASessionsLookupDeniesNoRecordThatMovesBetweenPages` and its like in Python now also run without a session.
