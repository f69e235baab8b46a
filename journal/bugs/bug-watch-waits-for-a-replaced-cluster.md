# A watch waited for good once its cluster was replaced

**Who found it.** The test of feeds.

**How it showed.** `ledgerline watch` printed nothing and did not end after a new cluster had taken the addresses of its own.

**Cause.** A node of another cluster counts as unavailable, and a watch waits through outages.

**Fix.** If no node of its own cluster answers, and most addresses answer as another, the feed ends with `cursor_expired`. One
such node is not enough, since it may only have got the address of a dead one. A cluster with another CA cannot be recognized.

**Test.** `TestAWatchEndsOnceAnotherClusterHasTakenThePlaceOfItsOwn`, and the same on three processes.
