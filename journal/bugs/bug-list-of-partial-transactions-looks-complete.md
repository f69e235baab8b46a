# A list of partial transactions looked complete

**Who found it.** The test of what the documents admit.

**How it showed.** After a split, or after 8 MiB of later keys, `partial-transactions` found none, and gave no sign that it had
forgotten any.

**Cause.** Trails are bounded, and stay behind at a split.

**Fix.** A child inherits the time of the last entry of its parents, and the command says from when on its list is complete. It
still cannot name the older ones. No bounded trail can: a shard may be set back to a copy of any age, so each entry may be needed
at any later time. Copying the trails to the children would only move the bound, and was not built.

**Test.** `TestAComparisonOfTrailsSaysThatReshardingHasEndedSome`. `TestALostTransactionIsNamedHoweverManyFollowIt` checks the
admission, and stays an expected failure for the name.
