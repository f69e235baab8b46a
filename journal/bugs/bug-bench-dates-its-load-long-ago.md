# The benchmark took an index that was still taking its load for a wrong one

**Who found it.** The review of the known bugs, which ran the tests on a busy machine.

**How it showed.** `TestSteadyByHTTPAndInDynamoDBsProtocol` reported four `open_order_missing`, at a lag of 200 ms just after its
load.

**Cause.** The oracle dated every loaded order at 1970, so no lag excused its absence. The test has no warm-up, and a page from
200 ms before the load's end rightly lacks orders. A run with `--loaded` had the same mistake the other way round: it learns the
open orders from the index, and would have called one that the index still lacked `closed_order_listed` later.

**Fix.** Loaded orders are dated at the end of the load. A run that learns them from the index reads again any page whose lag
reaches back to before the run. Nothing waits on a healthy store, and the product is unchanged.

**Test.** `TestALoadedOrderIsDueOnlyOnceThePagesLagHasPassed` gives that very alarm against an honest store without the fix, and
still demands it of a page that claims to be newer. `TestAListingHasWhatWasWrittenBeforeTheShopOpened` has the second case. The
failing run itself was not repeated on real processes.
