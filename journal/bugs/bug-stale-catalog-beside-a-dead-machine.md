# An old disk never caught up beside a dead machine

**Found by** the restore fuzzer, and by the test of recovery with a wider trigger.

**How it showed.** Of three nodes one is dead and demoted. The others reboot in turn, and one then returns on a snapshot from before that. No shard had a leader until the dead node was given up.

**Cause.** Any two reboots log a restart, so the snapshot is stale. A stale replica of the catalog [polls every node](bug-given-up-disk-condemns-the-catalog.md) before it gives way, since the disk that accuses it may have been given up.

**Fix.** That rule is older than [absences](../recovery/long-absence.md). A node without an absence has not been given up, unless it ran on behind a partition, which no rule covers. So a replica now says whether its node has one, and a stale replica of the catalog gives way to a current disk that has none, once its poll has lasted 5 s and lacks only nodes that seem down. It needs format 5.

**A failed try.** At first it gave way at once. `TestTheCatalogAndTheIndexesKeepTheirStateBesideADiskThatWasGivenUp` failed, where a give-up leaves no absence, as behind a partition, and a slow node knows of it.

**Rejected without a trial.** Leaving the demoted member out of the poll: it may be the one that went on alone after a give-up.

**Tests.** `TestAStaleReplicaOfTheCatalogIsRebuiltBesideADeadMachine` was expected to fail, and now passes. `model/absence.pml` checks the reason under `-DACCUSER`, and the planted bug `stale-catalog-believes-the-absent` takes it out.
