# Tests that changed with data format 6

Each test that was changed after it had failed, or that a fix made impossible to keep. Someone who had not written the change read it, unless the last column says otherwise.

| Test | Change and reason | Review |
|---|---|---|
| Nine scenarios of `rejoin`, and eleven planted bugs | A voter on an old disk now asks again after a change of replicas. | As strict, and all plants are caught. The scenarios copy the switch of `Machine.Advance`, so they would not see that call go missing. |
| Three tests of paging, and "pages neither skip nor repeat" in `TestRaces` | They ask for an inexact walk, since their rows cross the cursor. | As strict for that walk. The default had lost two of the cases, so exact variants were added. A walk by `after` is documented as inexact, and has no test. |
| The tests of joining an index's pages in `scan` | Deleted with that code. | Nothing that remains was guarded by them. |
| The tests of `log.end`, of `init`, and of restores in place | An expected failure became 150 plain cases, `init` needs `--replace`, and change times replaced the watermark. | As strict or stricter. A `chown` after a power cut now counts as a restore, by design. A copy of the script for restic 0.14 showed nothing, since it passed on 00d62b12 too. The original, with restic 0.18.1, lost 20 of 40 writes there and none now. |
| The tests of leader leases | Deleted with the lease. | Read by whoever finished that fix, who added a test of elections. |
| `TestALeaderWhoseClocksHaveStoppedGoesByItsFollowers` | Its change drew `if_absent` at random, for a record that exists, and so was refused before anything was tested. | As strict. |
| `TestEveryPromiseHoldsThroughAnUpgrade` | It failed one run in three, since the checker read paths as format 6 does while the cluster was at 4 or 5. Its tables now draw nothing that the formats read differently. | **Slightly looser.** A list at an outer name, and a `SET` of an outer name, were drawn across an upgrade before. Other runs still draw them. To be as strict, the checker must accept either reading until the format has risen. |
| `TestAJointGroupGoesBackToItsOldVoters` | It noted the term of the last removal, which on one seed was that of a later move. It now notes the first, and still catches its planted bug. | Not yet reviewed |
| The simulation's demand that records expire on time (`excuseLateExpiry`) | Seed 638: after a jump of the clocks and a restart of every node, deleting is late by design. | **Looser, and by more than its reason needs.** It drops the demand for the whole schedule, asks for no restart, and goes by the product's own status. So it no longer catches expiry that stops altogether while `accept-time` is asked for. With that bug put in, the tests of `catalog` and `sim` whose names have Jump, Clock, Ceiling or Expir all pass. Random schedules were not run with it. **Since tightened:** it now acts only when no running node carries a ceiling, allows what the ceiling lost by that, and at most the outage and a minute. `TestAPowerCutAfterAJumpLosesLittleTime` catches expiry that stops. |
| The two tests of builds and background work that wait while they are held | Deleted with the holds, since every class now keeps a least share. `TestEveryClassKeepsItsLeastShareWhateverIsShort` replaces them. | **Looser.** They held a build to 1/25 of an overloaded lane, and maintenance to nothing. The new test lets every class have 1/4, which is meant only for copies. With `overloaded: OverloadedShare` given to builds, or to maintenance, all tests of `sched` and `admission` pass. Starving a class is still caught. The test now holds every class but copies to 1/25 again. |
| The test that bulk work yields before the engine has writes refused | Replaced by `TestAnEngineThatIsBehindSlowsOnlyTheClassesThatFillIt`. | As strict. It fails if the rule for an engine that is behind is removed. |
| `TestABuildSettlesAtWhatClientsCanBear`, `TestABuildGivesWayToAQueueThatCameWithIt` | Builds got twice the room: a mean wait of 6 ms for 3, and a lane's delay of 1.2 ms for 0.6. The case "they are quick anyway" was doubled with that, and the others name the constant. | **Looser, by design.** They hold the new limits as tightly, but no longer catch a build that raises the clients' mean wait from 1 ms to 5. |
| `model/log_end.pml` | A small frame is now synced together with its record and a copy. | **Slightly looser.** Power cuts alone could raise no alarm before. Now two in a row may: one in a frame with a copy, and one that spoils a slot before the log has gone on. A cut is also assumed to leave each sector of a copy old or new. That no confirmed frame is lost silently is asserted as before, and two more rules are shown to be needed. |
| The model test of backups (`checkRestore`) | A restore to a moment at which writes may have been lost is now refused without `--accept-lost-writes`. The test passes that for moments within two cuts of a power cut. | **Slightly looser.** It no longer catches a needless refusal of such a moment, and does not demand a refusal either. Contents are compared as before. `unreadLostWrites` has one refusal, and one acceptance after the next cut. **Since tightened:** it passes the flag only after a refusal, and a moment whose writes were lost must be refused. A refusal within two cuts of a power cut is still allowed, since the backup cannot tell. |
| The simulation's catalog (`KeepThreeReplicas`) | The catalog now grows to five replicas by itself, which the simulation turns off. | No check is looser, but the schedules no longer run the default: none has that growth amid faults. |
| The simulation's check that an orphaned child's parents are kept | Seed 485: it now asks about the shards that hold the child's hashes. | As strict for a child that is still in its table's ranges. It drops only a child whose heirs all have their records, where the parents are no last copies. Read, and not run. |
| The simulation's comparison of replicas | Seed 3407: its wait begins again after each hundred equal spans. | **Slightly looser** in time: it no longer catches a comparison that is slow but advances. One that stalls or finds a difference still fails. **Since tightened:** each shard has one wait, and 0.2 s for each of its own equal spans, which take 0.15 s. |
| `TestAJointGroupGoesBackToItsOldVoters`, and `atStepOfMove` | It notes the term of the first removal, and counts steps from before the newcomer boots. | As strict. The first removal is the one that calls the move off, and the seeds and assertions are the same. Its planted bug is caught. |
| A copy of the script `last_copy_that_missed_a_move_never_serves` | One added line sets the catalog to three replicas, since five leave no three of seven nodes for a table apart from it. | As strict: the faults, the waits after them and the verdict are the same. The original can no longer be staged. The copy passes. It shows nothing about a catalog of five. |
| Three planted bugs: `end-recorded-a-frame-late`, `end-recorded-before-its-frame`, `unique-lease-not-waited-out` | Refitted to the changed code. | The same bugs, with the same expected messages. All three are caught. |
| `TestANodeThatIsSlowWheneverItLeadsRestsEverLonger`, `TestLoadedNodesDoNotPassAHotShardRound`, `TestARestThatIsCutShortDoesNotLengthenTheNext` | Moved from `liveness` to `leadership`, with the rule. | The same limits: 7 relapses in five minutes, and 5 hand-overs in a minute. **Slightly looser** in reach: the first two ran the real monitor, and now run an imitation of its timing, so they would not see it drift from the policy. `TestAShardThatSlowsEveryLeaderStaysWhereItIs` runs both together, for 30 s. |
| The test of a backlog that keeps coming back | Deleted with `NoteBacklog`. | Its bug has a test in `TestADelayThatAllShareNeitherMovesLeadersNorKeepsThemAway`, and its case of a detour in `TestANodeIsUnreadyForAsLongAsThatIsNoted`. A node that alone stays slow now gets nothing back, by design. |
| `TestANodeThatStaysSlowWantsNoLeadershipsBack` | An expected failure in `host` became a plain test in `leadership`. | Stricter: it counts hand-overs, and allows none. |
| `TestABuildEndsWhileTheEngineStaysBehind`, `TestAShardThatSlowsEveryLeaderStaysWhereItIs`, `TestBulkWorkHasNoWriteRefusedThatTheLaneCouldCarry`, `TestANodeWhoseReadsTakeASecondStopsLeading` | Expected failures became plain tests. | Stricter, with the same limits. The first no longer checks that the engine slowed the build, which `sched` tests. |
| The simulation's two tests of ceding | They run at three network delays, the old one among them. | Stricter. |
| `TestQueuesForgetRequestsThatHaveEnded` | Its half about prefetches moved to `sched`, with that queue. | As strict, together with `TestReadsOfLookupsNeverWaitBehindThoseOfWritesAndEndedOnesAreForgotten`. |
| Four tests of damage to the log's last frame, and `TestATornSlotIsNoDamage` | They spoil the frame's copy too, since it would now mend the frame. Slots are larger. | As strict. Mending has a test of its own, and a torn slot now has a whole page of garbage. |
| The tests of the log's deadline (`datedDisk`) | Change times go by a file's directory, since a segment is written under the name by which it was opened. | **Slightly looser.** All segments share one time, so they would not see `Rewritten` ask about the wrong segment. **Since restored:** each file has its own time, and the test fails with that bug put in. |
| The checker, and the loads of the simulation and of chaos runs | They gained totals and consistent queries. A consistent query may be refused as not current. Chaos runs draw one more failpoint. | As strict for every older kind of call. The new draws change what a chaos seed plays, and 6 of every 23 seeds of the simulation. |
| The simulation's checks of leases and of a copy's pace | Extended leases count as granted, and rows that come as a table count as copied. | Stricter for leases, and the same least pace. |
| The catalog's `rest`, and the other edits of tests in `sched`, `host`, `index`, `stopper` and `durability` | Each shard must have its wanted number of replicas, where that was three. The others follow new names and signatures. | As strict. |
| The random test of `kv`, and the tests of the CLI, of DynamoDB's tokens and of the shop | They gained steps. In `kv`, some draws of another operation now ingest a table. | As strict: no assertion was changed. |
| The outside check's walk of a local index | It goes on with `inexact` after the new `cursor_expired`, under the same rules. It also restores with `--accept-lost-writes`. | Not yet read by anyone else. |
| `TestACommandThatKeepsCrashingClosesOnlyItsReplicas` | It failed once. All three nodes had crashed, as they should, and the loop that restarts them then spent the test's whole minute in one call for the status. That call now has 5 s. | The assertions and the minute are the same. Not yet read by anyone else. |

