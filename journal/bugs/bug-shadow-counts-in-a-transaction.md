# Resharding an index made a valid transaction invalid

**Found by** the test of resharding. 100 puts of 25 KB were taken before and after, and `invalid` meanwhile.

**Cause.** The entries of both builds counted towards the limits.

**Fix.** The second build's entries and claims are charged as memory, but not counted. A piece of the change log may
hold several mutations. The limit of 6 MiB at one shard goes with data format 5, since a merge could bring a transaction past it.

**Test.** `TestAnIndexThatIsReshardedCountsOnceInATransaction`, `TestATransactionStaysValidOnceAMergeHasBroughtItsRecordsTogether`.

**Cost.** A commit may have 12 MiB, and twice that meanwhile.
