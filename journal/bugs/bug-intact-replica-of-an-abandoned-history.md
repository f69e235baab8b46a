# An intact replica of an abandoned history was elected

**How it showed.** A machine took replicas after the backups, its process died, and it was drained. It returned after a restore. In 3 simulated runs of 8 the live voters elected it, over their own later writes, and the shard never served again.

**The cause.** Its machine had not rebooted, so its disk was current, and a current disk was never stale.

**The fix.** That holds only for a replica that the catalog lists.
Where the catalog had begun no era, the machine's own view listed it until the first heartbeat, and it was still heeded, in 11 runs of 190. So a current disk that has committed past another's restart takes nothing from that one.

**The test.** `TestAnIntactReplicaOfAnAbandonedHistoryIsNotHeeded`, `TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored` and `TestADeposedLeaderHasNotPassedARestartThatCommittedLate`.

**The cost.** None.
