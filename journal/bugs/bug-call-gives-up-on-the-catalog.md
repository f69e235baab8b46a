# A call to a new table gave up after 1.5 s, whatever its timeout

**How it showed.** On a busy machine `TestAClientLivesThroughTwoRestoresFromTheSameBackup` got `unavailable` for its first get, with a minute to spare. The test had been changed to ask again.

**Cause.** A table or an index that the caller's copy of the catalog lacks is looked for by one read of the catalog, which may take 1.5 s. If that failed, so did the call, by the Go client or through a gateway.

**Fix** (`dispatch/catalog.go`). The call reads again until its deadline, as it waits for any other shard. All of a client's calls still share one read at a time.

**Tests.** `TestACallWaitsItsWholeTimeToHearOfATable`, `TestClosingAClientEndsAWaitForTheCatalog`. The test of restores again demands its first get.

**Cost.** While the catalog is down, a call that names an unknown table, or an index that is not known to be ready, is `unavailable` at its deadline and no sooner.
