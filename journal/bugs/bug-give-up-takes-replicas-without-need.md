# `give-up` took damaged replicas without need

**Found by** reading, while [a seed was traced](seeds-of-format-4.md). It was not shown on real processes.

**Cause.** To name a running node gave up all its damaged replicas that waited, also those of shards that served.

**Fix.** Those whose leader reports a majority are spared, unless nothing else is named. Leaders report that from format 5.

**Test.** `TestAGiveUpSparesTheDamagedReplicasOfShardsThatServe`.

**Cost.** One more survey of the nodes in such a give-up.
