# An empty list from an old copy of the catalog passed for fact

**How it showed.** An independent test of the clients found it on real processes. A node that had missed a creation, and reached no catalog, listed no tables or no indexes, and did not say that it might be wrong.

**Cause.** The mark `unconfirmed` was on each table, and so on none. The list of indexes failed only when it asked for an index's status.

**Fix.** The list of tables has the mark too. That of indexes is `unavailable` without the catalog, as it was when it had any.

**Test.** `TestAListFromAnOldCopyDoesNotPassForWhole`.

**Cost.** None.
