# A drain could end too soon, or be refused for a dropped table

**Who found it.** An outside test of 0.2.0, by reading. Both were then shown by the tests below, and not on a real cluster.

**How it showed.** `drain` said that a node could be switched off when a call for the status had failed, though the node might not yet know that it was drained.
Such a node fails every revocation. And a dropped table of five replicas that was kept for a backup had the drain of one of five nodes refused.

**Cause.** The command ignored the errors of both its questions, and took an empty answer for a good one. The catalog counted the dropped table's
replicas, which nobody could lower, since the table has no name.

**Fix.** The command ends only on answers from the catalog's leader, and fails if it loses the right to ask. Where only dropped tables are in a drain's way,
their shards go down to three replicas. A restore of such a table still has five.

**Cost.** `drain` waits while the catalog is down. Until the backup has read them, that table's last writes have three copies.

**Test.** `TestADrainEndsOnlyOnceTheCatalogShowsThatTheNodeKnows`, `TestADroppedTablesFiveReplicasGiveWayToADrain`.
