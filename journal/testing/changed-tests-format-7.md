# Tests that changed with data format 7

Each test that was changed after it had failed, or that a fix made impossible to keep. A model that had written none of the changes read every removed or altered line
of the tests, the simulation and the models, from e3f7414d to f849e5f1. A verdict is by reading only, unless it says what was run.

| Test | Change and reason | Review |
|---|---|---|
| `TestLookupsAreShedOnlyAfterAllWritesAndNeverAllOfThem` | It begins with a lane that has carried the load. Lookups now keep a tenth of what was carried, and not of what is offered. | **Looser, and by more than its reason needs.** No test holds a lane that is overloaded from its start to any floor. Run: in its old form the test fails, with 3 of 500 lookups served where it wants 25 to 75. With that lane's floor (`fewOpen`) taken out too, all tests of `admission` pass. It needs the old case back, with a stated floor. |
| `TestPagesWithoutLeasesTakeTurnsAndThoseThatWaitCheckNothing` | The four turns gave way to the lane's gate, which the test sets to the rows of four pages. | **Looser, without need.** It held the product's own limit, and now holds one that it sets itself. The real gate lets in about 100 such pages, and the gate's tests count in `gateRows`. Run: with `gateRows` 1,000 times larger, this test, the gate's, `TestFullPagesWaitForTheRowsOfEarlierOnesButPlainPagesDoNot` and those of `sim/work_test.go` pass. It should leave the limit alone, send 300 pages, and want at most 103 to check their rows. |
| TypeScript's "no call stays in line for a node that the client has turned from" | It is new since 0.2.0. Its node was silent, and it hung on real time. The node now drops its connections. | **Looser than its first form.** The counts are the same, but it no longer catches a line that stays at a frozen node, whose connections remain open. The reason calls for mocked timers, not for another fault. |
| `TestACrowdOfLostLeadersIsSoughtPromptlyUnlessNoneHasEverAnswered` | It turns off the budget of probes, as calls between shards do. It already had their `OutageProbeInterval`. | As strict between shards. **Looser for clients, by design.** Run: with the budget on it fails, with no try between 75 and 100 ms. The new tests bound a client's tries from above. None holds a client that has spent its budget to [the stated 0.8 s](../bugs/probes-of-many-clients-stop-shards.md). |
| `TestATornSlotIsNoDamage` | Garbage in a file's only slot may count as damage. `TestDamageToTheLastFrameAndToTheOnlySlotIsReported` demands that it does. | **Looser, by design.** Before data format 6, a power cut that spoils that sector may now put a sound log in doubt. The reason holds: the alternative is a silent loss, and [the cost is recorded](../bugs/bug-one-bad-sector-of-the-end-file.md). Run: only four cuts are excused, all while the file has one slot. |
| `TestAShardWithADamagedReplicaRejoinsUnaided`, an expected failure | Its two seeds passed without a fix once the frames' sizes changed. It stages damage beside a reboot, with a restart as its control. | **Narrower.** The reason holds, and the control is new. But it no longer shows two damaged logs during a move, or a catalog of five, and takes any outage for the bug where it wanted "waits to rejoin". Its comment says that the third replica lacks the entries, which nothing stages. Run: it fails as expected. |
| `TestLoadsOfOneShardOverlapOnlyIfTheirKeysLieApart` | It failed once the random draws had shifted. It adds up four rounds, against the same ratio of 2/3. | As strict for what it guards, though the workload was changed after a failure. Run: the rounds have 0.76, 0.56, 0.45 and 0.49, and their sum 0.53. With one load at a time put in, it has 1.02 and fails. |
| `TestTwoRebootsInTurnBesideADeadNodeNeedNoOperator` | The stranded machine no longer hears the catalog. | Stricter. Run: it passes. |
| The six tests of floors, `model/floor.pml`, five planted bugs, and the simulation's `headRows` and `isBelowFloor` | Deleted with floors. | Nothing that remains was guarded by them, and the check of unmarked removals is stricter without its excuse. `oldfloors_test.go` covers a leader of 0.2.0 that still offers one. |
| Ten planted bugs | Fitted to the new code. | The same bugs. Run: all apply and compile, and the eight that name a test are caught by it. `kept-total-ignores-marks` and `walk-ignores-crossings` were not hunted. |
| The simulation's other changes | It audits each index's cache, and fails on a second copy of a call. Its feed withdraws a call whose shard has changed, as the real one does. Only a new test sets `neverInquires`. | Stricter. |
| The test that the queue of unleased pages keeps none that have ended | Deleted with that queue. `TestAGateRefusesWhatItCannotTakeInTimeAndKeepsNothingThatHasEnded` replaces it. | As strict for the queue. It ticks the gate itself, so it would not see that call go missing from the lane's worker. |
| `TestTheCeilingFollowsNoJump` | After clocks go back, it wants the ceiling 5 s lower. | As strict: an exact value, and the safer one. |
| The test that tokens are refused while a table may show a transaction without its receipt | It wanted the refusal that was the bug. Two tests replace it, and a third has the refusal's new words. | Stricter. Each transaction must still count once, and the refusal of all tokens is still wanted where the list is missing. |
| `model/standby.pml` | An unchecked shard may refuse a read. Cuts and promotions check tokens. | As strict. No shard is unchecked without `-DLOSSES`, which is new, and every earlier line of `check` remains. |
| `model/proviso.pml`, `model/escrow.pml` | A new, smaller variant with an election, and a comment. | As strict. The earlier variants keep their bounds. |
| `faultyChanges` | A later snapshot's row is refused where it was skipped. An earlier one's is skipped. The decimal's schema names a column. | Stricter for snapshots. A decimal is now refused by its value and not by the schema alone, so the old input stood for no real event. |
| `TestWhatADumpMayHaveWrittenIsNotGuessedAt`, and the tests of `delivery` | `C:\new` beside `C:\Users` is refused, and there are more cases. | Stricter. |
| `TestAPageOfManyRoundsPassesAtTheLowestRateAfterTheWait` | It calls `AdmitPart`, to which the overdraft has moved. | As strict for the limiter. The choice between the two calls is now in `native/rate.go`, out of its sight. |
| `TestAReadWithoutACursorFindsATableThatWasMadeAgain` | The consistent scan runs at format 6, which it now requires. | As strict. |
| `upgradeUnderLoadAndGoBack` | It also runs from format 6, where it wants 0.2.0's calls to work and not to be refused. | As strict from formats 4 and 5. The run from 6 wants no refusal of anything that begins with format 7. |
| The scan of `sparse`, the alerts, and the guide to standbys | The scan must show its lag, a standby raises no `BackupStale`, and step 11 takes the ID that step 7 prints. | As strict or stricter. |
| Fakes and rigs in `bulk`, `dynamo`, `dispatch`, `lookback`, `ingest`, `rollback`, `raftlog`, `backup`, `shardtest`, the scenarios, the chaos workload and the Python client | They follow new signatures and calls. Two report a lag of 0, and one answers the import's probes with nothing. | As strict. `sameRows` now uses the product's `Entry.SameRow`, which compares the same three fields. |

