# Tests that had been weakened before 0.1.0, and failures that were never traced

**The problem.** A review of `dd52f38e` listed eighteen ways in which tests or promises had become weaker (F), and twenty failures that nobody had explained (E).
We tried to undo each weakening, without making CI flaky or much longer. [Someone else has checked them](changed-tests-format-5.md).

## The weakenings

| | What was weaker | Verdict |
|---|---|---|
| F1 | Four bugs became limits. | **Undone in the tests.** All four have an expected failure again, beside the demands for what holds. The product still has the limits. |
| F2 | The check across the upgrade filtered its history. | **Replaced** by test/outside with `--upgrade-from`, which filters nothing. The upgrade's author ran seeds 5701 and 5714 from `dd52f38e` and 5713 from `07279f2b`: 139,936 calls, and no breach. `TestEveryPromiseHoldsThroughAnUpgrade` adds the random tables. In both, nodes are mixed for only seconds. |
| F3 | Limits were documented after failing runs. | **Stays.** They are the product's, and no change to a test removes one. |
| F4 | The simulation could go blunt unseen. | **Partly undone.** Every run has schedules alone catch fifteen planted bugs (`./test.sh canaries`). We also gave 196 bugs six seeds each: 60 were caught, 21 of them among the 106 that name a test. The whole of `-by-schedules` is still not run. |
| F5 | A `--follow` that never cuts would pass. | **Undone.** Every outside run ends with `--follow` on the healed cluster, which must make a newer cut within a minute. |
| F6 | No real failover had default admission. | **Replaced in the simulation,** which allows no refusal in a failover, and now none of a try beside a split or a merge. On processes `TestAFailoverWithDefaultAdmissionAtWorstShedsWrites` still allows `overloaded`, since a starved machine rightly says that. It shed none of 2,228 writes. |
| F7 | Fewer packages run at once, and some without the race detector. | **Partly replaced.** `./test.sh raced` plays twelve schedules side by side under the detector, so it sees the catalog's and the shards' shared state again. The scenarios take ten minutes there, and passed once at data format 5. They, DynamoDB's largest items and the number of packages are unchanged. |
| F8 | `settle` extended its deadline. | **Replaced.** Pulls stay small, and [each copy earns only its own time](slow-copies.md). |
| F9 | A standoff was excused if most disks may be old. | **Undone.** None may be current. Both stories passed 120 seeds, in which the operator acted once. |
| F10 | Tests demand waits that they once forbade. | **Partly replaced.** `TestTwoThatRestartAtOnceServeBesideADeadThirdByDefault` keeps the default `--long-absence`, and has three tries, since a starved restart is not brief. The demanded waits stay, as each guards data. |
| F11 | Stalls lost their tests, and an expected failure hung on seeds. | That expected failure is **gone.** [Four stalls after uneven restores](../bugs/bug-stalls-after-uneven-restores.md) now have tests that are staged by hand. |
| F12 | The simulation plays the operator. | **Partly undone.** Being stale now excuses a wait only in the catalog, and 240 random restores pass. `NeedlessInJoint` no longer excuses the wait for a newcomer. The rest is an open bug, with an expected failure. The other waits are documented. |
| F13 | Checkers take the product's word. | **Mostly undone.** The simulation now takes a hidden change for shown once a feed lets it be, and demands that a feed is trimmed only beyond its bound, unless writes were lost. `feed-lists-nothing-hidden` and `feed-trimmed-too-soon` are caught. `mustServe` fails at `overloaded` or `unavailable` beside a split. In chaos a page of at most 64 small records may not stop early. test/outside excuses `index_not_ready` only until the cluster is healthy. A paced copy's refusal is still repeated, since the guides promise that refusal, but only in schedules with tiny chunks and only with its own message. |
| F14 | Staging picks or repeats. | **Partly undone.** The upgrade's tests repeat nothing after a 504. The stories and `TestRaces` still go by a precondition. The 85 ms are the protocol's, and the same scenarios keep 10 ms where marks come first. |
| F15 | Runs were repeated until they held. | That cannot be undone. The one outside run for this page, seed 9 with `--losses`, held at once on three CPUs: 186,691 calls. Seeds 932 and 951 have [now been run again](upgrades-and-guides-format-5.md), and held. The shop was again refused on starved CPUs, and again held on spare ones. |
| F16 | Checks were not finished. | **Stays.** See F4. The long runs belong in [checks](checks.md). With the stricter rules above, 1,200 schedules from seed 9400000 passed. |
| F17 | Skipped tests passed. | **Undone.** With `CI` set they fail (`internal/sys/needs`), and `.ci/run` installs `ip` too. Tests that need two CPUs or glibc, which play no fault, may still skip. |
| F18 | The promises are narrower than the requirements. | **Not a matter of tests,** and unchanged here. |

## The failures

| | Verdict |
|---|---|
| E19, E20 | [Errors of the simulation](../bugs/bug-two-last-seeds.md), both mended. So was [seed 81001390](../bugs/bug-audit-beside-a-late-cut.md). |
| E10 | The test passed 8 runs of 8, one at a time. It had failed with ten at once, so this is **not traced.** |
| E11 | Restore 770064 [has a fix and a test](../bugs/bug-empty-replica-refuses-its-leader.md), which the review had missed. The other three seeds were not replayed. |
| E12 | Seeds 2734107, 2738507 and 2720907 have the cause of E20: at `036c7409` each passes once small pulls end after 15 s. For 7500266 see [four old seeds](../bugs/four-old-seeds.md). |
| E13 | See F9. The failures of that time were not replayed. |
| E18 | Local clusters draw ports below the kernel's range for outgoing ones. Parity's test reads an index without waiting. The vanished SeaweedFS is not explained. |
| E2, E5 to E9, E16 | See [starved machines](untraced-starved-machines.md). |
| E1, E3, E4, E14, E15, E17 | **Not traced.** Most left no log, or need hundreds of nodes or a machine to themselves. |
