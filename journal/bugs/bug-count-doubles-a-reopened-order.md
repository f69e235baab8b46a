# The count of a spread value had reopened orders twice

**Who found it.** The check of the promises.

**How it showed.** After the spread had widened, counts of 40,000 records gave up to 40,025, with no fault.

**Cause.** The buckets' totals were added up. A record that leaves a value and returns gets the present width, and so can be
counted in two buckets.

**Fix.** Each bucket sends a salted digest of each record's key, and the first counts the distinct ones. Those fit a page's memory
up to between 250,000 and 780,000 rows. Beyond that the count reads the table, which is exact and far slower. We also worked
through a first round that makes every bucket pass over later arrivals. It needs no such bound, but a bucket that lags still
counts a record that another already had.

**Test.** `TestATotalCountsAnOrderOnceThatReturnsIntoAnotherBucket` gave 218 of 200.
