# The tests that changed with data format 5

**The problem.** A test that changes with a fix may hide a bug. So a reviewer who wrote none of the fixes read every changed or deleted line
of the tests, the checkers, the models and the planted bugs, from `dd52f38e` to `28024eab`. Verdicts come from reading, unless a run is named.
A test that no longer exists is named without its prefix. The reviewer's own changes are in [weakened-tests](weakened-tests.md).

## Looser without need, and restored

| Test | What was lost | Now |
|---|---|---|
| The planted bug `page-joins-two-readings`, which replaced `token-lost-in-refill` and `parents-token-not-watched` | **No scenario caught it,** not even the one that it named. So none held the rule that a page's second reading begins again. | `TestASecondReadingFindsARowThatHasMovedIntoTheFirstOnesRange` fails with it, in both directions, with a token and without. The product passes. |
| `mayBeUntimely` in the simulation | A table's successor could refuse any stamped retry for a whole spread, even if the first try was made after its creation. | It goes by the real first stamp. The spread is allowed only where the old table cannot list its calls: results expire, or a shard was given up. 100 stamping schedules pass, 40 of them chosen to reuse names. |
| `TestACountAnswersWithWhatItHasIfALaterPageFails` | It now counts a partition, so this case was gone for an index. | `TestACountOfAnIndexAnswersWithWhatItHasIfALaterPageFails` |
| `transfer` in test/cli | Its malformed line became a sound value that is no record, so the command never met a malformed file there. | It first demands that such a file is refused by its line, and that the first record is not written. |
| Two new tests of watermarks | They were skipped on a file system without them, in CI too. | They fail there. |
| `TestAHoleThatSwallowedTheRestartIsNotMendedFromAnAbandonedDisk` | It was unchanged, but the fixes had shifted its one seed, and it passed with `mended-from-another-history` planted. Eleven of 16 seeds show that bug. | It plays six timings. |

At `90b6b1ab` we hunted all 303 planted bugs that name a test, and 294 were caught. One is that last bug, and one no longer fitted its code, which has been mended since.
The other seven failed their tests with another message than they expected, which their files now take too. Those tests pass without them.

## Still looser

- **`mayBeUntimely` lets a stamp be refused until the table's creation,** where the product goes by the end of the drop. A caller cannot see that instant.
- **Two planted bugs of old tie-breaks have only a unit test,** where a simulated cluster lost a write. No simulated node grants one any more.
  So only that test and `demotion.pml` cover a tie-break that 0.1.0 granted before the upgrade.
- **S3 and S4 of test/outside take the word of `status`** that shards wait. S3 passes if no shard has both nodes. After a breach it left out shards that
  were made during the fault. That is sound, since those may begin with the other node demoted. Their answers are still judged by every other rule.
  Both have [since been made stricter](../bugs/bug-new-shard-demotes-too-soon.md), and held at seed 10.
- **An old client's export after a merge is now refused,** where `checkTheOldCommand` demanded all rows. It is demanded after a split, and the changelog has the step.

## Rightly changed with an intended rule

| Rule | Tests |
|---|---|
| There are no tie-breaks. | Tests that demanded service demand the wait, its name in the reports, and service after one give-up or the machine's return. `WhoIsGrantedATieBreak` and four planted bugs went with their code. The simulated operator now acts there, under its old conditions. **This is a loss of availability.** |
| A canvass awaits every node. | `dark_test.go` and `dark.pml` demand the wait, and the model's claim is stronger. One story now drains the dead machine before the next power cut, and another demands the wait without that. Two planted bugs went with their code. The stories of sign-ups stall their shard in another way, check that it is stalled, and demand the same. |
| A malformed file imports nothing. | `TestOnlyWholeValuesAreImported` demands no record and the line's number, in more cases. `TestBadLinesCostOnlyThemselves` has a repeated field for its cut line, and its refusals in another order. `TestFormats` quotes a second cell, since the old file has two readings. The search for fragments stops at the first error, as the import does. |
| A finished import is remembered. | The bookmark's test has more cases. `importOnAFullDisk` also demands that a deleted record stays deleted. |
| A feed that was switched off has a gap. | `feedByHTTP` demands 410 for 400, which is what the guide of 0.1.0 already said. |
| Version 0 is no guard in Go. | `invalid` for `condition_failed`. The changelog has the step. |
| A restore holds expiry back, and knows when definitions changed. | Old scenarios pass `ResumeExpiry`, and `doubts_test.go` has the default. `redefined` demands no warning. |
| A merged shard refuses a scan by shard. | The scenario demands the whole scan before the merge, and both refusals after it. |
| More directories count as copies. | The birthmark's tests demand that of an empty identity and of format 3. The fixtures are adopted once unpacked. |
| A disk's room counts what is buffered. | `TestEachStepDownAndBackUp` has the log shortened sooner. Its states are the same. |
| A call that waits for a dead shard gives up its turn, and a shard's work has room of its own. | Two former expected failures now call `Wanted` and `GrowWork`, as the product does. They play the caller, so they do not show that a real call ends. |

