# A drain put three of five replicas in one zone

**Who found it.** The test of recovery, on real processes.

**How it showed.** With the zones a, a, a, b, b and c, the node in c was drained without a word. The loss of zone a then stopped
every shard.

**Cause.** The check of zones applied only while three zones were left.

**Fix.** With five replicas a drain is refused if the cluster outlives a zone before it and not after. With three it stays
allowed, since the guide replaces any of three nodes by adding a fourth and draining, and `status` notes the zone that can no
longer be lost.

**Test.** `TestTheLastNodeOfAThirdZoneIsNeverDrainedSilently`.
