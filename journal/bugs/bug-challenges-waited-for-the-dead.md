# The guard against resumed snapshots stopped sound majorities

**Who found it.** An outside test, and an audit of the tests that had been changed.

| How it showed | Version 0.2.0 | Now |
|---|---|---|
| One of three nodes is dead, and a second stands still for 1.1 s in every 3 | 0 of 298 puts confirmed | 211 of 300 |
| A rolling restart, once a founder has been drained and switched off | Writes failed in 6 of 12 restarts | In none |
| Two reboots beside a dead node, 0.25 to 2 s apart, in the simulation | Stuck for good at all five gaps | At none |

**Cause.** Every challenge waited 2 s for each silent node that this one dials, whether or not that could matter, and every stall began the wait afresh.
`status --check` passed during the wait, so the next node was stopped too early.

**Fix.** Only nodes that share a shard are awaited, and [two rules](../recovery/resumed-memory.md#not-waiting-for-the-dead) do without a dead one. A node counts as
rejoining until it has first met its partners' challenges, and they have met its own.

Other shifts of the new tests showed two smaller waits. A rebooted replica's first question came before the challenge, was dropped, and was repeated only after 200 ms,
so a gap of 0.25 s still stuck at 7 of 20 shifts. Such questions now pass. And a replica's backoff grew while its partner stood still, so 3 of 20 took over a second to elect.
It now begins anew when a majority is up again. Both tests pass at all 20.

**Cost.** Two narrow cases of a resumed snapshot are noticed later than before. Beside a dead node, `status` shows a restarted one as rejoining for 2 s.

**Tests.** `TestStallsBesideADeadNodeStopOnlyTheirOwnWrites` and `TestTwoRebootsInQuickTurnBesideADeadNodeNeedNoOperator` failed before, in every case.
`TestTwoRebootsInTurnBesideADeadNodeNeedNoOperator` has its first, harder fault again. With that it failed at 18 of 20 shifts before the fix, and fails at none.
`TestNoChallengeWaitsForAFounderThatHoldsNothing` and `TestANodeIsRejoiningUntilItsFirstChallengesAreMet` are new too.

The longer frames shifted every seed. `TestLoadsOfOneShardOverlapOnlyIfTheirKeysLieApart` then failed, as it did at 1 of 60 shifts before: it compared two
runs of a few syncs each, whose lengths are random. It now adds up four of each, against the same limit.
