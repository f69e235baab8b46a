# The retry of a transaction never ended after a merge

**Found by** the test of resharding. Nine of nine retries ended in `outcome_unknown`.

**Cause.** A repeated part was excused from the limits only if its result had a token, which a check's has not.

**Fix.** Any repeated result excuses it.

**Test.** `TestALargeTransactionWithACheckIsRepeatedAfterAMerge`.

**Cost.** None.