**Mended since.** `TestLookupsAreShedOnlyAfterAllWritesAndNeverAllOfThem` has its old form again, and a lane that has carried nothing keeps 51 lookups a tick.
`TestPagesWithoutLeasesTakeTurnsAndThoseThatWaitCheckNothing` sends 300 pages at the real gate, and wants 103 to check their rows. `TestAClientThatHasSpentItsProbesStillFindsALeaderSoon` is new.

**Changed since that review,** and not yet read by anyone else:

- `TestEveryPromiseHoldsThroughAnUpgrade` failed from 0.2.0 with "the lookup returned a record that does not match". The answer was right at format 6, but the
  checker was told of a rise, and so read earlier calls as format 5 does. From 0.2.0 it now reads all calls in one way, which is stricter.
- `TestABoundBindsOthersOnlyForAWhileAfterItsLastRefusal` now begins its line with a transaction, since the wait of writes no longer refuses one.

**`TestMachinesRebootBesideALostZone`** failed once in CI, and passed 35 reruns. It rebooted the second node as soon as the data shards served again. It now waits until the
status counts the first, as `roll` does. Someone else checked that in the simulation. In 3 of 6 seeds the shards served about 0.1 s before the node's absence had ended, and a
partner's reboot in between left the catalog waiting for the dead third. The failure's logs fit that, but cannot prove it. With 0.2.0 such a reboot stuck for over 2 s, but no shard served meanwhile.
The new form keeps every assertion. **It is looser in one way:** it would not see that window grow. `TestTwoRebootsInQuickTurnBesideADeadNodeNeedNoOperator` bounds a reboot's at 0.25 s.
[The window is closed since](../bugs/bug-shards-serve-before-a-partner-may-reboot.md), and the test has its old form again.

