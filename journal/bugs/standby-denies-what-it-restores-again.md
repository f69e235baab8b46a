# A standby denied the tables and indexes that it was restoring again

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** Gets of records that had always existed were `not_found`, without a lag. One record with two lists of 250 addresses had the follower drop every index, and logins were `not_found` too.

**Cause.** The follower drops a table or an index before it makes that again. It also sent a record as one put, which passed the limit on entries that the other cluster had kept by two updates.

**Fix.** In the middle of a cut, an absent name is `unavailable`, and otherwise `not_found` with the lag. The follower takes such a record through each of its changes. If that fails too, it drops the unique indexes last. Lifting the limit for a follower lost, since one commit could then have a limit's worth for each index.

**Cost.** On a busy standby a misspelt name is often `unavailable`. Such a record has its table's changes read a second time.

**Test.** `TestAStandbyDeniesNoTableThatItRestoresAgain`, `TestAStandbyKeepsItsIndexesForARecordThatHasGrownByLargeSteps`.
