# `scan` of an index lacked or repeated a moving record

**Who found it.** The test of the clients.

**How it showed.** 42 of 60 pages without a cursor lacked a record that always matched, or had it twice.

**Cause.** The command joined pages that had stopped early, as it may for a table, whose records do not move.

**Fix.** The first fix printed an index's page as it was, which broke scripts that relied on the guide's word that `scan` goes on.
Now it joins pages once two walks have found the same records, each once, and for a whole scan as many as the index counts.
After eight walks it prints the first page with its cursor. That costs about three readings. It is a check and no proof: a page that
is only a part of the scan can still lack a row that has crossed its cursor in both walks.

**Test.** A unit test, which went with the joining, which failed without the check.

The test of the last fixes found 4 of 20 full pages wrong, since any two of eight walks could agree on the same miss. A page that no count can
judge is now joined only if the first two agree. Those can still miss or repeat the same row.

**Since then.** [Exact walks](../indexes/exact-walks.md) have replaced this fix.