## With the work on speed

Someone who had not made these changes read them.

- **`FuzzReply`** was rewritten for the client's own decoder, and checks more: provisos, attestations, cut and doubled messages. **It is looser in one way:** where the two protobuf libraries disagree on whether a message is sound, it takes either outcome.
  At first it did not decode those at all. It now does, so that a panic would show. 140,000 inputs passed.
- The expected failures for another index's cursor, two kinds in an offline table, a random token for other items, and emptied logs are now plain tests that ask for more.
- The test of a late import expects fewer lines to be left out. Its expected failure now covers only deletes.

**`TestAFollowerThatWasLateIsNotAskedFirstAgain`** failed once in CI, with each follower asked once. If a stall makes the sound follower 27 ms late, the client asks neither for 5 s, as it should. With the process stopped for 40 ms in every 60,
that came in one run of 100, before the work on speed and after it. The test now ends such a rest, and keeps its counts. **It is looser in one way:** up to ten of its 100 queries may give up, where none could in its first half.
The helper that asks three times had the same flaw, and now ends a rest between its tries. The cases in which an answer must not stand are thereby tried three times, and not once.
A reviewer planted three bugs, and our first form missed a rest that begins although the answer has stood. The test now fails for that, and catches all three. The reviewer could not repeat the failure in 500 stalled runs.

`FuzzReply`, the test of the late follower and TypeScript's line at a frozen node [have been tightened since](stand-ins.md#three-tests-that-had-become-looser).

## With the fixes after the audit of 0.2.0

A model that had written none of the changes read every removed or altered line of the tests, the checkers, the simulation and the models, from d6c6c104 to dd01d3e9a.
A verdict is by reading only, unless it says what was run.