## As strict, or stricter

- `checkSummary` credits no summary to a leader that joined at a later LSN. Any summary that this leader asked for is at that LSN or after it, so no lease of its own escapes.
  But the planted bugs of summaries are all caught by scenarios, so nothing shows that this rule can fire.
- The checker demands a row that moves within its page, and test/outside an exact count of a local index. It excuses order only in its new scans of all teams.
- `TestAShardOutlivesAZoneInTheMiddleOfAMove` strikes the replica that is really leaving. `TestADeposedLeaderHasNotPassedARestartThatCommittedLate` passes over seeds by a
  precondition, and fails unless it stages four. Neither looks at an outcome.
- Expected failures became demands: a stale catalog beside a dead machine, a slow node beside a returning peer, a member that only a lost plan lists, the queues of
  index shards, and a node and its copy. The last demands that the original starts first, and no longer times it.
- So did those of an export's instant, which now plays 500 seeds against a model, and of an index's creation beside a slow shard.
- `httpLimitsOfTransactions` demands all twenty records, where it demanded a cut. The tests of fingerprints and of released formats cover more.
- The tests of the upgrade run from both releases. Other changes only follow a new name, path or signature.
- `SchedulesThatAreKnownToFail` is gone, since [both seeds were false alarms](../bugs/bug-two-last-seeds.md).

## What was not checked

New tests were read only where they replace an old one. Changed scripts outside the repository were not read.

## A second review, up to `dfc9b2a5`

Another model, which wrote none of them, checked the changes to existing tests since `28024eab`, and four changes by the author of the
review above: small pulls, the wait before the audit, the benchmark's oracle, and the messages of seven planted bugs.

### Looser, and not yet restored

**Schedules no longer catch a copy that is stuck between pulls.** `settle` enlarges small pulls after 15 s, whether or not the copy advances.
One pull of the real size can then pass the place where it was stuck. We planted a parent that cuts each pull's cursor to its first byte,
and ran `TestSchedules` with `-first 1 -stride 11 -schedules 12 -failures 99`:

| Parent | `settle` | Schedules that fail |
|---|---|--:|
| With the bug | As it is | **0 of 12** |
| With the bug | Without `enlargePulls` | 5 of 12 |
| Sound | Without `enlargePulls` | 0 of 12 |

The old `settle` was not run, but it never enlarged a pull and its time was bounded. The scenario `TestAChildOutrunsItsParentsWrites` does fail with
this bug. So the gap is a stall that needs a fault. [It has since been closed](slow-copies.md).
For all other problems the single deadline is as strict as before, or stricter.

**The scenarios' `pages` no longer fails at once on `unavailable` or `overloaded`.** It hands every refusal to the reader, as the product does,
though the tests of trims need that only for `cursor_expired`. Nothing hides behind it today: the scenarios that use it pass with all other refusals fatal.

### Sound

