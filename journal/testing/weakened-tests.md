# Tests that had been weakened before 0.1.0, and failures that were never traced

**The problem.** A review of `dd52f38e` listed eighteen ways in which tests or promises had become weaker (F), and twenty failures that nobody had explained (E).
We tried to undo each weakening, without making CI flaky or much longer. [Someone else has checked them](changed-tests-format-5.md).

## The weakenings

| | What was weaker | Verdict |
|---|---|---|
| F1 | Four bugs became limits. | **Partly undone,** by the product's fixes: more copies are noticed, and a give-up behind a cut has an expected failure again. The other tests still demand only what holds. |
| F2 | The check across the upgrade filtered its history. | **Replaced** by test/outside with `--upgrade-from`, which filters nothing. The upgrade's author ran seeds 5701 and 5714 from `dd52f38e` and 5713 from `07279f2b`: 139,936 calls, and no breach. It has no random tables, and nodes were mixed for only seconds. |
| F3 | Limits were documented after failing runs. | **Stays.** They are the product's, and no change to a test removes one. |
| F4 | The simulation could go blunt unseen. | **Partly undone.** Every run now has schedules alone catch twelve planted bugs (`./test.sh canaries`), for two minutes of one core. We also gave 196 bugs six seeds each: 60 were caught, 21 of them among the 106 that name a test. The whole of `-by-schedules` is still not run. |
| F5 | A `--follow` that never cuts would pass. | **Undone.** Every outside run ends with `--follow` on the healed cluster, which must make a newer cut within a minute. |
| F6 | No real failover had default admission. | **Partly undone.** `TestAFailoverWithDefaultAdmissionAtWorstShedsWrites` allows only `overloaded`, which must leave no record. It shed none of 2,228 writes. To demand none would fail on a starved machine, so only the simulation does. The same goes for splits. |
| F7 | Fewer packages run at once, and some without the race detector. | **Stays.** More at once would starve the clusters. The scenarios passed once under the detector, but take 14 minutes of CPU there, against under one, and each is a single goroutine. |
| F8 | `settle` extended its deadline. | **Replaced.** Pulls stay small, and [each copy earns only its own time](slow-copies.md). |
| F9 | A standoff was excused if most disks may be old. | **Undone.** None may be current. Both stories passed 120 seeds, in which the operator acted once. |
| F10 | Tests demand waits that they once forbade. | **Stays.** Each wait guards data. Tests of brief stops keep `--long-absence 1h`, since a starved restart is not brief. Schedules keep the default. |
| F11 | Stalls lost their tests, and an expected failure hung on seeds. | That expected failure is **gone.** Stalls after uneven restores still lack some tests. |
| F12 | The simulation plays the operator. | **Partly undone.** Being stale now excuses a wait only in the catalog, and 240 random restores pass. `NeedlessInJoint` is an open bug, with an expected failure. The other waits are documented. |
| F13 | Checkers take the product's word. | **Partly undone.** test/outside excuses `index_not_ready` only until the cluster is healthy after a loss. `mustServe` repeats a try only if its own table is being resharded. Three more stories forbid `stopped_early`, as most schedules do. On real processes a slow page may rightly stop, so that stays, and so do `Hidden` and `Late`. |
| F14 | Staging picks or repeats. | **Stays.** The stories and `TestRaces` go by a precondition. The repeats after a 504 and the 85 ms are unchanged. One search for a seed could have gone on for ever, and now fails after ten. |
| F15 | Runs were repeated until they held. | That cannot be undone. The one outside run for this page, seed 9 with `--losses`, held at once on three CPUs: 186,691 calls. |
| F16 | Checks were not finished. | See F4. The long runs belong in [checks](checks.md). |
| F17 | Skipped tests passed. | **Undone.** With `CI` set they fail (`internal/sys/needs`), and `.ci/run` installs `ip` too. Tests that need two CPUs or glibc, which play no fault, may still skip. |
| F18 | The promises are narrower than the brief. | **Not a matter of tests,** and unchanged here. |

## The failures

| | Verdict |
|---|---|
| E19, E20 | [Errors of the simulation](../bugs/bug-two-last-seeds.md), both mended. So was [seed 81001390](../bugs/bug-audit-beside-a-late-cut.md). |
| E10 | The test passed 8 runs of 8, one at a time. It had failed with ten at once, so this is **not traced.** |
| E11 | Restore 770064 [has a fix and a test](../bugs/bug-empty-replica-refuses-its-leader.md), which the review had missed. The other three seeds were not replayed. |
| E12 | Seeds 2734107, 2738507 and 2720907 have the cause of E20: at `036c7409` each passes once small pulls end after 15 s. For 7500266 see [four old seeds](../bugs/four-old-seeds.md). |
| E13 | See F9. The failures of that time were not replayed. |
| E18 | Local clusters draw ports below the kernel's usual range for outgoing ones. Parity's test reads an index without waiting. The vanished SeaweedFS is not explained. |
| E1 to E9, E14 to E17 | **Not traced.** Most left no log, or need hundreds of nodes or a machine to themselves. |