| Test | Change and reason | Review |
|---|---|---|
| Chaos's rule of progress | It failed with 1 of 7 and 0 of 5 consistent queries answered. Below 30 calls, those and totals now count only with the other pages. The audit demands one of each. | **Looser, and by more than its reason needs.** Five calls say little, but 0 of 29 now pass too, and the audit asks only after the faults have ended. The bound should grow with the count. |
| `model/moves.pml` | It has the promotion's seal, and a move that is called off. `-DANY_COPY` now runs with `-DSHORT`, since it no longer fits in 8 GB. | **Looser in that variant:** no write follows the last seal. [The whole of it held once](../bugs/bug-60-zone-lost-during-a-move.md), which we did not repeat. Otherwise stricter: the other lines of `check` remain, and there are more. |
| The planted `sum-takes-two-values-for-none` | A scenario hunts it, and not the schedules. | **Looser, without need.** No planted bug now shows that the checker's rule for such sums can fail. Run: the schedules still catch it, at seed 668, and so does the scenario. With `says:` it could name both. |
| The simulation's operator | It also gives up a machine that was lost in an earlier act, and remembers that this one has rebooted. | Looser but right. The wait must still pass `excuse`, and the machine is truly down. Run at 8a7ae18f2: seed 7100771 fails with the old operator and passes with the new. The seeds have shifted since, and it now passes with both, so it no longer guards the case. |
| The simulation's date of a logged refusal | A stamped write's refusal may be as old as its first try. | Looser but right. It is the condition of the product's `mustLog`, and other writes are dated as before. |
| The simulation's excuse for a slow copy | The report that names the copy may come a tick after the refusal. | Looser by that tick, and right. Without the report the schedule still fails. |
| `TestOnlyOneDiskRedeemsAnEscrow` | It tells the simulation that the witnesses are restored, and a silence is logged after 10 s again. | Looser but right. Run: the old form fails in one case, as the catalog's replicas differ. All three of those are put back there, so its history does fork. The tested shard's history is still held to. |
| `TestNoMomentIsRestoredThatLacksWritesAfterAJumpBetweenTwoCuts` | It restores a moment 5 s later, since a doubted span now ends 5 s after the step. | Looser but right. The product refuses 5 s more so as not to restore wrongly, and the test still bounds the span, with the same 2 s to spare. |
| Seven tests of permits, and three planted bugs | Deleted with early grants. | Right. The code that they guarded is gone, and a new test demands that no claim is granted before it is logged. |
| The tests of a permit's recovery | They stage what a leader of 0.2.0 left behind. The expected failure for two failures within a second is a plain test. | As strict, though no real leader of 0.2.0 takes part. Run: `early-grants-are-not-recovered` is caught. |
| `TestAVoterRebootsBesideTheDeadOutgoingVoterOfAJointGroup`, and the excuse `NeedlessInJoint` | The expected failure is a test, of 8 seeds where it searched 64. The excuse is gone. | Stricter. Run with 64 seeds: no wait is needless. Half of the seeds still wait, at steps that the simulation excused before too, and the known issues say so. |
| The expected failure for a last copy that is still joining | It is a test, which passes the replicas' reports through `WithLastCopies`, as `give-up` does. | Stricter, and the fix is real. Run: in the simulation a filled newcomer serves, and an empty one does not. |
| The expected failures for a unique rebuild and a late import | Their old inputs are plain tests. They now show a record whose value another could take, and many deletes. | Stricter. Both bugs are only narrowed, and the known issues say what is left. The test that such a rebuild waits uses a long key, since a list is now passed over. |
| `TestAnOldSideStopsBesideAnOfflineTableAndItsOtherStandbyFallsBehind` | It no longer wants `table open` refused, which was the bug. | As strict. `oldside_test.go` demands that the opened table takes no write. |
| The checker's search of a key | It first guesses which open writes took effect. It passes over runs of stays, and checks indexes side by side. | As strict. Its own comparison with the full search has no expiry. Run with expiry on 50,000 histories, of which 36,444 were wrong: it accepted none of those. |
| The checker's other rules, and the outside check's | A refused cursor, late deleting and a doubted moment each need a cause. Scripts demand exact walks. No page under a proviso may show a change in doubt. | Stricter. [The bounds for late deleting are coarse](strict-again.md), but the old forms had none. |
| The loads of the schedules and of chaos | They scan indexes, share queries, lower more thresholds and know two more failpoints. | Stricter. Many seeds now play another schedule, so one that once failed proves nothing by passing. |
| `TestADeposedLeaderHasNotPassedARestartThatCommittedLate`, and three tests beside a stalled source | Skipped seeds are judged. Late clients and old sign-ups are tried, and an unknown login must be denied. | Stricter. Run: the first passes, and so does that of a report in parts. |
| `TestMachinesRebootBesideALostZone`, `TestABuildSettlesAtWhatClientsCanBear` | They have their earlier forms again. | Stricter. |
| `FuzzReply` | It excuses two kinds of message, and not all on which the libraries disagree. | Stricter. |
| Four other planted bugs | Fitted to the new code. | The same bugs, but that `joint-group-spares-a-stayer` follows the new rule. Run: all four are caught. |
| `TestDoubts`, `TestACommandThatKeepsCrashingClosesOnlyItsReplicas`, `model/lastcopy.pml`, `model/restart.pml`, and the fakes and rigs | The short file has a cluster of its own, and accepts no time. Helpers have moved, and the models have more steps. | As strict or stricter. |

**Mended since.** Chaos demands one answer from 15 rare calls or more, and `TestProgress` holds it to that. This is still looser than the first form below 30 calls, and now right: the reviewer ran that test.
`sum-takes-two-values-for-none` names both the schedules and the scenario.

**After that review,** the Python and TypeScript tests of revocation lists failed in CI. They make a list by a `certs revoke` that reaches no node, which now needs `--force`, so they give that flag.
The two tests of `restore --at` after fast clocks wait another 5 s for a moment that is restored, and one demands a refusal 9 s after the step instead of 4.

## With the mends of tests that failed by chance

A model that had written none of the changes read every removed or altered line of the tests, the checkers, the simulation and the models from 9da4970ae to fa87fd259.
A verdict is by reading only, unless it says what was run. [Another entry](tests-that-failed-by-chance.md) has the causes.

