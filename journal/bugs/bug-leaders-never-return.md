# On a throttled machine, leaderships never went back

**How it showed.** With a load of 200 on 32 cores, 13 tests of one run of `test/durability` waited a minute for a shard's preferred leader to lead. All replicas were healthy, and `status` had no problem.
`TestATruncatedLogIsAnOldDisk` does the same on two CPUs beside 40 busy loops. A node that had restarted so led nothing, and the others carried its load for as long as the machines were busy.

**Cause.** A node got its leaderships back only after two to three seconds in which no tick had seen work wait for 8 ms. Where every node is short of CPU, none ever has those.

**Fix.** A backlog counts for ten seconds at most, and ends with five of calm (`liveness.NoteBacklog`). A node that is far slower than its peers is still sick, and one that needs a detour still gets nothing back.

**Test.** A test of the monitor.

**Cost.** A node that is still behind after ten seconds leads again, if its logs have caught up. [Waiting for it](../recovery/failover.md) had never shown a gain.

**The fix showed** [two weaknesses of elections](bug-slow-elections.md) on such machines, which no hand-over had met before.

**Since [one policy for leaders](../cluster/one-leader-policy.md)** a backlog is no flag, and that test is gone. `TestADelayThatAllShareNeitherMovesLeadersNorKeepsThemAway` has its case.
