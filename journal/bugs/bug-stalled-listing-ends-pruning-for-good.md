# Bug: stalled listing ends pruning for good

**Found by** the test of the libraries' contracts (`stalled_listing_ends_pruning_for_good`).

**How it showed.** No prune followed a listing that stalled.

**Cause.** Nothing timed its body.

**Fix.** A connection to a bucket fails after a minute of silence, and a listing goes on from its last name.

**Test.** `TestAFaultOfABucketCostsOnlyTime`.

**Cost.** None.
