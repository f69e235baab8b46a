# A later backup that no restart named was elected

**How it showed.** A replica was made after the backups, and made again under the same id after the restore. Then its disk of the abandoned history returned. In 8 simulated runs of 8 a shard lost its leader or a replica for good. In one the old disk was elected, and an intact node set its store aside.

**The cause.** A restart names the incarnations that the shard went on from. This replica's node had answered in its place, so none named it, and it passed for a plain old copy.

**The fix.** A disk is also stale if its log has passed a restart without it: it has committed something else there, or is as up to date. No log of that history can have done the first. A deposed leader's uncommitted tail is as up to date only if the restart was committed two terms late.

**The test.** `TestALaterBackupOfAReplicaThatNoRestartNamesIsStale` and `TestWhichLogsHavePassedARestart`.

**The cost.** A restart has its term, in format 3. [An attack](../testing/attack-restores.md#a-third-attack) had such a deposed leader's intact replica shelved and rebuilt. So the tail now counts only of a rebooted disk that the last restart does not name (`TestADeposedLeaderHasNotPassedARestartThatCommittedLate`). That one may still be rebuilt without need.