| Change | Verdict |
|---|---|
| `outlastLateFaults` before the audit | **Rightly changed.** The audit demands a healthy lag, which is not promised beside a cut. The wait ends 2 s after the last fault that the healing began, a time that the schedule draws. Recovery before it has the same deadline, and the audit demands the same. |
| The benchmark's oracle | **Rightly changed.** A loaded order may be missing only from a page whose lag reaches back to the load's end, or to the run's start if the store was loaded before. Later orders, tokens and closed orders are judged as before. The audit too now reads a page of unknown lag again, for up to a minute, and then fails. |
| Three planted bugs take `two leaders in term`, and two take `has a leader: true`. | **As strict.** We hunted all five. Each fails with that message, which tells of a shard that elects a leader where it must wait. |
| `retry-lacks-old-record` and `undo-not-left` take `used for a different write`. | **As strict.** The product now refuses a retry whose record it cannot recall, and both scenarios fail on that refusal. Schedules alone also catch both, at seed 2, as `P1 broken`. |
| `TestAHoleThatSwallowedTheRestartIsNotMendedFromAnAbandonedDisk` | **Stricter.** Its first two rounds are the old test. We saw it catch `mended-from-another-history`. |
| `format-5.txt` | **As strict.** It gains three fields, and loses none. |

## A third review, from `39b75c8d` to `4e3d0dd0`

Another model, which wrote none of them, read the changed and deleted lines of tests, checkers, models and planted bugs. Verdicts come from reading, unless a run is named.

### Looser, and restored

| Change | What was lost | Now |
|---|---|---|
| `renewRetired`, added after restore 23 failed | The operator emptied a retired node after 5 s of any problem. That would have ended, and hidden, a stall which that node caused. | It acts only if the other nodes are too few for the replicas, and no shard waits for this one. Restores 1 to 60 pass. **That such a machine needs an operator is still a loss of availability.** |
| `NoLineThatAReaderHasYetToDealWithPassesForSafe` | The cursor could pass any number of lines that the reader had not asked for, if they were kept. Nothing delivered them again. | Its successor demands that bound, and makes the next run. |
| S3 of test/outside | One more failure of `status` skipped the whole demand. | It excuses nothing. We did not run this. |

### Still looser

- **`settle` lets a copy take up to 900 s, where `dd52f38e` allowed 180 s,** and a pause of 5 s at the deadline, where that allowed 1 s. A sound seed needs 209 s.
  It is stricter elsewhere: each cursor must get further all along, and no other problem borrows 45 s from a copy. The pace is the same, and tiny pulls have none in either.
  Schedules catch `pull-cursor-cut-short` again, at seed 13.
- **`NeedlessInJoint` still excuses a wait for the newcomer in schedules,** though that is mended. Only its own test and a script hold the fix.
- **`TestAnInquiryDoesNotWaitForAVoterWhoseNodeHoldsAnEarlierReplica` plays the host,** so it would pass if the host no longer called `AnswerInPlace`.
- **`TestAGiveUpForgetsNoSplitThatANodeKnowsOf` has `--away-after=1h` for 4 s,** since it failed under load. Its demands are the same, and it now always stages its own case.
  It no longer meets a survivor whose replica was rebuilt elsewhere. We ran that once, with 4 s and a pause of 12 s. The catalog was still down 15 s after the others' return,
  and `status` offered the same give-up again. That was recorded, and no record was lost. So a give-up that misses every surviving member must be repeated.

### Sound

