# A page could again run out of time at the same place, try after try

**How it showed.** In an attack on [the fix that let large records cut no page short](bug-short-page-beside-large-records.md). With one record of 260 KB in 64, and other accounts on the lane, a filtered page took 917 rounds of checks.
At 6 ms a round that is beyond the default timeout, and the next try begins at the same cursor. That is [bug 25](bug-25-rare-filter.md) again.

**Cause.** That fix took away the bound on rounds, and each large record among small ones costs a dozen.

**Fix.** A page that has left some row out also stops early once it has made 128 rounds and spent half its time (`query/scan.go`). Neither alone ends one, so neither a slow source nor a few large records cut an ordinary page short.

**Test.** `TestAPageOfTooManyRoundsForItsTimeStopsEarly`, which also gets the same page whole while rounds are fast.

**Cost.** Such a page is short and has `stopped_early`, where it might just have been finished in time.