## A second review, from `b8402dd9` to `1fb936bd`

Another model, which wrote none of them, read the changed and deleted lines of tests, checkers, models and planted bugs. Verdicts come from reading, unless a run is named.

### Looser, and restored

| Change | What was lost | Now |
|---|---|---|
| `checkFeaturesAreRefused` and `checkTheGoClientRefuses` went with format 3. | Their rule holds at formats 4 and 5. No test on processes saw a node or the Go client refuse a new call before the rise. | Both upgrades in place demand that, and that the HTTP calls work afterwards. They pass. |
| The gate's test was rewritten for format 4. | It had no enum value, no later element of a list, and no member of a oneof. | It has all three, and passes. |
| The checker accepts `invalid` for a sum over a path with two values. | Any earlier state of any record was an excuse, whatever the query's tokens. A total that should have been refused passed if it counted the record as 0. | The record must match during the call, in a state that the tokens and `consistent` allow. The refusal is demanded where every such state has two values. The 185 schedules with totals among seeds 1 to 700 pass, and catch the new `sum-takes-two-values-for-none`. |
| `TestACopyIsNoticedWithoutAnyTimes` ignored `ErrLost`. | A fingerprint that was lost would have passed for a copy that was noticed. | Only the store that has none may get that error, and must. |
| `TestASmallFrameAndItsRecordAreSyncedAtOnce` is unchanged, but a quick disk now syncs in another way. | It meets only the second thread, which takes a log's first syncs. `TestOnlySlowSyncsGetASecondThread` counts the other way's calls, but not their order, so nothing showed that its writes overlap. | `TestWithoutTheThreadACopyIsOnItsWayBeforeItsFrameIsSynced` demands that order. |

