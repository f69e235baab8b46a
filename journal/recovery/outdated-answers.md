# Answers that a change of the group has overtaken

## The problem

A shard is on A, B and C, and moves from A to D. C is demoted and stale. A starts from an old disk while B is cut off, and D
answers it as a learner. B and D then remove A and seal that. D's next answer shows A the sealed group. A stopped waiting for B and
elected C. On real processes, 19 to 115 of 400 reads then missed an acknowledged write, in 7 of 7 runs.

It looked like a mistake in `neverVoted`, which [had been half mended](../bugs/bug-removed-voter-passes-for-a-learner.md).
The cause is wider. A recovering replica kept each replica's *first* answer, and counted those by the *newest* group and plan.
No model had a group that changed several times after an answer. `model/drains.pml` does.

## Options

| Rule | Result |
|---|---|
| Any replica that is no voter passes for a learner (`FORMER_RULE=1`) | The model fails in a plain drain. |
| Unless it has just been removed (2, as in 00d62b12) | It fails once the removal is sealed. A directed simulation failed 59 of 1,419 runs. |
| An answer with a newer group also replaces the first (3) | The real processes pass, and the simulation does not. A hears the sealed group from B, and drops B's answer once B is down. |
| No former voter passes for a learner (4) | It holds in a plain drain, and passed 4,006 directed runs. The model fails with two moves, where A *stays* a voter and holds two newcomers' answers as learners. |
| Vote only for a log that has the newest group's entry | Not built. Answers do not carry that entry's term, so it would wait for a new data format. It does not cover a later plan. |
| Forget the answers at each piece of news | Not built. An answer that is still on its way would count. |

## The rule

1. Answers count by a group only if a log that sets the target shows it, or if the replica knew of it before it asked. A plan
   excuses a voter only if it was known by then. Otherwise the replica renumbers its incarnation and asks again.
2. The same test applies before it drops the answer of a voter that is down.
3. A voter that leaves does not lower the target. Any later leader's log passes it. Since a restore may have taken that leader, a
   replica that has none recovers again once every voter is up.
4. A learner is a replica that the group lists as one. It does without a voter only if most voters have current disks, and
   have logged no later change of voters.

No message or stored field has changed, so the rule holds from the moment that a node is upgraded.

## What it costs

Rule 1 costs a sync and a round trip. To make that rare, a later answer with a newer group replaces the first while the replica
waits. A replica that is not yet added, or already removed, now waits for a voter that is down. No majority needs it.

## Checks

The directed simulation then passed 900 of 900 runs. Its history is now one random schedule in 25 (`sim/overtaken.go`), which
also grows groups to five and moves two voters at once.
150 of those schedules passed. With the former rule planted, seed 965 fails. The real processes pass too.

The model holds in the scopes that `model/check` lists, in each of which the stale voters hear from no leader. The searches of
`TWO`, `TWO_JOINT` and `GROW` were stopped unfinished, with no error. Of the single rules, only the kept target has been seen
to break the model when it is taken out. Each of the others has a scenario in `rejoin/testdata`, and a planted bug.
