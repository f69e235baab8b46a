# A few large records cut a filtered page short

**How it showed.** The outside check at seed 270301 got an empty page with a cursor, of a value that had some 400 rows and a few records of 100 KB. No row was wrong.

**The cause.** Once a scan had met a large record, every round had room for records of that size, and so took three rows. [A page ended after 64 rounds](bug-25-rare-filter.md).

**The fix.** Rounds alone end no page. A scan with large records guesses from each round how many rows the next can take, and makes a round again if that was too many (`query/scan.go`). The bounds on rows and bytes stay.

**The tests.** `TestAFewLargeRecordsDoNotCutAFilteredPageShort` and `TestAPageThatLeavesNoRowOutDoesNotStopEarly`.

**The cost.** Each large record among small ones costs a few round trips, so a page that meets its bound of 16 MB may take some hundreds, and [stops early if those are slow](bug-page-of-too-many-rounds.md).
