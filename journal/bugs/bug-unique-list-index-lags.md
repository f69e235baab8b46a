# Small updates put a unique list index far behind

The test of indexes found it.

**How it showed.** The lag reached 20 s.

**The cause.** The throttle saw only single large entries.

**The fix.** A change of 128 KB in all counts as large.

**The test** is `TestSmallUpdatesKeepAUniqueIndexOverLongListsWithinTwoSeconds`.

**The cost.** Such writes are refused sooner.