| Change | Verdict |
|---|---|
| The bound on `life.unseen` | **As strict.** Every caller takes an unseen record as an excuse, a possible holder or an optional step. States that were seen are never cut. |
| The rest of S3 and S4 | **Stricter.** They cover shards made during the first outage, choose a partner, and ask clients as well as `status`. S3 leaves out shards made after the second death, and scans only the users' tables. |
| `mustServe`, `noteRevealed`, `checkTrim`, `RealBounds`, `settle`'s wait for mending, the upgrade's `try` | **Stricter.** Each adds a demand or drops a retry. |
| Tests of backups, their stores, bookmarks, CSV, trails, projections, SELECT, Compose and revocations | **As strict or stricter.** They gain cases, or follow a signature. |
| The catalog's tests of absent founders | **Rightly changed** with the rule that a founder keeps the vote that it has elsewhere. |
| Former expected failures: testimony in parts, a quiet segment, a unique rebuild, a dropped voter, a joint group's newcomer, `ItemCount`, middling writes | **Stricter.** Each demands what it lacked. |
| A former one: a failed `BatchWriteItem` | **Changed with its rule.** It wanted nothing written. The call now succeeds and lists the refused item as unprocessed, whose retry fails. |
| A former one: an adopted history that is lost | **Rightly changed.** Its rig took the answering node for lost. A new test holds the other side. |
| The expected wait for a given-up node has three nodes. | The case of four is now a demand, but only after `--away-after`. |
| A checker outside the repository sends `IfAbsent()` by the Go client, where it sent `IfVersion(0)`. | **As strict.** Its load does that for a put after `not_found`. Both mean the same there, and have the same fingerprint, and its record and rules are unchanged. Only HTTP still sends version 0. The need for it shows that a program for 0.1.0 can break. |

We hunted all 21 planted bugs that are new or changed, and each was caught.

## A fourth review, up to `1618c639`

Another model, which wrote none of these changes, compared what the earlier reviews had left with `dd52f38e`. It then read the changed
lines of tests since `bf668d81`, but of the models only their assertions and the list of their checks. Verdicts come from reading, unless a run is named.

### Looser, and restored

**`NeedlessInJoint`** excused every wait of a sealed joint group. It now excuses none in which only the newcomer is gone, no disk is damaged,
and the outgoing voter has not rebooted. With `sparesNewcomer` turned off, the operator refused to act at all four seeds of
`TestAVoterRebootsBesideADeadMoverOfAJointGroup`. Schedules 1 to 300 pass, but the excuse is rare: a run of 2,111 had used it once.
The rest of it belongs to an open bug.

### Still looser

- **`settle`'s 900 s.** The 180 s of `dd52f38e` cannot come back, since a sound seed needs 209 s. Any other number would be a guess, and none of
  schedules 1 to 300 needed even 45 s, so we had nothing to fit it to. What passes now, and did not, is a copy in small pulls that
  keeps advancing and gaining on its parent, and ends between those two times. One that is stuck fails sooner than before.
- **`TestAGiveUpForgetsNoSplitThatANodeKnowsOf` has its 4 s again, but repeats the give-up** once the node has logged a stall during its watch.
  The product documents that repeat. Only a run with such a stall could hide another need for one.
- **the former test "runs that are too short for the kept lines get through them all" allows seven runs for four,** since `watch` keeps repeated lines longer. It demands the same lines.
- **`TestSignUpsGoOnBesideAParentThatStallsAtItsCutover` takes its snapshots later,** after it had failed. The earlier ones also took fences back, for which
  a rebuild is right. It now demands that the first sign-up succeeds, but no longer plays that rebuild.
- **`TestAWalkWithTokensHasEveryRowThatTheyMoveOrFails` has lost its failovers, and the test across a rebuild is gone.** A first fix refused every walk
  whose moves might have been forgotten. The second lets it go on, so **such a walk can again miss a row,** as at `dd52f38e`. That is a known issue,
  whose expected failure plays the failover, but not the rebuild.
- **`crashfs` now gives files a time,** so a node on it renews its birthmark, which also syncs `log/`. The power cuts that are aimed at a new segment's
  sync of that directory can now strike a renewal instead. No demand has changed, but fewer cuts meet that moment. We did not count them.
- **`TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed` no longer refuses a long quoted cell of which a third of the lines look like rows.** Prose looks the same,
  and the file is valid CSV. Two stray quotes around such lines now make one cell, as the standard says.

### Sound

