# A filter judged an old spelling

**Who found it.** The test of the clients and protocols.

**How it showed.** After `ANN` had become `ann`, a `SELECT` of `ANN` from an index that ignores case still returned the item.

**Cause.** The indexed attributes passed for current, but such an index's key has only their folded text.

**Fix.** There a filter on any attribute outside the table's key reads the current item.

**Test.** `TestAFilterJudgesTheCurrentSpelling`, which failed without it.
