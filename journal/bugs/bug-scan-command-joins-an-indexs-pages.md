# `scan` of an index lacked or repeated a moving record

**Who found it.** The test of the clients.

**How it showed.** 42 of 60 pages without a cursor lacked a record that always matched, or had it twice.

**Cause.** The command joined pages that had stopped early, as it may for a table, whose records do not move.

**Fix.** It prints an index's page as that is, with its cursor if it stopped early.

**Test.** `TestACommandFillsItsPageFromThoseThatStopEarly`, which failed without it.
