# 27: A spread value with large rows refused its pages

**How it showed.** With rows of 100 KB in 32 buckets, a lone caller on an idle cluster got `overloaded` at every try (`spread_value_refuses_its_pages`).

**The cause.** Each bucket could send a whole page's 2 MB, and the first held all the parts at once, against the caller's share of memory.

**The fix.** The buckets that are asked together share 4 MB, and those that end inside the page are asked once more (`query/scatter.go`). Each still sends at least one row, so once the parts reach 6 MB the first bucket drops the rows that cannot be in the page.
If a part still ends inside the page, that [stops early](bug-25-rare-filter.md).

**The tests** are `TestTheBucketsOfASpreadValueShareAPagesSize` and `TestASpreadValueOfLargeRowsIsReadInTheMemoryOfAFewPages`.

**The cost.** A page of large rows may take a second round trip to some buckets. The messages to and from a bucket changed, as part of format 3. Each bucket still holds one row while it answers, so a node needs that room for each bucket that it leads.
