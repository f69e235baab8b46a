# Bug 59: after drains, three of five replicas shared a zone

**How it showed.** `five_replicas_crowd_into_one_zone`: zones of three, two and two nodes were drained to three, one and one. `status` was clean, and the loss of the large zone stopped the table.

**Cause.** A drain counted the nodes that would be left, and not where they were. So did a request for five replicas. Nothing reported the result.

**Fix.** Both are refused if there would be three zones or more, and one would have to hold a majority (`catalog/zones.go`). A drain that makes nothing worse is allowed, and so is that of a zone's last node, since two zones promise nothing.
Failures and changes of zone cannot be refused, so `status` has a problem for as long as a zone has most of some shard.

**Tests.** `TestADrainThatWouldCrowdAZoneIsRefused`, `TestFiveReplicasAreRefusedWhereTheyWouldCrowdAZone` and `TestStatusNamesACrowdedZone`.

**Cost.** After a lost zone returns, `status --check` fails until the moves back have begun for every shard.
