# The stop probe allowed stops that cost every shard its majority

**Who found it.** The test of recovery, on real processes.

**How it showed.** `/readyz/stop` said 200 after one of three nodes was given up, at a node through which the other two reached
each other, and beside a dead node at data format 3. After the stop, every read failed.

**Cause.** The probe skipped shards with fewer than three members, ignored detours, and asked nothing at format 3.

**Fix.** One function, `NeededNodes`, judges a status, and exempts no shard. A broken link between two other members counts as a
lost replica. If a majority may rest on a detour, every node that could carry it is needed. Before format 5 a node works that out
itself from the catalog's status, since an old leader has the old rule. The cost: the probe never passes in a cluster of one or
two nodes, and may refuse needlessly beside broken links. Only `/readyz/rollout` still passes in such a small cluster, since it is
Kubernetes' readiness probe.

**Test.** `TestAnyStopThatIsAllowedLeavesALeaderItsMajority` holds 5,000 random clusters to a model. `checkProbesBesideADeadNode`
in test/upgrade has the mixed cluster.