### Planted bugs that were no longer caught

We hunted all 354 that name a test, and the fifteen of `./test.sh canaries`, which were all caught by seed 24. Five of the former escaped. In each, a second rule or a new placement
stood in for the broken one, so the product was right and the test showed nothing. Each test keeps its old case and has a new one, which catches the bug.

| Bug | What hid it | The new case |
|---|---|---|
| `restored-witness-remembers` | The third replica had heard the first disk's run, and showed the second disk that it was rolled back. | The third is cut off during that run. |
| `escrow-granted-twice`, `unproven-disk-escrows` | So did the witnesses themselves, 50 ms after their grants. | The second disk also hears them only for its claim. |
| `restarted-node-campaigns-at-once` | The pair waited 2 s for its silent partner anyway. | Only the third's replica is silent. |
| `extension-outlasts-a-restore` | The source's machines had become three of the catalog's five, and a restored catalog extends no lease. | The test chooses a source apart from the catalog, and fails if there is none. |

### `TestAShardOutlivesAZoneInTheMiddleOfAMove`

**As strict.** It now lets the catalog hear of the newcomer and the drain in one tick, so the two machines that it kills share no shard's majority. Its limits are the same.

It failed at one of 16 values of `-shift`: at 1400, and no longer at 700. That was the product. A node that restarts beside a dead one [is not heeded for 2 s](../recovery/resumed-memory.md), and both survivors'
campaigns go unanswered meanwhile. Their backoff grew to a second, so the one with the longer log campaigned again up to 2 s later, and the shard had no leader after 3 s.
A replica that needs such a voter now campaigns every 150 to 300 ms. In six simulated restarts the last shard was led after 2.15 to 2.25 s, against 2.25 to 2.55 s.
`TestARestartBesideADeadNodeCostsLittleMoreThanItsChallenge` fails at three of its six seeds without that. The test of the zone now passes at all 16 values.