| Test | Change and reason | Review |
|---|---|---|
| The checker's rule on refused cursors | It also accepts a row that [left the value and came back across the cursor](../bugs/bug-cursor-refused-without-a-move.md), if the row was there during one of the two calls. | **Looser, and right.** Such a walk would have the row twice or not at all, and the API now names the case. A history does not show whether a page checked its rows, so the excuse holds for leased pages too. Run: the schedules still catch `cursor-expires-at-any-move` by this rule, at seed 7, and `walk-ignores-crossings` at seed 16. |
| Chaos's rule of progress | Failed calls that lie wholly within [a downtime](../bugs/bug-fault-runs-count-their-downtimes.md) do not count. | **Looser, and right.** No store may answer those. In the run of mistaken copies, 30% of what is left can be about 20% of all calls. Starting and recovering still count against the store, and answers from a downtime are still checked. If a kill coincides with another node's start, a downtime may last until the next node is revived. |
| The simulation's excuse `metGiveUp` | A unique index may say that it has yet to catch up, for 2 s after [a give-up](../bugs/seed-of-a-late-give-up.md) beside broken links. | **Looser, and a little more than its reason needs.** The wait is by design, and the promises now list it. But the excuse does not ask whether that shard was moving, and allows 2 s where 0.3 were seen. It covers one message, in one kind of schedule. |
| The waits for preferred leaders in `test/durability`, `test/client` and `test/process` | The minute begins again whenever only leaders are away, for up to 11 minutes. A lane that was late may keep them away for ten. | **Looser, and right.** The conditions are the same. But no test of real processes now holds a leader's return to a minute, and a shard that is whole only now and then has 12 minutes to stay so. Run: a return that waits for two minutes fails `TestAReturningNodeTakesItsLoadGradually`. |
| The eight waits in `pebblekv` | They last ten minutes and not one. Two had run out beside the package's other tests. | Seven only end a hang, and are as strict. **`TestADroppedSpaceGivesItsDiskBackWithoutFurtherWrites` is looser, though it had not failed.** Its minute was that of [the guide](../../docs/troubleshooting.md#a-full-disk). Run: it passes if the engine looks for drops only every 90 s. That is bearable, since `TestADropGivesItsSpaceBackOnAQuietNode` still holds a real node to the minute. |
| `TestConnectionsThatHaveNotShakenHandsMakeWay` | Any of the older half may go, and not only the oldest. | **Looser, and right.** That is the rule of `weakest`, and another test has the order. Run: it fails if nobody is evicted. |
| `TestEachInterruptEndsOneAwait` | It asks the kernel, and not `Readable`. | Stricter: it also wants the bell to ring first. Run: it fails with a bell that goes on ringing, and with one that rings only once. |
| `TestASocketThatIsNeverEmptyStarvesNoOtherAndCanBeStopped` | Its reader sleeps at every sixteenth read. | As strict. Run: both forms hang if a poll reads until the socket is empty. Neither notices the loss of `ReadsPerPoll` alone, since a short read ends the poll too. |
| The eight tests of attestations | They run on a fake clock, and count exactly. | Stricter. The test of a late follower now also wants it asked again after 5 s, and the mute follower's test has its 100 queries. Run: they fail without shunning, without the rest, without the link's hold on an inquiry, and with `second-follower-is-not-asked`. |
| The client's tests on fake nodes, and that of the log's queue | They run on a fake clock. | As strict: no assertion has changed. Their sockets ignore deadlines, and are no longer TCP's. **Looser with a `Loop`,** where no call counts as slow. The same cases still have slow calls without one. |
| The expected failure for an abandoned disk | Its old case is a test, with more. It now fails only after nine reboots, with a disk that has an era of its own. | Stricter. The test of twins is as it was, since that fix has been taken back. |
| `TestAnOperatorsCheckWaitsOutAShortStall`, and two planted bugs | They follow the new code. | Stricter, and the same bugs. Run: both are caught. |
| `TestNoMomentIsRestoredThatLacksWritesAfterAJumpBetweenTwoCuts` | It waits for the catalog's time and its steps, and not for a second. It restores the last moment a minute later if the catalog says that no leader saw the step back. | **Looser, and right.** After a stall the product refuses that minute on purpose. But the test takes its word for it, so it would pass if the catalog always said so. |
| The expected failure for an earlier backup at a reused place | It is a test of real processes, and a table of seven cases. | Stricter. The old control is among the cases. |
| `TestATrialIsUndoneOnlyIfTheWritesAreKnownNotToHavePassedThroughIt` | An earlier switch is told by the promotion that the follower has noted, and not by an earlier time. | Stricter. The old case is kept with that note, and there are five more. |
