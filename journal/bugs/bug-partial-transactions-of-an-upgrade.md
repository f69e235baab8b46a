# After a loss during an upgrade, an empty list of partial transactions passed for complete

**Who found it.** The test of the fixes.

**How it showed.** 15 transfers were half made at data format 4. `partial-transactions` later found none, and gave no `complete_since`.

**Cause.** Trails begin with format 5, and nothing recorded that there had been a time without them.

**Fix.** The catalog notes when the format rises to 5, if it has tables by then. The list is complete only from that time on, and
`give-up` no longer promises more. Those transactions still cannot be named, since no shard has logged their other keys.

**Test.** `TestTheCatalogKeepsWhenTrailsBegan`.
