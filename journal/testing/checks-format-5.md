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
| `.ci/run` | 8a0c80a4 | Failed: [the checker never ended](../bugs/bug-checker-tries-every-order.md) at seed 128, and was stopped. |
| `.ci/run`, on a very busy machine | afa1cd08 | Failed: [a fuzzer](../bugs/bug-scan-cursor-forgets-its-format.md), and `TestAGiveUpForgetsNoSplitThatANodeKnowsOf`, whose `--away-after` was then [changed](changed-tests-format-5.md). |
| 34 fuzzers for 25 s each | ddf9dc4f | None failed. |
| The testers' 287 scripts, on a very busy machine | bf668d81 | 284 passed, and two could not be staged. `busy_large_record_times_out_instead_of_refusing` failed, and was not traced. It passed once at 434b987f, with less load. |
| 3,000 schedules from 9300000 | bf668d81 | Two failed, by [one bug](../bugs/bug-peers-vote-has-no-dispute.md). |
| `.ci/run` | afbeae5c | Passed, in 16 minutes. A run at 434b987f was stopped for it, with no failure so far. |
| The outside checker with `IfAbsent()`, seed 270111 | afbeae5c | All 33 plans held. |
| The scripts of the 51 later finds | afbeae5c | 45 passed. Five of open bugs failed, and one ran out of time. That of a failed condition's item passed, though its bug is not fixed. |
| The full models | c3fd6cb3 | All 471 checks gave what they should. Three models changed later, and their 28 checks did so at e6f38f7c. |
| 2,111 schedules from 9400000 | c3fd6cb3 | Three failed, which ended the run. Two showed [a needless refusal](../bugs/update-sets-one-path-twice.md). In 9401913 replicas differed, since the simulation's operator gave up a node that was only stopped. |
| Several thousand schedules from 9410000 | 670d48ce | 9414374 failed, by the rest of that refusal. The run was stopped, and gave no count. |
| The testers' 287 scripts | b76fecba | 285 passed, and the same two could not be staged. |
| `.ci/run`, at a load of 100 to 200 | a7b67e5b | Failed: a test's old name in the journal, and five tests of test/durability, whose clusters did not heal or start in time. Those were not traced. The package passed later on 17 CPUs, unchanged. |
| All 414 planted bugs | e6f38f7c | Two were not caught. A second rule now covered `left-directory-is-trusted`, which has since got a test of its own. The test of `later-backup-not-rebuilt` had lost its moment, and tries six more. Both are now caught. |
| Loaded upgrades from dd52f38e and 07279f2b, with dd52f38e's shop and Python tests | e6f38f7c | Both passed. |
| Schedules from 9500000 | e6f38f7c | One of the first 14,000 failed, by [a bug that lost committed entries](../bugs/bug-removed-voter-passes-for-a-learner.md). |
| `.ci/run`, beside those schedules | e1ee7f4a | Failed `TestANodeWithADamagedFingerprintCatchesUpUnaided`. `IsCopy` listed the machine's 1,100 notes between its reading of a birthmark and its look at the file, which the running node had by then renewed. The notes now come last. The unchanged test then passed 12 of 12 runs. |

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

Those 37 are fixed, two of them by a step in the change of a CA. The script for writes on full links passed only three of four
runs afterwards. Many were caused by earlier fixes.

Seven more testers began at 39b75c8d and later:

| Part | Lost | Wrong | Stops | Other |
|---|--:|--:|--:|--:|
| The record against the promises | 1 | 1 | | |
| The operator's tools | 4 | 4 | 3 | 2 |
| Clients and connectors | 1 | 6 | 5 | 2 |
| The fixes to the tools | 3 | 3 | 3 | |
| The fixes to recovery | | 3 | 2 | |
| The fixes to the protocols | | 1 | 2 | 1 |
| The last fixes | | 2 | 1 | 1 |

Seven of these 51 are open, and in the known issues. The first tester left out limits, clock rates, imports, upgrades, security and Python.
Nobody has attacked dd6e0704, 163e35ec, 58b6d39c, 79d12eea, or the last fixes to bulk writes, quotes in CSV and the peers' vote.

They left these leads:

- With `keep_s` 3, kills and reshardings, 61 stream iterators that had missed nothing were refused. See `forgetEndedTimelines`.
- `partial-transactions` fails with `shard_gone` during a resharding.
- Python leaves bytes undecoded in an index's `where` or `isolated`, under a field named `key`.
- A CSV file whose names have a space after each comma loses the no-break spaces that begin its cells.
- A following backup said nothing for 25 s after its cluster was replaced.
- Four runs beside a second SeaweedFS had unreadable manifests, lacked dropped tables or did not start. The servers' shared sockets are suspected.
- Two of about 2,000 exports died without a message while they were being paused and resumed.
- Paged SELECTs took over a minute with 60 ms between nodes, and one of an `each` index was refused.
- One sign-up got `index_not_ready` just after a rebuild had shown as ready.
- Long index keys may outrun the memory of moved rows, and a `CreateTable` with a bracketed attribute may get another id across the upgrade.

## The last testers

These began at c3fd6cb3 and later. Of the seven finds that were open above, five have since been fixed.

| Part | Lost | Security | Wrong | Stops | Other |
|---|--:|--:|--:|--:|--:|
| The record against the promises | | | 5 | 2 | 1 |
| The operator's tools | 3 | 1 | 3 | 2 | |
| Clients and connectors | | | 3 | 3 | 3 |
| The fixes to callers and tools | | | 2 | 3 | 1 |
| The fixes to storage and recovery | | | 1 | 2 | 1 |
| The last fixes | | 1 | 1 | 1 | |

Two of these 39 are open: a backup that misses a set-back, and two logs that are damaged in their last second. The `scan`
command's wrong pages are only rarer. The fixes after e6f38f7c had only a reader, who found two gaps: a revocation
went unnoted after a refused first try, and a name of 255 bytes could be set twice. Nobody has checked the fixes to those.

They left these leads:

- A node whose standard error is blocked ignores SIGTERM, while `/healthz` says 200.
- With 60 to 100 ms between nodes, single transactions time out during splits.
- A condition on `l[0]` ignores the list if a field has that very name, and `b.x exists` holds for any list `b`.
- In a resumed import, a line that is refused as `overloaded` may be overtaken by later ones of its run.
- Refused native retries are still logged on a full disk.
- With a feed that keeps 5 s and 1 MiB, five young stream positions were refused. The size may explain that.