**That change made `TestTwoRebootsInTurnBesideADeadNodeNeedNoOperator` fail,** at 6 of 40 values of `-shift` and at its own seeds, where it had failed at 1 of 40. Its staging was wrong. The fault that keeps a shard's log from the first
machine also drops the catalog's answers, so that machine's absence ended only if it happened to lead the catalog when it asked. Otherwise both were absent at the second reboot, which is a documented wait.
The test now lets those answers through. Its seeds, times and verdict are the same, it passes at all 40 values, and it catches `absent-voter-stays`. A second reader checked it: the shard's own log is still kept from the first machine, so it has its target and has not caught up when the second reboots, which is the case that the test names.

### Looser, with the rule that they test

| Change | Verdict |
|---|---|
| `bootDrained` goes by the newest backup, and not by all. | It starts the other machines in more schedules. Those are within a documented limit, since the restored nodes all take the newest view. It no longer plays older backups that await a silent machine while the newest is out of reach. Equal versions were chosen in a map's order, which could have made a seed unrepeatable, and now go by the machines' order. |
| The check of leases excuses a removal below a floor. | Only for that source, term and leader, and a floor that was given before the removal. It takes the product's `Covers`, but the checker still judges every page. The four planted bugs of floors are caught. |
| `TestANodeThatStaysBusyCollectsLessOftenWithinAThirdOfItsMemory` | The growth may double at a step, where it could grow by half, and is 2,560 MiB for 1,920 at the middle load. The third of the memory and the return to the usual growth are demanded as before. |
| The benchmark's oracle counts, and does not track, loaded orders beyond `--tracked-orders`. | Beyond 20 million a missing one is noticed only on a last page and in the audit. Below that nothing has changed. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `isEmptyJoiner` | **As strict.** A joiner without a group cannot vote, so the count now says what its comment does. With three voters nothing changes. With four, one that stayed up is rightly too few. |
| `excuseLateExpiry` | **Stricter.** It allowed any lateness for a whole schedule, on the word of `status`. |
| The simulated network sends a detour as a frame by itself. | **No check has changed.** A detour that was joined to waiting frames was dropped at a cut, which no real link does. |
| The catalog's replicas in schedules | **Stricter.** Three in four now play the default, and a long run must see a catalog grow. Directed tests keep three. |
| `TestADuplicateThatIsTriedAgainIsNotRefusedAsWell`, `refusals.pml` | **As strict.** The barrier begins earlier, so the test holds it earlier. The model allows that order too, under the same assertion. The planted bug is caught. |
| The chaos load's `SkipSample` | **As strict.** It builds the indexes that it built before there were samples. A cluster below format 6 has no samples, and refuses the option. |
| `TestTheAuditLogOutlastsTheNodeThatTookAChange` | **Stricter.** An expected failure became a demand. |
| The tests of give-ups under revoked keys, and `revoked-give-up-obeyed` | **Deleted with their rule.** Only a node of format 3 took such a give-up. `TestNoCredentialsThatCanBeRevokedGiveNodesUp` stays, and so does the test of ties. |
| The other tests of format 3: cursors, tokens, exports, fingerprints, index nodes, `checkLeadersRefuse` | **Deleted with their rules,** which were the absence of format 4's features. Going back and a dead node beside a mixed cluster are still tested from formats 4 and 5. Format 3's refusal, and its way by format 5, have tests. |
| `parallel_commit.pml` | Deleted with a design that was not built. `permits.pml` models the one that was. |
| `rollback_challenge.pml`, `pendingvalues_split.pml`; the tests of rescuers, sickness and children that keep a record | **Stricter.** Each gains a case. |
| Thirteen planted bugs were refitted. | All were hunted. Only `restored-witness-remembers` escaped, as above. |
| Copies of the scripts `declared_spread_ends_after_the_upgrade` and `upgraded_unique_index_takes_one_email_twice` | **As strict.** They go from format 3 by way of format 5, with the same data and verdict. Both pass. |
| A copy of the script `copies_from_before_the_upgrade_become_the_cluster` | **An easier case,** since directories of format 5 have fingerprints. It passes. The original's copies, of format 3, are now refused at the start, which `TestAClusterOfFormat3IsToldItsWayAndUpgradesByIt` demands. |

