# A `SELECT` of several values skipped an item, or never ended

**Who found it.** The test of the fixes to queries.

**How it showed.** A table keyed by email had a `case_insensitive` index on it. If a page ended on `Ann@x`, the walk lacked
`ann@x`, and one for `ANN@x` went round in circles. Version 0.1.0 was right.

**Cause.** The fix for rows that change their values gave the page's end the query's spelling, also in the record's key, and then
found the query by that spelling.

**Fix.** The end keeps the spelling of the record's key, and the token takes the query's number from the page.

**Test.** `TestRepliesFromAGlobalIndex`, "spellings of a key that an index takes for one value".
