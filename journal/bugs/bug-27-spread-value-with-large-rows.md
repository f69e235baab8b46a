# 27: A spread value with large rows refused its pages

**How it showed.** With rows of 100 KB in 32 buckets, a lone caller on an idle cluster got `overloaded` at every try (`spread_value_refuses_its_pages`).

**The cause.** Each bucket could send a whole page's 2 MB, and the first held all the parts at once, against the caller's share of memory.

**The fix.** The buckets that are asked together share 4 MB, and those that end inside the page are asked once more (`query/scatter.go`). Each still sends at least one row, so once the parts reach 6 MB the first bucket drops the rows that cannot be in the page.
A bucket holds its row while it answers, so at most 64 are asked at a time: with all at once, 320 buckets of 390 KB rows on three nodes of 256 MiB were still `overloaded` at every try.
If a part still ends inside the page, that [stops early](bug-25-rare-filter.md).

**The tests** are `TestTheBucketsOfASpreadValueShareAPagesSize`, `TestASpreadValueOfLargeRowsIsReadInTheMemoryOfAFewPages` and `TestAWideSpreadAsksOnlySomeOfItsBucketsAtATime`.

**The cost.** A page of large rows may take a second round trip to some buckets. The messages to and from a bucket changed, as part of format 3. A page of a wider spread takes one more round trip for every 64 buckets.