### Left as they were

- **`Upgrading` in the random tables.** To draw the same again, the checker must follow two meanings of a record at once. We did not build that.
- **`log_end.pml`.** Its extra alarm is the product's, so no model of today's log can forbid it.
- **[F4, F6, F7 and F14](weakened-tests.md).** Nothing more was undone.

## The looser tests, taken up again

Whoever made these changes wrote none of the tests. **Nobody else has read the changes yet.**

| Test | Now |
|---|---|
| `Upgrading` in the random tables | **Restored.** They draw everything across an upgrade, also the forms that were added with format 6. The checker knows both readings of a path. It demands the earlier one until the last node's restart, and the current one from 3 s after the rise. Between those, and for a retry or a call without an answer, it takes either. The store's evaluator at format 5 is compared with the earlier reading on 30,000 draws. |
| `log_end.pml` | **Restored.** Its strict form failed, as did a new test of two power cuts in a row, so [the log was mended](../storage/one-sync.md). The model still assumes that a cut leaves each sector of a copy old or new, as any log with one sync must. |
| `bootDrained`, now `bootBesideSilent` | **Restored.** Older backups that await a silent machine run for 6 s by themselves, with the newest out of reach, before the others start. |
| The check of leases, below a floor | **Replaced.** A floor excuses a removal only if the index's leader, asked at that instant, distrusts that very entry. So a leader that forgets or misapplies a floor is caught whether or not a page asks. The check has its own comparison of keys. |
| The benchmark's oracle beyond `--tracked-orders` | **Replaced.** It keeps the ids of the newest 50 settled orders of each merchant, which are all that a page of the load can reach, and demands them. A test leaves each row out in turn. |
| `TestANodeThatStaysBusyCollectsLessOftenWithinAThirdOfItsMemory` | **Not restored.** Its numbers are the product's two constants, which were changed on purpose, and it holds them as tightly as it held the old ones. A burst can thus claim a third more memory in its first step than before. |
| F14: `TestACheckReachesTheLastSpan` | **Restored.** It plays its one seed, and alters the shard that has had the most writes. |
| The rest of F14 | **Unchanged.** `TestRaces` stages a death again if the leader has moved, but the checker judges the calls of every try. One story passes over seeds before its fault begins, and fails unless it stages four. The 85 ms are the protocol's. |
| F6 | **Restored for failovers.** `TestAFailoverWithDefaultAdmissionRefusesNoWrite` kills and freezes real nodes that have their defaults, and allows no refusal. They are built without the race detector. The test of a split and a merge still repeats a large entry that is held back. |
| F4 | **Not restored.** The whole of `-by-schedules` was not run. And schedules have gone blunt for one more bug: `twin-not-fenced` escaped them for twenty minutes, and 24 plain worlds with that fault too. It now names a story, which catches it. |
| F7 | **Not restored.** More packages at once, and the scenarios under the race detector, need a whole machine to be tried on. |
| `TestAMajorityThatForgotDeniesNothing` | **Changed after it failed** [on starved CPUs](untraced-starved-machines.md#the-durability-tests). Its nodes now demote no voter, so it stages its own case however slow they are. Its faults, waits and demands are the same. |

## A third review, from `a92c8703` on

A reviewer who did not write them, another model, read every changed or deleted test, checker, model and planted bug. That includes the table above.
Verdicts come from reading, unless a run is named. The changes in the next table are the reviewer's own. They only add cases or tighten a bound, and nobody else has read them.

### Blunt, and made strict

We hunted sixteen planted bugs, those nearest to the changes, and two escaped. **The other planted bugs were not hunted, so more may be blunt.**

| Test | What was lost | Now |
|---|---|---|
| `TestOnlyOneDiskRedeemsAnEscrow` | `escrow-granted-twice` escaped at seven of eight values of `-shift`, the default included. A witness's next frame came within the story's 10 ms, and showed the second disk that it was old. | Three more cases cut the witnesses off after 1 to 2 ms. They catch it at eight values of ten, the default included. |
| `TestALagUnderAProvisoAllowsForAPauseThatWouldGoUnnoticed` | `proviso-timed-by-last-round` escaped, since a fetch fell between its two queries. | It compares three pairs, and catches the bug at ten values of ten. |
| `TestAwayNodeIsRebuiltAndRefilled` | It demanded that a new leader of the catalog wait afresh. That was the bug, so the old test was wrong. But its successor, `TestADeadNodeIsAwayThoughTheCatalogKeepsChangingLeaders`, let a node be away 5 s early of 20. | The successor looks at every tick. It catches a node that is away 1.4 s early, which passed before. |

### Looser, and left so

| Test | Verdict |
|---|---|
| `checkPage` | A proviso counts as the page's barrier. It must, since such a page has none. But no check of the schedules took its place: that a page under a proviso shows no hidden change too early rests on one scenario and the model. `barrier-before-read` and `page-without-barrier` are still caught by seed 1. |
| `excuseLateExpiry`, and the end of `TestAJumpOfAllClocksDeletesNothingUntilItIsAccepted` | Looser with the rule: after a stop of all machines, expiry is late until the time is accepted. The excuse is bounded by what the ceiling has lost. Early expiry is held far more tightly than before. |
| `chaos` and the outside check accept the time before their audits | **Looser than the rule needs.** `chaos` does so after any two power-offs, however far apart, and the outside check whenever `status` asks. So neither notices a ceiling that falls behind without cause. The schedules still do. |
| `twin-not-fenced` | Only a new story catches it, and schedules no longer do. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `TestADeposedLeaderHasNotPassedARestartThatCommittedLate` passes over more seeds | **As strict.** The seeds that it skips meet a documented wait before the story begins. With its fix taken out, all four staged seeds fail. Without the skip three do, and the fourth never reaches the case. That is now the planted bug `deposed-tail-passes-a-restart`. |
| dcd695ce, which logs a node's silence after 15 s, and not 10 | **It hides no fault of the product, but it avoided a false alarm and did not mend it.** With 10 s the catalog logs an entry 0.55 s before `TestOnlyOneDiskRedeemsAnEscrow` puts all three of its voters back on older disks. Every copy of that entry is then gone, and `runOn` does not tell the checker. With 10 s and `putBack`, which does, the test passes. Any new entry of the catalog in that stretch will raise the alarm again. |
| `TestSignUpsGoOnThoughAPendingValueReportTakesSeveralParts` has no late clients during its puts | **As strict.** Its fault and demands are the same. A report that cannot be made is another case, with its own test. It has never asserted that the report has several parts. |
| The story of older backups has a machine to spare; that of a hung machine | Both are new, and replace nothing. The first could not drain one of five machines under five replicas. |
| `TestAMajorityThatForgotDeniesNothing` demotes no voter | **As strict** for the case that it names. The other case is a listed wait. |
| `TestDoubts` accepts the time before it prunes | **As strict.** Earlier cases have cut its cluster's power. |
| The tests of the ceiling | **Rewritten with their rule.** They asserted the headroom, the gain and the credit by which a jump could delete early. Slow clocks keep their story. |
| The checker's two readings of a path, and `Upgrading` | **Stricter.** Either reading passes only around a recorded rise, and the draws that were left out are back. |
| `log_end.pml`, `bootBesideSilent`, the check of leases, the benchmark's oracle, `TestACheckReachesTheLastSpan` | **Stricter,** as the table above says. `rows-below-a-floor-are-trusted` may now be caught by the check of leases, and is, at seed 13. |
| The tests of a token across a promotion, and of a move at format 5 | **Stricter.** Two expected failures became demands. |
| Seven other planted bugs were refitted | Each makes the same fault. `push-acknowledged-without-mark` and `snapshot-drops-results` were hunted, and caught. |
| The fields outside a fingerprint gain `receipt` and `tried_only_here` | **As strict.** Neither says what a write does to its record. |
| New names, arguments, methods of fakes, shared set-ups, and two changes of wording | No check has changed. |

### The promises and the known issues

One promise is weaker: expiry within seconds, after all machines have been off. `promises-tests.md` did not say so, and now does. In exchange, no jump of seconds or minutes deletes early.
Of four wrong answers in the known issues, two are now listed as refusals. The two that left have tests that now demand the right answer. We put four limits back:

- the small jumps of the clocks that still pass;
- the nodes that a revocation does not name;
- a node that starts just as a give-up takes effect;
- HTTP's missed limits below 100,000 operations a second.

### Provisos

We read [the rule](../speed/attested-lookups.md) against its code, and found no history with a stale answer. We tried a leader that is deposed or paused during the call, a change of members, a held push,
a spread, a transfer of a unique value, and a barrier that its caller checks. The model leaves out unique lookups and spread values, and never plays an election and a pause together.
