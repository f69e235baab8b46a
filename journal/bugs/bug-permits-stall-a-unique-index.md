# Permits for early grants stalled a unique index

**Found by** a tester of 0.2.0, as two failures within a second, and then by reading, as one slow source.

**How it showed.** After an election a busy unique index took no sign-up and denied no login until every permitted source had answered.

- A source that had just lost its majority held that up until it was back.
- Each question lasted a second, and a later answer was lost. So a source that always took longer held it up for good.
- A source answered only once its writes with early grants had left their latches, for which a change of email waits for the old email's shard.
- A busy shard at a standstill denied no login.

**Cause.** [An early grant](../speed/sign-ups-in-one-commit.md) is known only to the leader that made it and to the write's own shard. Take two histories in which both fall silent:
in one a sign-up has just been acknowledged, and in the other not. The index shard's survivors hold the same bytes in both, so they must wait.

| Option | Verdict |
|---|---|
| Ask for longer, answer before the hidden phase, and pin the leader | It mends the slow source, and leaves the stalled one. |
| Have the source's survivors list their pending values, as after a power cut | They are a minority, or behind, and so may lack the write. |
| End permits sooner | It narrows the second, and cannot close it. |
| **Grant no claim before it is logged** | Chosen. It deletes about 300 lines. |

**Fix.** No leader asks for a permit or uses one. A source names none in its claims, and tells an index leader of 0.2.0 that a voter lags, so that it logs none.
Permits in the log of 0.2.0 are recovered once, and then ended. Those questions overlap, and an answer counts for 15 s.
Until that has happened, which is at the shard's first leader of this release, the old stall can still come.

**Cost.** Where a table's shard and the index's share their nodes, as in a cluster of three, a sign-up takes two commits in a row again, as it always did elsewhere.
It has as many commands and calls as before. Among three simulated machines, with up to 1 ms for a message or a sync, its median rose from 1.45 to 1.58 ms to 2.03 to 2.25 (three seeds).
A plain write takes 1.1 ms there. Among five machines the times were the same to the nanosecond.
On real nodes the permits had taken a sign-up's median from 3.0 ms to 2.2 at a light load, and from 48 to 27 near capacity, in runs on a noisy host.

**Tests.** `TestASourceThatHasJustFallenSilentHoldsUpNoNewLeader` was the expected failure. `TestThePermitOfASlowSourceIsRecovered` and `TestABusyUniqueIndexDeniesLoginsAtAStandstill`
failed too. The tests and planted bugs of issuing and using permits went with that code. `model/permits.pml` stays, since its second leader is the recovery.
