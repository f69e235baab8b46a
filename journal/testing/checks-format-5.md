# Runs of the checks since 0.1.0

| Check | Commit | Result |
|---|---|---|
| `.ci/run` | The first merged fixes | Failed: a shifted seed, two plants, one test of `import`, and fifteen chaos tests. All fixes were set aside for a while. |
| `.ci/run` | 689e0473 | Failed two tests of test/durability. A rule that passed over a given-up, empty node was undone. |
| `.ci/run` | a94c11a9 | Failed: seed 380, one plant, the list of messages, and the chaos tests by [a data race](../bugs/bug-transaction-changes-while-it-is-sent.md). |
| The testers' 287 scripts | 70b4e460 | 275 passed. Eight that failed were fixed afterwards. The given-up, empty node stays. Three could not be staged: two as at 0.1.0, and one by a refusal to start, which was undone. |
| 3,000 schedules from 9200000 | 5d36164c | None failed. |
| The older outside checker, seed 270109 | 173efb86 | All 20 plans that ran reported breaches, and it was stopped. Its load calls `IfVersion(0)`, which the Go client now refuses. |
| `.ci/run` | dfc9b2a5 | Passed, in 16 minutes. |
| That checker with `IfAbsent()` for `IfVersion(0)`, seed 270110 | 308b12ca | 32 of 33 plans held. One [did not heal](#a-stall-that-is-not-traced). Nobody else has checked the change. |
| 69 variants of a CSV file, and 43 of JSON lines | 70b4e460 or just before | None was misread. Those refused named a line or the cause. |

## A stall that is not traced

In the plan `old-disk-alone`, n1 was cut off for three seconds. Meanwhile n2 and n3 made eleven shards. 0.6 s later n2 was
killed, and n3's disk was emptied. With all three running again, those shards waited for n3's old disk, so n3 could not join.
`status` offered a give-up that risks nothing. No answer was wrong. It was [traced and fixed later](../bugs/bug-new-shard-demotes-too-soon.md).

## Testers who wrote none of the code

| Part | Lost | Security | Wrong | Stops | Other |
|---|--:|--:|--:|--:|--:|
| The record against all promises, and the upgrade | | | 2 | | 1 |
| Backups and imports | 4 | | 2 | 1 | 1 |
| Rights and bad input | | 6 | 1 | 2 | |
| The fixes to recovery and disks | 1 | | 1 | 3 | |
| The fixes to queries and feeds | | | 5 | | |
| The fixes to clients and tools | 1 | 1 | 2 | | |
| The fixes to sign-ups and links | | | | 2 | 1 |

The last row's three are open. The other 34 are fixed, two of them by a step in the change of a CA. Many were caused by
earlier fixes. Nobody has attacked the fixes for the fourth to sixth rows, the new `export`, or the fixes to clocks.
The probes and drains were only read.
