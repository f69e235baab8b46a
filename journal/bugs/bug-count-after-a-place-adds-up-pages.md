# A scan's count from a place missed or repeated moving rows

**Who found it.** The test of the fixes to queries.

**How it showed.** With `after`, counts of 2,500 records whose sort field changed came to between 2,494 and 2,505.

**Cause.** Only a count from the start was a census. Any other added up the index's pages.

**Fix.** A census counts the rows beyond the scan's place, which its cursor keeps.

**Test.** `TestRepliesAmidMovingRows`. `TestScansOfAnIndexOverAList` counts on from every place.
