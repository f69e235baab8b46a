# Pauses of a few bytes each logged a megabyte

**How it showed.** The admin of a table with 31 definitions of 32 KB paused and resumed a build over 400 connections. Nodes of 256 MiB reached 762, another tenant's write timed out, and the revocation took 12 s.

**Cause.** A change logs its whole table, and the catalog decided any number of changes ahead of its log. Each was charged only for its request.

**Fix.** A change waits while over 256 KB of its table is on its way through the log. Changes of other tables, of keys and of nodes do not wait for it, and nor does the table's drop. The same attack then peaked at 216 MiB.

**Test.** `TestFewCopiesOfALargeTableAreLoggedAtOnceAndOtherTablesDoNotWait`.

**Cost.** Such a table takes about 20 changes a second from callers that do not wait for each other. One that has waited for 5 s gets `outcome_unknown`.
