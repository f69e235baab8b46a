# 25: A filter that few rows pass failed at every try

**How it showed.** A query for the one disputed order among 1.2 million was `unavailable` at every try, on a healthy cluster (`rare_filter_never_answers`).

**The cause.** A page could not be short, so the index read on until the deadline and threw its work away. A long stretch of stale entries did the same to a query without a filter, and so could large records, of which a round checks only a few.

**The fix.** A page stops early once it has checked 4,096 rows or 16 MB (`query/scan.go`). It says `stopped_early`, and its cursor is the last entry examined. Time is no bound, since that cut ordinary pages short.
The clients' lookups in an ordinary index took an empty page for "not found", and now follow the cursor. `scan` joins such pages into one, which [`query` may not](bug-joined-pages.md).

**The tests** are `TestAFilterThatFewRowsPassIsAnsweredInPagesOfBoundedWork`, `TestALongStretchOfStaleRowsIsPassedInSeveralPages`, `TestASpreadValuesPageStopsWhereItsFirstPartDoes`, `TestALookupGoesOnFromAPageThatStoppedEarly`,
its like in Python's `test_pages.py`, and `TestACommandFillsItsPageFromThoseThatStopEarly`. Two schedules in eleven stop after one or three rows, and catch the planted `early-stop-skips-a-bucket`.

**The checker changed.** It takes a short page that says it stopped early, reads its cursor, and demands progress and every matching row up to there (`TestPagesThatStopEarly`). Any other short page still fails, and so does any at all in a schedule with the usual limits.
At first 64 rounds could end a page too. The outside check caught that [twice](bug-short-page-beside-large-records.md).

**The cost.** Replies have a new field. An application that takes a short page for the last must go by the cursor, as it already had to for large rows. A page may still run out of a timeout that is shorter than its round trips within the cluster: 32, or [some 130 beside large records](bug-page-of-too-many-rounds.md).
