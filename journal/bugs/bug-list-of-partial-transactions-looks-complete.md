# A list of partial transactions looked complete

**Who found it.** The test of what the documents admit.

**How it showed.** After a split, or after 8 MiB of later keys, `partial-transactions` found none, and gave no sign that it had
forgotten any.

**Cause.** Trails are bounded, and stay behind at a split.

**Fix.** A child inherits the time of the last entry of its parents, and the command says from when on its list is complete. It
still cannot name the older ones. No bounded trail can: a shard may be set back to a copy of any age, so each entry may be needed
at any later time.

Later the trails were copied too, 64 KiB with each pull, and each entry to just one child. That costs a step up to 160 pulls. A child
cannot vouch for all of its parent's trail, so `complete_since` stays, and an entry that it lacks makes its transaction unknown
rather than lost. Whole transactions no longer fill that list (`TestALostTransactionIsNamedAfterSplitsAndMerges`). Entries also took
the cluster's time in place of their node's, since a wrong clock could make `complete_since` too early. That was by reading only.

**Test.** `TestAComparisonOfTrailsSaysThatReshardingHasEndedSome`. `TestALostTransactionIsNamedHoweverManyFollowIt` checks the
admission, and stays an expected failure for the name.