| Change | Verdict |
|---|---|
| `copiesSlowly` and `keepsPace`, removed from the simulation's `reshard.go` | **Replaced.** `slowcopies.go` has each demand: only small pulls earn time, no copy begins again, and the pace is the same. It judges each copy by itself. Only the last deadline, and 5 s for 1 s between pulls, are looser. |
| `renewRetired` | **Rightly added** with the rule that a retired store takes no replicas. Under its two conditions no cluster could reach its number of replicas. The schedule must still settle by the same deadline. |
| `finishFollowed` in test/outside | **Stricter.** The removed lines ran a plain backup if `--follow` had made no cut. Every run now demands a new cut of `--follow` itself. |
| The deaths of test/outside | **Rightly turned round** with two rules, at a loss of availability. With seed 5106, five nodes and only these two faults, today's program holds, and `dd52f38e` breaks `waits` twice: by `status`, and by a scan. They end the wait by the machine's return, and never by a give-up. |
| `TestABulkWriteBeginsWithFewGroupsAtOnce` | **As strict in what a link feels.** It allows more groups, but bounds their bytes. It fails if the first window is doubled: 11 groups with 61,952 bytes. |
| The deleted test of a steady window | It went with its code. `upload_test.go` demands more of its successor. |
| `TestADuplicateThatIsOftenWrittenIsFound` | **Stricter:** ten times the writes a second, and 6 s for 10. Its old form passes too. |
| `TestAComparisonOfTrailsSaysThatReshardingHasEndedSome` | **Rightly changed.** Its old form fails, since children now inherit trails, and it compared only one shard of a transaction that has two. The demand is the same. |
| The tests of Compose, consumers' lags, full links, `watch`'s cursor and an import's check; the rig of `rejoin`; `crashfs`; `format-5.txt` | **As strict or stricter.** They only gain demands, cases or fields. |
| Former expected failures: a slow node's restart, copies to a slow node, a feed by gRPC, a guessed token, a cancelled transaction, a program's revocation, birthmarks, a log's last sync | **Stricter.** Each demands what it lacked. Those of a walk and of a paused leader gave way to new tests, which we did not read. |
| The expected failure of a joint group tries 64 seeds for 8. | **As strict.** It stops at the first that shows the bug. |
| `TestNoActionSetsAPathThatIsAlsoSetByName` takes the removal of an absent `a.b` beside an addition, and a `set` of both `a` and the field `a.b`. | **Rightly changed.** It demands the exact record, and the refusal where both change one value. |
| The pages of `query`; Python's lookup | **Stricter.** None are joined, with a token or without. |
| The command's scan of an index joins pages again. | **Changed with its rule.** The test demands that two walks and a count agree, and an early stop otherwise. That is a check, and no proof. |
| The checker's `setsOnePathTwice` | **Rightly added.** The guides call such an update `invalid`. It only excuses that refusal, for updates of that shape, though also at data format 4. |
| The checker's `cursorPosition` | **As strict.** It follows the cursor's new layout. |
| The simulated operator waits for late faults, after seed 9401913 failed. | **Rightly changed.** It had given up a stopped node with the last copy. It now acts later, and no check or deadline has changed. |
| `TestANodeWithADamagedFingerprintCatchesUpUnaided` | **As strict.** It demands that the spare stands in, and then damages that too. |
| The tests of a damaged Raft log | **Stricter.** Damage to the last frame must be reported too, and no test records the log's end by hand. |
| `TestAPageSaysThatLongKeysHaveOutrunItsMemoryOfMoves` makes 2,400 moves for 600. | **Rightly changed** with a bound that is four times as large. |
| `TestBadLinesCostOnlyThemselves`; the backup by 0.1.0 | **As strict,** with the same lines in order; and **stricter,** as a former expected failure. |
| `birthmarks.pml` and `clocks.pml` | No assertion has changed. Two cases that had to break are gone, and every rule is still removed in some scope. |

### The reviewer's own change, which somebody else must check

After seed 5105 had failed, test/outside gives retired nodes empty disks. [The runs](upgrades-and-guides-format-5.md#seed-5105) have the reason.
Somebody who did not write that change has read it. No rule is changed, but the test no longer meets a cluster with retired nodes, so it is looser.
The wait that it found is a known issue.

A last reader found `TestTheFirstWritesAfterARestoreAreNotAbandoned` stricter, and as strict that a lost machine loses both of its notes of a revocation.
The refitted plant `left-directory-is-trusted` was looser. It is as it was again, and has a test of its own.
