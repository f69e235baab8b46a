# The long runs

What was run against [the promises](../../docs/promises.md), on which commit, and how it went. Each entry speaks of the code of its day. "Pledges" and "witnesses" were
earlier forms of [the restart rule](../recovery/restart-rule.md), and there are now far more planted bugs.

## The outside check

It runs every node as its own process, records what clients send and get back under load and faults, and holds that to the list of promises that was saved at `9fffcf1`.
It shares no code with `internal/lab`. Whoever ran it, and made the attacks and the reviews below, wrote none of the code.

| Commit | Seed | Plans | Calls | Result |
|---|---|--:|--:|---|
| `6096879` | 270105 | 33 | 1,632,729 | 28 held, and 5 **broke** the rule that only the last page is short. No write was lost, no row was wrong, and every plan was staged. |
| `6096879` | 270105 | those 5 | 240,796 | held, by a copy of the check that takes a short page if it says `stopped_early`, and still demands every row of the walk |
| `b9548b1` | 270106 | 33 | 1,552,034 | held, by the unchanged check |
| `68c0214` | 270107 | 33 | 1,672,610 | held, by the unchanged check |
| `29162ab` | 270108 | 33 | 1,640,388 | held, by the unchanged check |
| `b3fbdee` | 270109 | 33 | 1,633,300 | held, by the unchanged check |
| `a8517e6` | 270201 | 33 | 1,490,291 | held, by the unchanged check |
| `2c1e1d71` | 270202 | 10, then stopped | 308,389 | **failed**, at a load of over 500 on 32 cores, with a second run of the check beside it. 8 plans did not heal or serve in time, 1 could not be judged, and 1 held. No answer was wrong. Its runner had by then sketched fixes of the restore rule. |
| `2c1e1d71` | 270202 | 8, then stopped | 248,898 | **failed**: that second run. It had under 4 cores for ten plans at a time, which need a core or two each. 5 did not heal or serve in time. No answer was wrong. |
| `2c1e1d71` | 270202 | 8, then stopped | 476,937 | **failed** again, in five parts of about 2 cores each, at a load of 800 to 990. None of the 8 healed in time. No answer was wrong. Given less CPU still, neither this commit nor `a8517e6` could make the tables, so that comparison showed nothing. |
| `6767fbea` | 270202 | 33 | 1,863,486 | held, by the unchanged check, once other work had been cut back and the run had a larger share of the CPU. The load was still 120 to 600. |
| `3172be7f` | 270203 | 33 | 1,710,597 | held, by the unchanged check, at a load of about 20 when it began and ended. Its runner ran short simulations beside it, on up to 6 cores. |
| `20a87c4e` | 270301 | 33 | 1,672,431 | 31 held, and 2 **broke** a rule. No write was lost, and no row was wrong. In `mixed` one filtered page stopped early, after 64 rounds that a large record had made small; that is mended. `disks` did not heal: it set a node back to a store that had since been replaced, while two others rebooted. That is a lost disk beside a reboot, whose wait the list allows, and `status` named the node. |
| `bbe71ee1` | 270302 | 33 | 1,648,039 | No promise was broken, and 32 held. `rebuild` **could not be staged**: in its second round the index did not fall off the change log, for a reason that was not found. Run again, that plan held twice in two, as it did at `20a87c4e`. |
| `6bf813c7` | 270303 | 33 | 1,691,991 | held, by the unchanged check |
| `9268ff43` | 270304 | 33 | 1,661,193 | held, by the unchanged check. This one was run by an author of the fixes. |
| `cbbe2b1c` | 270402 | 33 | 1,666,420 | held, by the unchanged check. Seed 270401 was begun a day before, and its result was lost with the machine. |
| `d7b99dac` | 270403 | 33 | 1,688,779 | held, by the unchanged check. This commit has the final product code of this series. |
| `d7b99dac` | 270404 | 33 | 1,713,561 | 32 held, and `disks` **did not heal,** which breaks four promises. No write was lost, and no answer was wrong. A node got a backup from before its own re-imaging, and so came back empty, half a second after another had rebooted. 27 shards waited for it, and `status` named it. Its runner takes that for the known wait after a reboot beside a lost disk. Staged apart, it also stalls at `cbbe2b1c`, and a give-up ends it with every record. |
| `d7b99dac` | 270405 | 33 | 1,677,627 | held, by the unchanged check |

**The short pages** were the store's doing. A page without a filter, of an index that is checked on read, stopped at 192 rows of 200.
One large record makes for rounds of three rows, and [the fix of bug 25](../bugs/bug-25-rare-filter.md) ended a page after 64 rounds. Rounds then ended only a page that had left some row out, which seed 270301 met. They [now do so](../bugs/bug-page-of-too-many-rounds.md) only once half of its time is spent too.
Such a page would still break the saved rule, but none has been seen. The check exercises 55 of the 90 promises, and leaves the rest to other tests.

### Attacks on the rule for restores

These ran on real processes, once each unless a count is given.

| Commit | History | Result |
|---|---|---|
| `6096879` | A node is given up after the backups. All are restored and take writes, and then one machine of the lost history starts. | **failed**: its view outranked the cluster's, and a new table was lost, or no shard had a leader again |
| `6096879` | All are restored and take writes. A later backup then returns beside a demoted node, beside a reboot, with later crash vectors, or with a second one. | **failed** in all five forms: four left shards without a leader for good, and in one the new writes were denied |
| `6246e3a` | The same, of a shard whose catalog is never restored | **failed** in both forms, in the same two ways |
| `6096879` | A shelved replica's shard is placed on its node again, which then restarts | **failed**: the only copy was deleted |
| `6246e3a` | A Go client outlives restores | **failed** if it had seen a give-up in the lost history: it denied a new table for good. Four other histories passed. |
| `6096879` | Power cuts during moves, with five replicas, with restarts inside the canvass, with repeated give-ups, with full disks, and with links cut to a star or a chain | passed |
| `6246e3a`, `c7711e0` | Ten random walks of up to 40 backups, restores, drains, give-ups, emptied disks and power cuts | 6 passed. 4 ended in a wait that is right, and that `status` named: a majority was restored, one of them to a store that had since been replaced. |
| `029cd71` | The shelved replica again; five runs in which a node stays dark through reboots and drains, and the operator does what `status` says; 20 power cuts just after a disk was emptied | passed |
| `b9548b1` | The other histories that had failed | passed |
| `b9548b1` | A later backup, of a history with reboots of its own, returns beside a demoted node, or beside a reboot | passed |
| `b9548b1` | Two such backups return beside a live node | **failed** 4 times in 4: one emptied itself and passed the other's vector on. The shard stopped, and `status` advised giving up its only good copy. |
| `b9548b1` | One returns while both others reboot | The wait was right, but `status` advised giving up all three |
| `b9548b1` | An old disk with replicas that have since been dropped returns beside a reboot | **failed** twice in two: every shard waited until that process was restarted |
| `b9548b1` | Ten more walks, also with backups of uneven age | 5 passed, and 3 ended by an error of the script. 2 **failed** to heal: one as in the row above, and one that looked like it. |
| `68c0214` | Those three histories, the seeds of those two walks, and four of the first histories | passed. Where the wait is right, doing as `status` says ended it, with every write. |

### Attacks on the last fixes

These ran on real processes at `29162ab`, once each unless a count is given.

| History | Result |
|---|---|
| A restore revives an abandoned commit, with and without a power cut before | passed: the lost write's version and token were refused |
| The same, on a shard that has had no write since a give-up | **failed** 3 times in 3. The jump in terms put both commits at the cap on skipped terms, so they had one version, and the lost write's `if_version` and token passed. |
| A stuck index holds the change log at its limit, while processes restart | **failed** 3 times in 3, and in none of 3 before LSNs jumped at elections. A trim took an eighth of the LSNs for an eighth of the log, and so had a healthy index rebuilt. After a power cut the log grew to five times its limit. |
| Logins with lost writes' tokens, from the start after a restore; a session's lookups through restarts and power cuts | passed |
| A frozen node wakes alone, after tables and indexes were dropped and made otherwise, to 16 kinds of call | It repeated no result and showed no record. Its only final answers were `invalid`, to fields that fit only the new definitions, "as far as is known without the catalog". |
| `query` with a rare filter, with and without a token; `rare_filter_never_answers` | passed |
| Nine disputes: the third voter returns, also after two reboots, or empty; `trust`, also before a power cut, and after a give-up with and without a spare node; drops of the table and of an index | All refused requests meanwhile, and then served every write that was not dropped. Where the lost node was not drained, `status` went on naming it. |
| A dispute whose third voter returns from behind the Raft log | It does not decide, and a `trust` of it times out. A `trust` of another ended the dispute. |

These ran at `b3fbdee`, once each unless a count is given.

| History | Result |
|---|---|
| The revived commit after a give-up; six restarts beside a stuck index; two forks of four nodes, each with one drained | passed, on real processes |
| An old and an abandoned disk return beside an intact one, which was paused or lost power, and the catalog is elsewhere | passed, on real processes |
| The same on three machines, where the catalog forks too | The script **failed** to heal: it gave up only the abandoned disk, whose view the old one had taken. `status` named both sides, and giving up both nodes, as the guide says, brought back every write. But `status` also offered a `give-up` of all three. |
| 48 simulated mixes of intact, old and abandoned disks, in each order of starting | No intact replica was emptied. 42 served, at once or when the abandoned disks were gone. 6 **failed** the test's demand that a replica name the other history. Two of those were traced, and were that fork of the catalog. |
| 220 schedules that panic if Raft could silently drop a change of the group, or a write skips over 1,024 terms; 8 simulated drains after a power cut | passed. A further run was cut off by its time limit, with no failure. |

About one term in a thousand that owes a restart begins during a hand-over, when Raft refuses it. By reading, commands then go just ahead of it if the hand-over fails. No harm was seen.

The last fixes of all were attacked at `3172be7f`, in the simulation or by reading.

| Fix | Result |
|---|---|
| `MayMendFrom`: two logs are damaged in a loss of power, and the third replica is current but behind | **failed** in 11 seeds of 40, by [that fix](../bugs/bug-mended-from-an-abandoned-history.md). The third counted as the better lender and had nothing to lend, so the shard waited. All 40 pass if a log that ends before the hole counts as no lender. |
| The same with one damaged log, which has the longest tail | passed at 40 seeds, though the mending may come 2 s later. An earlier staging failed at 6 of 50, with and without the rule. It could also damage entries that no other log had. |
| `NamesAnotherCopy`, `hasPassed` and `Names`; the era of a give-up that a node took; probes by an untried way; the limit for hoarders | No flaw was found, by a short reading only. |

The fixes after `20a87c4e`, but for those of the restore rule, were attacked as they landed.

| Fix | How | Result |
|---|---|---|
| An index shard at a standstill | By reading, and 400 schedules in which new index leaders could not commit for up to 1.6 s. 20,000 queries met a standstill. | No wrong answer. One schedule failed for an unhealthy lag in its audit, as that delay can cause; it was not traced. |
| Scans that guess, and repeat rounds | 400 schedules with rounds of one to three rows and random guesses, which repeated 18,000 rounds | passed |
| The same beside other accounts | Rounds counted for six mixes of sizes | **failed**: [a page of 917 rounds](../bugs/bug-page-of-too-many-rounds.md) |
| `MayMend` | A rebuild, and then two abandoned disks | **failed**: [writes were denied](../bugs/bug-rebuilt-replica-forgets-its-history.md) |
| The kept target, and `MayMend` beside reboots | 4,000 simulated mixes of rebuilds, restarts, reboots, full disks and one restored disk. A target was resumed 370 times. | No write was denied, and one rebuilt machine beside restarts of processes always healed. 486 mixes of several faults ended in a wait, against 493 at `20a87c4e`. [`status` named nobody](../bugs/bug-kept-target-names-nobody.md) for a kept target. |
| Turns for large requests | Real processes under the race detector, with the queues made to begin and overflow sooner. 240 accounts wrote 300 KB by HTTP, also chunked, slowly and hanging up, while nodes paused and stopped. | passed: each of 3,413 writes took effect once, and no memory stayed reserved. gRPC and clients' sessions were only read. |
| `missing_through` | A schedule, whose timing another fix had shifted | **failed**: [a needless wait](../bugs/bug-gap-doubts-later-replicas.md) |
| Early request ids, turns for large entries, `shelveFormerSpace`, the informant, the wait for the catalog | By reading | Nothing found |
| A drained node's lease | A suspension, and a deposed leader of the catalog | **failed** in both: [it took a revoked key](../bugs/bug-drained-node-lease.md) |

### Attacks on the queues for large requests, and on revocations beside drained nodes

These ran on real processes of 256 MiB, with the first row's fix, once each unless a count is given. Another caller meanwhile made small calls and large puts.

| Attack | Result |
|---|---|
| Large puts wait for a dead shard: one caller's beside one that stalls bodies, or those of 20 or 100 callers | **failed** before [the fix](../bugs/bug-turns-at-a-dead-shard.md), in all three forms: no large put to a live shard was served. With 100 it still fails. |
| 100 keys get large records and read no replies, by gRPC and by HTTP; 100 put by gRPC and hang up; 60 pipeline native puts and cancel them | held: no other call was refused, and no node passed 247 MiB |
| 100 keys put while the nodes are paused in turn, four times | Every other large put was served, within 258 MiB. Up to 0.7% of the small calls were `overloaded`, and up to 0.5% in three runs before the fix. [That is known](../bugs/bug-large-writes-beside-many-keys.md#what-is-left). |
| With the race detector: 60 callers write large records whole, in chunks, slowly or with a hang-up, while nodes stop; ten wait for a dead shard | held: no race. In the first, each write took effect once, and all memory was given back. |
| A key is revoked while a drained node is cut off, and also paused, killed or rebooted; or after its drain was undone behind the cut | held: that node served no call once the command had succeeded. In the last case the command failed, as it should. |
| A certificate is revoked while a drained node is cut off | **failed**: the command succeeded at once, and the certificate still got the status and the tables' list there until the cut healed, but no record. [The command now fails and names it](../bugs/bug-drained-node-vouches.md). |

The crowded minute was only read, and nothing was found.

### Attacks on forks, copies and give-ups

These ran on real processes, from `20a87c4e` to `4fb38752`, once each unless a count is given. The attacker wrote no code of the store. Each failed case was run again after its fix, and passed, but for the lost signal and the seed that left no copy.

| History | Result |
|---|---|
| After a rescue, two lost machines run again, and a revoked certificate gives the rescued node up there | **failed**: three live nodes set their stores aside for two, and 30 of 30 writes were denied |
| Two sides give each other up, and a node of the larger dies before the cut heals | **failed**, by the fix of the row above: both sides went on taking writes |
| A revoked certificate gives two of four nodes up, at one that is cut off | **failed** in 2 runs of 3: a healthy node was bound to the thief's side, and all stopped. If the one that was cut off restarted first, two catalogs went on, in 2 of 2. |
| Copies start beside running originals: with the same advertised address, after the originals have moved, or while those are silent for 1.5 s | **failed**: the originals stood by. No write was lost. |
| Images of machines that were still waiting for `init` start beside their originals | **failed**: 14 of 30 writes were denied |
| A backup from just after a give-up returns, when a restore has abandoned that | **failed** in 7 seeds of 64: its catalog went on alone beside the live one. In 22 others a reboot beside it made for a wait. The 14 such waits that were followed up ended with every write, once that node was given up. |
| Two rebooted logs have different holes, and the third replica has compacted those entries | **failed**: they did not mend each other, and `status` advised a give-up that would lose writes |
| Replicas rotate over seven nodes, all go back to backups of uneven age, and one or two stay dark | **failed** in 2 seeds of 46: the only copy had just been removed, or no copy was left, and `status` gave no reason |
| SIGTERM reaches a node just as it restarts itself for damage | **failed** once, in a walk: the signal was lost |
| 117 random walks of about five minutes under a checked load: restores crossed with moves, five replicas, demotions, full disks, damage, wrong clocks, drops, give-ups, and in 8 of them revoked keys | No write was lost, no answer was wrong, and no intact store was set aside. 111 passed. 3 ended at a shard whose replicas were all empty, before such an index began anew. 2 ended by errors of the script, and 1 by that signal. |
| Standstills, with gets, logins and pages with tokens, while nodes die, pause and restart in turn; 8 runs | passed |
| A shard's last voter is given up, when one was demoted and the other given up before | Not staged: the survivor rightly took no write without the demoted one |

The router's probes were only read. The walks' data was 40 MB at most, and their kills lost no unsynced write.

### Changed tests

| Test | Verdict |
|---|---|
| `TestWhereNobodyCanVouchTheOperatorDecides` | As strict. Where it demanded service after a second power cut, it demands the wait, the name in `status`, no answer meanwhile, and every write afterwards. The wait is the rule's price. |
| `TestAnIndexThatIsAheadOfItsTableIsRebuilt` | Stricter: every overtaking write must succeed, and accounts must be withheld meanwhile. With the comparison of timelines taken out, the old form failed twice in two runs, and the new forms three times in three. |
| `sim/restore.go`, `sim/watch.go` | Stricter. Restores across changes of the catalog are no longer skipped. More shards' truths are forgotten only in those, and each shard must still keep what any remaining disk had applied. Replicas of a lost history, and those given up before the backups, are not compared entry by entry. |
| `sim/operator.go` | Two more waits are excused, each for a named pair of histories, and only if most voters may be old. It does not check that the silent node is one for which the catalog must wait, so it would excuse a wait for a drained one. |
| `former-group-is-not-revived` | As strict. It asks more replicas at one step, and ends as before, with no vote for the former group. |
| `transport/fork_test.go`, and the fork in `detour_test.go` | `host/fence_test.go` replaces both, and tries more cases. The sender's stamp is held only by the simulation. |
| `checker/pages.go` | As strict about rows: it demands progress, and every row up to the cursor. It is **looser** about length, for it takes any short page that says it stopped early, however little that examined. So it missed the short pages above. |
| `TestRefusals` | As strict. Only the numbers of formats changed. |
| The test of a Go session's tokens | Its successor, `TestASessionNamesItsWritesToTheTableHoweverOld`, is stricter. It demands the token of an old write, which the former let a small lag stand in for. |

A second reader, who had made none of these changes, took the rest. Where a verdict names a fault, that was put in to see the test fail.

| Test | Verdict |
|---|---|
| `TestAnIndexThatIsAheadOfItsTableIsRebuilt`, as it now is | Stricter. It fails if timelines are not compared. |
| `TestAUniqueRebuildNeverFails` | Stricter. It begins with all that the former test asked, and goes on to `READY`. |
| `settle` deletes listed duplicates after a loss | As strict. It took a failed index before, and now demands a ready one that verifies. It deletes no contested account. It does not check that the loss was of that table. |
| `TestANodeGetsTheNewestViewFromOneThatItHasNeverHeardOf` | Its staging is as strict. But a stranger's frame now brings the view too, so it had become **looser**: it passed without asking around. `TestANodeGetsTheNewestViewFromOneThatItKnows` fails without that. |
| The fakes in `cli/bulk` | They were **looser**: any delete passed for the question of the time, even one without a condition. Now only one that cannot take effect does. |
| `askAgain` in the scenarios of `rejoin` | It does what a replica does, and the scenarios still fail if answers outlive their vector. It **hid** whether a late answer under an older vector counts, which `late-answer-of-an-older-vector-does-not-count` now shows. |
| `target-falls-when-its-entry-is-lost`, `give-up-drops-the-target-of-the-lost` | As strict. Each asks again, and ends as before: normal, without the lost entry. The second fails under the plant below. |
| The plant `target-outlives-its-replica` | The same bug, but 100 of its aimed schedules **no longer caught it**: the loss came before the canvass had ended. A third act now waits until a replica is catching up, and catches it in 4 of 27. |
| `writtenOff` in `sim/watch.go` | Needed: a replica may follow its leader until it hears that it was given up, and replays that after the others are restored (seed 511). It was **wider** than that, and now holds only for a shard that may have lost writes. |
| `settle` in `maybeDisaster` | As strict. The operator may act before the clients have finished, but only with the same excuses, and the cluster must settle sooner. |
| The copy of `late_snapshot_answer_crashes_the_follower` | As strict. It crashes `9fffcf1` and passes now, once each. |

**The fault `cutTwoLogs` was wrong** (seed 881002444 at `f752518`: two leaders of the catalog in one term). It took it that no shard goes on while two logs are cut, and so put the earlier disks back after 3 s.
But the third replica had everything, and the catalog rightly went on. The two then elected a leader while the third was cut off, and were both set back: every copy of that term was destroyed without a trace.
The disks now go back only when a third has all that was applied meanwhile. No check changed, and that seed passes at that commit with this change alone.

**The fault `forgetReturn` could stage the case that the promises leave out** (seed 436, once a fix had shifted the seeds). The one machine that knew better was drained in the backups, and silent while the others started.
Such a machine now starts with the others, and every write that it has is still demanded. No check changed.
A reader who had not made the change found it as strict, but for one gap. It serves `forgetMove` too, and acts only if no backup awaits any other machine: in 1 of 94 such disasters.
The gap is that the promises hold even then for that machine's return, which these faults now stage only for an unknown one (`loseBranch`). A trial with a drained one passed at 12 seeds of 12: its store was set aside, and the others went on unharmed. `TestADrainedMachineOfALostHistoryReturnsHarmlessly` now holds that.

A third reader, who had made none of them either, took the last changes.

| Test | Verdict |
|---|---|
| The operator for disputes, in `sim/consistency.go` | It was **looser**: it ended every dispute, so 100 schedules passed with a check that never finds a majority. Now a shard gets no help if an odd number of members all gave a checksum, and that fault fails seed 5. `odd-leader-stays` is still caught. |
| `TestALeaderThatDiffersIsRebuilt` | Stricter: it keeps every step, and goes on to `replicas trust`. The refused read that it had for a while is held by `dispute_test.go`, which fails if a leader answers. That does not notice if a follower's guard is taken out. |
| `TestWhichDisksAreStale` | "Gone far beyond it" is **narrower**, as the rule now is: the old case acquitted an abandoned disk. Three new cases hold the rest of what it covered, and a replica that is only behind. Two faults that had passed now fail. |
| `TestAnEmptiedReplicaCondemnsNobody` | Stricter: no replica may be emptied, in any shard. It fails if a blank replica passes its restarts on. |
| Shelved copies in `sim/watch.go` | As strict. Only ids that the catalog never gives out are skipped. |
| `cutTwoLogs` | As strict, by reading. The damage and the checks are the same, and the disks go back at 3 s unless that would destroy every copy of a later term. |
| `loseTarget`, `writtenOff` | Stricter, by reading: one more act, and a narrower excuse. |
| The fakes in `cli/bulk` | Stricter. They fail if the question's condition could be met. |
| The plant `retry-applies-twice` | The same bug, caught by seed 6. |
| The plant `later-backup-not-rebuilt` | It no longer fitted the code, which failed `TestPlantedBugs`. It again makes no disk stale. |
| Python's `test_merged_tokens_keep_a_position_for_each_era` | As strict, by reading. Only its cutting of a token changed, since LSNs are longer. |
| The tests of retries, of joined pages and of abandoned commits | They were only added to. `BackUp` does what it did. |

A fourth reader, who had made none of them, took the later changes to the tests of clocks, disks, processes and the simulation, by reading. No test's seed was changed. Two limits and one workload were, as marked.

| Test | Verdict |
|---|---|
| `mustDecide` | As strict as the new rule allows. It believes in a copy only on a node whose state it saw replaced. |
| Chaos's `CompareReplicas` and `alterState` | **Looser.** It trusts a replica whenever a verdict calls one a copy, and the check that should rule that out may time out unnoticed. To be strict it would give no help once that check had passed over the whole shard. |
| Chaos's operator, for five replicas | **Looser,** and rightly: one lost disk and two rebooted may be all that had a write. It does not check that the two rebooted together. Giving up only the disks that are awaited excuses no more. |
| `TestEveryPromiseHoldsUnderEveryKindOfFault` | Its faults are the same. So no test runs the new one, `lost-majority`. |
| `TestRealProcessesLosePower` | A **limit** changed: it waits for its trap as long as writes go on. That only stages the fault. But it also lets a first minute without any write pass, which it need not. |
| `TestADiskIsLostWhileAnotherNodeIsDown` | The same demands, and it repeats only the staging. It is **looser** for writes that now and then stall for 9 s after a node's death. |
| `TestAClientLivesThroughTwoRestoresFromTheSameBackup` | **Looser** for one get before any fault, which may be `unavailable`. It could be strict if a client waited its whole timeout to hear of a table. |
| `TestTheVersionOfALostWriteIsNotGivenOutAgain` | A **limit** rose with the jumps. `TestJumpsTakeMostOfTheVersionsThatJSONKeepsExactAndNoMore` holds what it stood for. |
| `forgetPromotion` | A **workload** changed after a seed failed: sign-ups pause while it waits for rest. The test was wrong to demand an instant without claims under load, and no check changed. Allowing only fresh claims would keep the load. |
| `putBack` | It now forgets what any dropped shard did. Only those that a backup lists need that. |
| `mayBeUntimely`, `metRebuild`, `checkDeleted`, `damageRunningLog`, `giveUpIndexShard`, `drawDrift` | Stricter: excuses gained conditions, and faults were added. |
| `TestReadsGoOnWithOneDiskTooSmallAndOneNodeDead`, `TestARightCallersOwnIDIsTakenThoughMostNodesAreSlow` | Stricter, and no longer expected to fail. |
| The check for stale reads | At a standstill it goes by an LSN that the leader claims, and so sees only a deposed one. The checker of histories still judges those answers. |
| Planted bugs that name a test | The same bugs. They no longer show that random schedules would meet them. |
| Python's `losing_replies` | As strict. It loses the same replies. |

A fifth reader, who had made none of them, took those of credentials, joint groups and the relayed vector.

| Test | Verdict |
|---|---|
| `TestAnAdminsCertificateIsRevokedWhileTheCatalogIsDown` | Stricter, by reading: the command must fail and name both dead nodes, and every other demand stays. |
| `TestAnOldDiskTakesOnlyACertificateForARescue` | Stricter for an old disk, by reading. But its expected failure shows **less** than the one that it replaced: only `status`, where a node that has not rebooted still serves everything. And it gives no real node up, so it missed [what a give-up does](attack-security.md#a-third-round). |
| `TestTheCatalogMakesNoChangeForRevokedCredentials`, `TestAChangeNamesItsCertificateToTheCatalog` | As strict. They fail if the catalog passes over the certificate, and if the account does not name it. |
| The operator's `excuse`, for a joint group | **Looser,** as the rule is. If one of the two that move is lost while one that stays reboots, the shard waits and is excused. By reading, only the two that stay need that wait. Three voters wait in the same case. |
| The operator's `catalogMayBeOld` | As strict, by reading. It is unchanged but for a joint group, where it asks for a majority of both halves. |
| The scenarios of `membership` | As strict. They name the voter that is relieved, and one has a step more. |
| `TestAShardOutlivesAZoneInTheMiddleOfAMove` | Stricter: five steps, a leader's move too, every shard, and 2 s. It fails without joint groups. As before, it takes a leader's report for service, which one that cannot commit also gives. |
| `TestAnEmptiedReplicaSupersedesNobody` | Stricter, by reading: the same history, no expected failure, and service afterwards. Its copy with a clock that was ahead fails as expected. |

Another reader, who had made none of them, took those of memory and of disks, by reading.

| Test | Verdict |
|---|---|
| `test/hostile` | Stricter: two more attacks, under the same assertions. |
| The plants `no-latch`, `shared-page-too-old`, `token-lost-in-refill` and `nested-change-skips-index` | The same bugs, to be caught by the same checks. |
| `shardtest`'s `Busy` and `Kept`, and the simulation's `Postpone` | Only added to. But the simulation holds shared work back for a few milliseconds at most, and `shardtest` never drops a barrier. |
| `TestReadsGoOnWithOneDiskTooSmallAndOneNodeDead` | Stricter: the same history, and four reads where it expected one to fail. Deletes have an expected failure of their own. |
| `ReadBeside` in `sim/watch.go`, and the lock in `power_test.go` | As strict. One only passes a call on, and the other does nothing unless a test holds it. |
| A standstill's `ReadReply.Lsn` | Nothing but the simulation reads it. The bound covers every undecided entry, so the check for stale reads **cannot see** one that ignores those. It does see a deposed leader, since a later term's LSNs begin beyond it. The true LSN would fail right answers, and the plant `standstill-ignores-undecided` has a test of its own. |

A last reader, who had made none of them, took these.

| Test | Verdict |
|---|---|
| `rebootBesideLost` | Its **timing** changed after seed 3004986 failed at `84a66b31`. The test was wrong to time an absence by true time: the leader's clock ran at 75%, and had counted 9.7 s of 13. That seed passes there with the test's change alone. It is the same where no clock is slow. It waits a third longer where any is, even one that leads nothing, and no check changed. So the promised ten seconds are those of the nodes' clocks. |
| `TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored`, `TestADeposedLeaderHasNotPassedARestartThatCommittedLate` | Only added. Each fails at two seeds without the fix, and passes with it. |
| The wider `links` of a machine | As strict, by reading. Schedules still have six machines at most. |

### Changed tests, since `20a87c4e`

A reader who had made none of the changes went through the whole diff. A verdict that names no run or fault is by reading, as are all those on tests of processes.

| Test | Verdict |
|---|---|
| `test.sh` | No test is left out, and a failure passes through both new pipes. It is **looser** in that the simulation's directed tests no longer run under the race detector. Each has one goroutine. |
| Tests that are gone | Two expected failures. `TestShardsWhoseReplicasAreAllEmpty` and `TestARevocationWaitsForANodeThatWasDrainedWhileItWasOff` demand more than they did. The second bug remains after a give-up, and has an expected failure for that. |
| Four scenarios of `rejoin`, such as `sealed-demotion-spares-an-answer` | They were **looser**: they ended at "catching up", and all scenarios passed with a replica that needs an entry beyond its newest group. They now go on to "normal", and that fault fails. |
| The other scenarios of `rejoin`, and their harness | As strict. One waits for more replicas, and one for just the former holder, as the rule now does. A bare `sealed` now takes effect. |
| `TestAnIntactReplicaOfAnAbandonedHistoryIsNotHeeded` | Stricter: it demands the wait before the give-up. It still catches `dropped-replica-is-harmless`. |
| `TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored` | It demands the wait too, but is **looser**: it passes without its fix. Its old history cannot be staged now that the shard waits. A unit test of `replica` fails without that fix. |
| `TestAnEmptiedReplicaRefusesNobodyBecauseOfAnOldDisk` | As strict. It stages the emptying in the catalog, and demands that a table's replica waits. It still fails if an emptied replica keeps an old disk's restarts. |
| `putBack`, and `acceptLoss` in two tests | Stricter: logs and machines that are down count, and digests are compared. It no longer counts what a running replica has applied and not synced. That demanded less in none of 97 restores. `acceptLoss` waives only what the machine that is given up alone had. |
| The simulation's `excuse`, `mostMayBeOld` | As strict in schedules, but that a catalog of which no running node has a group now counts as old. The needless wait of a joint group is only counted apart. |
| `serves`, the check for stale reads, `rebootBesideLost` | Stricter: every shard must commit, each record's version is judged, and only a slow leader lengthens the wait. |
| `forgetPromotion` | Its **workload** is back. That one rest allows as many intents as there are writes under way, and the last allows none. |
| `returnLaterBackup` | Its **timing** changed after seed 4004946 failed. It first rests if a lost store is still listed, since the wait for that is right and this fault has no operator. No check changed. |
| Random restores | Stricter: an excuse for damage is gone. A catalog that waits between two restores gets the operator, and must then recover. |
| The plants `canvass-skips-the-given-up`, `lost-branch-not-fenced`, `old-majority-trusts-its-view` | The same bugs, caught by seeds 61, 1 and 4. |
| Chaos's `CompareReplicas` and operator | Stricter: a copy needs a logged snapshot, the audit helps nobody, and fewer reboots count as together. |
| `TestAnOldDiskIsNotLetInByThePartnerThatItLastSawAlone` | Its **timing** changed from 8 s to 1 s, and the links are reset instead of timing out. The history and the demands are the same. |
| `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` | **Looser** for the catalog and the index, which a stale replica drops by design. The count must still outlast a restart, and every lost record be extracted. |
| `TestADiskIsLostWhileAnotherNodeIsDown`, `TestAClientLivesThroughTwoRestoresFromTheSameBackup` | Stricter: no write may stall for 9 s, and no get may be unavailable. |
| `TestWhileTheCatalogIsDown` | As strict. Its calls have 5 s where they had 20, and must give the same answers. |
| `TestAKeyThatSeldomWritesALargeRecordIsServedBesideAHundredThatAlwaysDo` | Stricter: no refusal at all. Its calls are smaller, and it passes with the former size too. It builds its own pool, but a test of `frontend` fails if the node's has no queues. |
| `TestNobodyHoardsATurnWhileItsShardDoesNotAnswer` | As strict for every key. Only the account that fills the pool may now be called a hoarder. |
| `TestARemovedVoterStaysUntilItsRemovalIsSealed`, the tests of gaps, and three that were expected to fail | Stricter: the same histories, and more demands. |
| The tests of `YieldsTo`, of the plan's removals and of a new replica's promise; `model/restart.pml` | As strict. They follow a new signature, field or rig, and the model's new steps are behind flags. |

**Expected failures.** Those of the simulation were run with 10 to 30 other seeds, and those of other packages without processes 20 times. Two hung on their one seed, so that any change could have failed CI:
`TestALastCopyThatHasMissedItsPromotionServes` did not show its bug at 4 seeds of 10, and `TestAVoterRebootsBesideADeadMoverOfAJointGroup` staged a wait that the operator excuses otherwise at 1 of 30.
Each now tries several seeds, and passed with 40 and 60 other sets of them.

### The last changes, by someone who had not written them

| Changed test | Verdict |
|---|---|
| The simulation does not count what a shelved replica replays | Looser only for a replica that takes no part. Restore 530252 was an error of the test: it passes with this change alone. |
| Nor a torn write beside older damage | Restore 530408 was an error of the test: the lost sector lay in the log's last frame. But the change at `e23f1e28` **excuses nothing**, since it compares errors by identity. The seed passed because a further copy of the disk shifted it. Unshifted it fails again, and passes once the errors' texts are compared. |
| Four scenarios of rejoining | Stricter: they only gained steps. |
| `TestALastCopyThatHasMissedItsPromotionServes` | As strict: the same staging, and a fix must now pass 16 seeds. |
| `TestAVoterRebootsBesideADeadMoverOfAJointGroup` | A little looser: a wait that the operator takes for a right one no longer fails it, and four such would pass for a fix. |
| `TestNobodyHoardsATurnWhileItsShardDoesNotAnswer` | As strict for those who hold turns, who are all keys. Only the account that fills the pool may now hoard, as it does. |

| Fix | Attack | Result |
|---|---|---|
| No wait for a replica that is known to have gone | An abandoned give-up of replicas that the live history has moved | **failed**: the abandoned disk led without them in 15 runs of 19, and in none before. With or without the change [its history prevails](../bugs/bug-abandoned-give-up.md#once-the-replicas-have-moved). That is open. |
| The same | By reading | A last copy that promotes itself again stays in `former`, so a group from before that would not await its node. Not staged. |
| A drained node's lease | By reading | A deposed leader that has missed the drain passes no barrier if the node still reports a replica. Not staged. |
| All of them | 100 random restores from 770000, at `942265ed` | **failed** once, with no wrong answer. In 770064 a shard has a leader and two voters, but its empty learner never takes their vector, so its moves do not end. It fails without either of the last two changes to rejoining too. The cause was not found, and it has no test. |
| Giving way only by a confirmed view, a rebuilt replica's history, pages of many rounds, the narrowed gap, the queues' fallback | By reading | Nothing found |

### The other runs of this series

| What | Commit | Result |
|---|---|---|
| The full CI, in a fresh clone | `68c0214` | passed, in 14.5 minutes |
| The same | `29162ab` | **failed**: a planted bug no longer fitted the code. It was refitted. |
| 4,000 schedules from seed 100,000 | `0fad50e` | 7 **failed**. Four were bugs, and three were errors of the simulation. All are fixed. |
| 3,000 schedules from seed 200,000 | `975ce48` | 1 **failed**, with nothing lost: seed 200018, below. |
| The outside reproductions | `b3fbdee` | 118 of 121 pass. Those of bugs 52 and 60 **fail**, and a fix keeps one from being staged. Its copy passed earlier. |

### The simulation, by someone who had not written it

| Seeds | Commit | Failed |
|---|---|---|
| 1,100 from 2,000,000 | `a8517e6` | 2000386: [a lost give-up named a joiner](../bugs/bug-lost-give-up-names-a-joiner.md), and the catalog waited for good |
| 1,000 from 2,001,100 | `1fb9014` | 2001311: the same |
| 1,000 each from 2,002,100, 2,003,100 and 2,004,100 | `bfd849b`, `be5994e`, `cf64e3b` | none |
| 1,000 from 2,005,100 | `3eefc2e` | 2005796: the simulation's error. It held a shard to what it had done before it was dropped, though every machine had been set back to before that. |
| 1,000 from 2,006,100 | `517e1aef` | none |
| 1,000 from 2,007,100 | `2c802d56` | 2007799: the simulation's error. It waited for an instant without a claim, while its own sign-ups overlapped. |
| 1,000 each from 2,008,100 and 2,100,000 | `ed2f5b57`, `0e07b936` | none |
| Part of 1,200 from 2,101,000 | `73cc0bac` | none before it was stopped, to free the machine |
| 500 that play only `loseBranch` or `forgetReturn`, and 300 that all damage a running log | `c145e72`, `9e0ec60` | none |
| Every planted bug | `a8517e6` | 23 of 153 were **not caught** in 150 or 500 seeds: [the third hunt](planted-bugs.md#a-third-hunt) |
| The same, with the tests that two of them came to name just afterwards | `aac8cc82` | All 156 were caught: 23 by the test that they name, and the rest within 320 seeds. |

Both errors of the simulation are mended, and each seed passes at its commit with that change alone. The seeds that had been left untraced:

| Seed | Cause | Now |
|---|---|---|
| 200018 at `a8517e6` | It had been read as a right wait. It was [a bug](../bugs/bug-old-gap-of-a-drained-node.md): the damage was old, and long made good. | Fixed. Fresh damage there is a right wait, which the simulation's operator does not know, so such a seed would fail. None has. |
| 881000151 at `f752518` | [A restart ended a node's binding.](../bugs/bug-restart-ends-a-binding.md) | It was still there, and is fixed. |
| 881000486 at `f752518` | A give-up reached the restored catalog by a crash vector, without the plan that it calls for. | The plan has gone with it since `e4e7e3b`. What was left of it was seed 2000386. |
| 881000161, 881002086 at `f752518` | A replica that had been given up replayed what it had taken after the backups, as in seed 511. | The simulation's error, which `writtenOff` mends. |
| 336 | It failed in a schedule that had been changed by hand. | **Not traced.** It passes at `e4e7e3b`, the commit of that hour. |

Four evasions were taken out. Only seed 2005796 has come of that.

| Evasion | Now |
|---|---|
| Any `index_not_ready` was excused with a short change log. | The catalog must show a rebuild of that index at that time. |
| Damage to a running log always ended in a restart. | Mostly the process runs on, and is restarted only once the cluster has settled. Damage that lies unseen until a second disk is lost is still not played. |
| Random tables took no part in disasters. | They are written to and queried throughout, and verified afterwards. They get no new index then. |
| A shard whose majority was given up was never checked again. | It is, from half a second later. |

| Changed test | Verdict of a second reader |
|---|---|
| The operator for disputes (`800c45a`) | Stricter: a check that never finds a majority fails 2 of 16 schedules that alter a replica. It still helps a dispute that is never checked again after its third voter has returned. `TestAShardInDisputeRefusesUntilItsThirdReplicaDecides` fails for that. |
| The same, for copies (`99a3b73`) | It was **looser**: those schedules passed with a verdict that calls every replica a copy. Now the simulation must have seen that replica's state replaced, and two of them fail. |
| `TestWhichDisksAreStale` | Right, and stricter than before. It failed for 10 of 12 faults in `Stale`. Two new cases are for the others: a replica that was given up, and a disk that has forgotten much, but not the restart in question. |

### Random restores

`TestRandomRestoresKeepWhatSomeDiskHas` backs machines up amid moves, give-ups, replaced disks and changes of the catalog, and restores any of them, up to three times in a row. Often another disk is damaged or emptied, or a machine stays dark.
A shard must keep the most that any disk still has, by a reading of their logs and states. Only what was given up, what passes for a torn write, the promises' silent node, and a damaged replica that the catalog had dropped do not count. The schedules' restores are now judged likewise.
It was widened between runs, so a seed replays only at its commit. Every failure was traced.

| Seeds | Failed | By the test's own error | By the store's |
|---|--:|--:|---|
| About 8,000, in six runs, before `Shard.removals` | about 40 | most | [A rebuilt replica disowned its history](../bugs/bug-rebuilt-replica-disowns-its-history.md). [An abandoned give-up](../bugs/bug-abandoned-give-up.md). [A last copy that is a learner](../bugs/bug-last-copy-is-a-learner.md). |
| 3,000 from 30,000, and 3,000 from 40,000 | 18 | about half | A voter was not in doubt, an unlisted replica went on the word of a disk that was not used, and a last copy removed itself. All three are fixed. |
| 2,250 from 50,000 | 6 | 1 | [An era fell short](../bugs/bug-era-falls-short.md), twice. [A first group waited](../bugs/bug-first-group-invites-no-answer.md). An old group was elected, which is fixed. A joint group's needless wait. |
| 500 from 60,000, and 2,390 from 70,000 at `02196f61` | 3 | 0 | [A give-up took a dropped voter](../bugs/bug-give-up-takes-a-dropped-voter.md). The learner, and the joint group. |
| 600 from 1, at `b7759633` | 1 | 0 | [A replica that was given up condemned the rest.](../bugs/bug-given-up-replica-condemns.md) |
| 2,500 from 80,000, at `d8b7ee7a` | 2 | 1 | Seed 81976: voters took their newest group from a damaged learner's answer, which did not count, and never caught up. Nothing was lost. A fix came later, and that seed was not replayed with it. |

The earlier fuzzer passed 999 of 1,000 seeds without damage at `20a87c4e`. Its one loss, after give-ups, and its failures with damage were not traced, since its checks were not exact. This test replaces it. Seed 336 is still not traced.

| Schedules | Commit | Failed |
|---|---|---|
| 1,000 from 4,000,000 | `20a87c4e` | none |
| 800 from 4,001,000, and 400 from 4,002,000 | just before `a3beb36f` and `02196f61` | none |
| 400 from 4,003,000 | `b7759633` | 4003000, once the operator no longer excused [a joint group's needless wait](../bugs/bug-60-zone-lost-during-a-move.md). It does again, and counts it apart. |
| 2,500 from 4,004,000 | `2a116493` | 4004289: [a give-up missed a replica](../bugs/bug-give-up-misses-a-blocked-replica.md). 4004946: the simulation's error. Its backups listed a lost store, and it played no operator. |

Chaos with only `lost-majority` passed three runs of three at `d8b7ee7a`, under the race detector. Each took about two minutes, so CI has those faults only in the simulation.

### Tests of processes on a busy machine

Each package that starts processes ran whole, with the race detector, about four at a time, on 32 cores that others also used. The load was 100 to 750, mostly over 200.
The commits were `a8517e6`, `9b6f65e`, `0921ef6`, `b6aec825` and `7e1db332` in turn. **None reached twenty runs, and `test/durability` does not pass at such loads.** No run showed a lost write, a wrong answer or a data race.

| Package | Runs | Failed |
|---|--:|--:|
| `test/durability` | 15 | **14** |
| `test` | 18 | **6** |
| `test/process` | 18 | **2** |
| `test/hostile` | 17 | **1** |
| `test/bench`, `test/cli`, `test/client`, `client`, `examples/quillmart`, `frontend/console` | 17 each | 0 |

| Commit | Failure | Cause |
|---|---|---|
| `a8517e6` | Five runs of `durability`, in up to 18 tests: a preferred leader did not lead | [A backlog kept leaderships away for good](../bugs/bug-leaders-never-return.md). Fixed. |
| `a8517e6` | `TestSecurity` | [A refusal beside a probe](../bugs/bug-refusal-beside-a-probe.md). Fixed. |
| `a8517e6`, `9b6f65e` | `TestADropWaitsForAShardThatIsCutOff`, twice | [The client stayed with a node that was cut off](../bugs/bug-client-stays-with-a-cut-off-node.md). Fixed. |
| `9b6f65e`, `0921ef6` | Five runs of `durability`, in 4 to 13 tests: shards without a leader, and waits of a minute that ran out | Partly [elections that never ended](../bugs/bug-slow-elections.md), which are fixed. Not each test was traced. |
| the same | `TestADiskIsLostWhileAnotherNodeIsDown`, `TestAClientLivesThroughTwoRestoresFromTheSameBackup`, `TestRealProcessesLosePower` | Each rested on the machine's speed. The first now stages again if a voter may have been demoted, the second asks again after its first `unavailable`, and the third bounds a wait by writes. |
| `0921ef6` | `TestEveryTestThatADocumentNamesExists`, three times | This page named a test that had yet to land. |
| `0921ef6` | `TestKeysAreLinearizableThroughKills`, in one of those runs | The audit saw a lag of 2.7 s. **Not traced.** |
| `b6aec825`, `7e1db332` | Four runs of `durability`, in 1, 12, 24 and 4 tests: waits of a minute ran out, often before any fault | **Not traced** further than this: the load passed 500 in each, and in the logs that were read, nodes took each other for down every few seconds. `TestANodeWhoseReadsHangCountsAsDown` failed in three of them, in its first 400 writes. Whether handing leaderships back makes that worse was not measured. |
| `7e1db332` | `TestARollingRestartFailsNoRequest`: one write was `unavailable` after 30 s | **Not traced.** The load was about 700. |
| `7e1db332` | `TestTheShopIsServedAndTheNodesKeepWithinTheirMemory`: 56 lookups of 1,000 were `overloaded` | **Not traced.** The load was about 520. |
| `7e1db332` | `TestAnOldDiskIsNotLetInByThePartnerThatItLastSawAlone`, with no violation in its history | By reading, the frozen node was demoted: the test sleeps for 8 of those 10 s. **Not mended.** |

Of the other 71 packages with tests, 68 passed `-race -count=20`, at `0921ef6` or `04c6e153`. `shard/catalog`, `shard/scenarios` and `pebblekv` did not finish at a low priority, with no test failed. `lab/sim` was left out.

**Power cuts.** `TestRealProcessesLosePower` found [a panic](../bugs/bug-failed-directory-sync-panics.md) in its first run, and no loss in any, the longest having 21 rounds each of three replicas and five.
`TestAClusterBeginsThoughThePowerFailsInItsFirstStart` passed 36 times of 36. Without the sync of the log's frames, of a new segment's name, of the identity and the view, or of the engine's tables, the first test failed
with three replicas and with five, in one run of each. Without the rewriting of a frame whose sync had failed it passed at first. It now cuts sooner, and failed once in four.

**Chaos with `lost-majority`,** which restores, damages or empties most of a shard's disks at once, amid other faults. There were 23 runs of 3 minutes or more on 3 to 6 nodes, with 62 such losses, and no wrong answer or lost write.
18 passed. In 5 the cluster waited, and the run's operator did not act, so they **failed**, and had no audit. No test in CI draws this fault, since one takes half a minute.

| Commit | Seeds | Cause |
|---|---|---|
| `be5994e` | 35102, 35103 | Of five replicas one was emptied and two had rebooted. By reading the wait is right, and the operator knew it only for three replicas. |
| `b6aec825` | 35104, 35105, 35209 | It gave up a damaged node too, which had lost nothing, and was refused. On the directories of two of these, giving up the emptied node alone healed the cluster. |
| `7e1db332` | Those, but for 35105 | passed, with both mended. A seed does not fix every target. |

### The whole, after the second batch of fixes

| Commit | What ran | Result |
|---|---|---|
| `6a788ed` | `test`, `test/process` and `test/durability`, at a load of 500 | **Failed:** `TestADiskOlderThanAllOthersRejoins` and `TestADropWaitsForAShardThatIsCutOff`. They fit [slow elections](../bugs/bug-slow-elections.md) and a client's `Status` at a node that is cut off, which were mended afterwards. A check of the documents found a test that had been deleted by mistake. |
| `87e30477` | CI, in a fresh clone | **Failed:** two tests of hoarding keys, and [a log that was mended from an abandoned history](../bugs/bug-mended-from-an-abandoned-history.md). All three were faults of the system, and the tests are unchanged. |
| `84a66b31` | Every reproduction | 120 of 121 passed, with those of bugs 52 and 60. `late_snapshot_answer_crashes_the_follower` cannot be staged since its fix. |
| `84a66b31` | 8,000 schedules from seed 3,000,000 | One **failed,** 3004986, by the test's error: it timed an absence by true time, and the leader's clock was slow. It passes with that mended. |

`TestAnOldDiskIsNotLetInByThePartnerThatItLastSawAlone` has about 1.5 s to spare before a voter is demoted, and failed once in 17 runs at a load of 700. It was [changed later](#tests-of-processes-again).

### Tests of processes, again

Each package ran whole, one at a time, with the race detector and `-parallel 4`, on eight CPUs that two others kept busy. The machine's load was 50 to 160.
Each run took the latest commit, from `e6bc6a70` to `c44dc8da`. **None reached twenty runs:** one of each takes half an hour there.

| Package | Runs | Failed |
|---|--:|--:|
| `test/durability` | 4 | **1** |
| `test/hostile` | 3 | 0 |
| `test`, `test/process` | 2 each | 0 |
| `test/bench`, `test/cli`, `test/client`, `client`, `examples/quillmart`, `frontend/console` | 1 each | 0 |

| Failure, new or from above | Cause | Now |
|---|---|---|
| `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad`, and probably once in three more runs, which were cut off | The test was wrong to demand ten shelved replicas. If its peers' answers come before the view, the node keeps only those that have records. | It takes six to ten, the same after a restart, and still every record. That is **looser** for the catalog and the index. 15 runs of 15 passed, one of them with six. |
| `TestAnOldDiskIsNotLetInByThePartnerThatItLastSawAlone` | It slept for 8 of the 10 s before a demotion. | It resets the links and sleeps for 1 s. It still fails if a replica trusts its disk. |
| `TestANodeWhoseReadsHangCountsAsDown` | Its three nodes take 0.11 of a core when idle, with the race detector. Given just that much, beside busy loops, 100 writes took 18 to 36 s instead of 0.6, and the test did not end in 170 s. | Unchanged. The other timeouts of `durability` at loads over 500 fit this, but were **not each traced**. |
| `overloaded` in `test/hostile` | The shop sends 1,000 lookups a second however slow the node, so after a stall it has over 256 open, and is itself the overload. With no attacker, and nodes stopped for 300 ms of every 310, 58 of 3,000 were refused. None was at 200 ms or at 500. | Unchanged |
| The former test of a give-up under a revoked certificate, suspected of a race | None showed in 16 runs, nor in 32 without the race detector that healed from 0 to 2.25 s after the word. | Unchanged |

The audit's lag of 2.7 s and the write that was `unavailable` in a rolling restart did not recur, and are **not traced**.

| Test that readers had found looser | Now |
|---|---|
| Chaos's `CompareReplicas` | It trusts a copy only if that node has logged a snapshot of the shard since a clean check of all of it. A verdict that calls every replica a copy passed before, and fails now, in one run each. |
| Chaos's operator, for five replicas | Reboots count only since the shard was last seen whole (`TestFiveReplicasMayWaitForALostDiskOnlyIfTwoOthersRebootedTogether`). Seed 35103, with only reboots and lost disks, passed with two give-ups. |
| `TestADiskIsLostWhileAnotherNodeIsDown` | One write that takes 9 s fails it. It still stages again if 100 take that long together. |
| `TestAClientLivesThroughTwoRestoresFromTheSameBackup` | As it was at first. [The client was at fault.](../bugs/bug-call-gives-up-on-the-catalog.md) |

The simulation's tests now run once in CI, side by side, without the race detector. With it they took 726 s, and without it 25 s on eight CPUs, with 40 schedules. They passed once side by side with it too.

### The whole, after the third batch of fixes

| Commit | What ran | Result |
|---|---|---|
| `86f86059` | The reproductions in `safety`, `guards` and `mended` | 68 of 68 passed. |
| `9fa3d6ed` | Those in `stalls`, `security` and `clients` | 52 of 53 passed. `late_snapshot_answer_crashes_the_follower` cannot be staged since its fix. |
| `2a116493` | CI, in a fresh clone, on 20 busy cores | Passed, in 17.6 minutes. |
| `f63e5631` | 3,500 schedules from seed 5,000,000 | Two **failed:** the catalog [awaited a node needlessly](../bugs/bug-later-group-on-drained-nodes.md). Both pass with that mended. |
| `0e9a009e` to `3ebdc8de`, and just before | 5,000 random restores from seed 500,000 | Four **failed.** Two were the system's ([one](../bugs/bug-old-group-goes-on-without-doubt.md), [two](../bugs/bug-given-up-replica-condemns.md)), and the second is mended only for tables. Two were errors of the test. |
| `33e94de0` | Every reproduction | 120 of 121 passed, and the same one could not be staged. Its copy passed at `9268ff43`. |
| `33e94de0` | The planted bugs | The first 78 of 182 were caught, and the run was then stopped for time. |

### The fourth batch

**Independent tests,** made apart from the writing of the code, attacked real processes with loads and checkers of their own. Four took a part each for about an hour, from `cbbe2b1c`. Nine more each took some fixes for half an hour.
**Every one found something.** Each bug's entry says who found it.

| Part | What held | What broke |
|---|---|---|
| Every promise | 33 runs, 10.7 million tries, 1,100 faults | Tokens of lost writes passed, in two ways |
| The core | 13 runs, 1.26 million writes, 6,000 queries on encodings | A bit in a table's footer stopped a node |
| Clients | 600 s of three protocols under 168 faults | A drop in doubt took the next table, and five smaller bugs |
| The operator's tools | 34 runs of 857 procedures, and the way from format 2 | `status` advised two give-ups that lost writes. Two gaps in revocation. Earlier builds of format 3 cannot run beside this one. |
| Fixes of restores and give-ups (five independent tests) | Several hundred rounds of ordinary give-ups, reboots and restores | Each broke the fix before, mostly with shelved writes. Four of those faults were new with the fixes, and one is [still open](../bugs/bug-given-up-majority-returns.md). |
| Fixes of the catalog, of logins and of the advice | 4,709 changes by 14 admins, 100,000 logins, 117 runs that followed `status` | A forged change stood for a revocation. Read errors stopped a cluster for good. Nine smaller ones, most of them new with the fixes. |

The last small fixes of the advice, of logins at a standstill and of the shop's cookies were only read, or not attacked. One independent script, `rightful.py`, can no longer be staged, since a hung save of the view now holds the give-up back. Its variant with a saved view passes.

**The whole.** `.ci/run` **failed** at `4b7ae6a2`, under a load of up to 340 from our other jobs: `TestNoWriteFailsOrRepeatsWhileNodesDo` got `overloaded`, and `TestDataIsServedWhileTheCatalogHasNoMajority` ran out of time. Neither was traced further.
A run at `85860781` was stopped, when the former test of a give-up under a revoked certificate was seen to fail elsewhere. It passed at `f930ebfd`. At `d9357a8d` 120 of the 121 outside reproductions passed, and `late_snapshot_answer…` could not be staged, as before.

**Schedules.** 35,000 new seeds from 7002000 ran on the code as it changed, 6,000 of them at `85860781`, and six **failed.** Three were the store's and two the simulation's, all since mended.
7029919 still fails: a report says that a shard waits for a lost node, while its leader serves. It seems to come from a removed replica, and was not traced further. The goal of 100,000 on the final code was not reached.
The author of the restore rule also played about 6,000 random restores from 900000. Three failed by that day's fixes, and are mended. In 910932, of 1,000 at `f930ebfd`, an index whose only copy had applied its own removal stayed without a leader. That looks like [the known issue](../bugs/bug-last-copy-is-a-learner.md).

**Random restores,** about 11,000 seeds from 800000, on the code as it changed from `35778f79` to `3d327732`. 28 **failed**, and no long run was made on the final code.
- 21 came from [the wait of a stale replica](../bugs/bug-given-up-disk-condemns-the-catalog.md). 15 named running nodes and three lost data, all since fixed. Three waited for a dead machine, which is a known issue.
- One [overwrote a shelved replica](../bugs/bug-shelved-replica-is-listed-again.md), since fixed. Three are [open stalls](../bugs/bug-stalls-after-uneven-restores.md).
- Two were errors of the fuzzer's operator, since mended (808958, 810285). In 807262 a dark node was drained by the catalog's log but by no saved view, and the fuzzer took it for awaited. That is not mended.

Schedules 7013098 and 7025356 were errors of the simulation. In one, answers from before an instant restore had a dropped replica deleted after it. In the other, the operator gave up a member that alone had some entries.

Schedule 7500266 **fails,** also at `85860781`, and looks like an error of the simulation, which is not mended. A login went to a replica of the index that was cut off. That asked a base replica on its own side for the record, and held the call for all its 4 s.
The simulation's patient client does not ask other replicas while a node is up, as the Go client and the gateway do after 150 ms. With that switched on the schedule passes, though its calls then differ.
The checker also reports 81 answers from a table that it does not know. A `create` is recorded only once it is acknowledged, and that one was still pending when the run ended, nine seconds into the partition. Why it took so long was not traced.

**`extract` after a salvage.** The independent test's script gave 8,999 of 9,000 records in 3 of 3 runs. One bad block of 60 KB took 11.5 s on a busy machine; the old program was stopped after 70 s.

**The advice on give-ups,** at `db0c0b82`. The independent test's two scripts pass in all five modes. Of 25 outside reproductions that concern give-ups and old disks 24 pass, and the other is a known limit that failed before too.
The search of groups passes with `-edits 4`, and finds each of four weakenings of the verdict with 3. A first draft of the advice sent an operator round in circles beside a damaged node, and was not landed.

**The list that `give-up` prints.** Beside a damaged node the independent test's script lists the table in both modes, and nothing in its control. With two commands at once one of them lists it, in 2 of 2 runs.

**The independent tests' finds in tokens, footers and clients.** Their five scripts passed on the fixes, once each. All of the simulation with 500 schedules ran twice: the first run failed for a plant that no longer fitted, and the second passed.
So did 150 random restores from seed 8100000.

**The documents against the code,** at `cbbe2b1c`. The README's and the API's examples, the demo, the guide's set-up with TLS (without systemd), keys, certificates, `export`, `import`, `extract`,
`bench` in two parts and 20 s of `chaos` (seed 70417) all ran as described. The guide's rescues were not run. One rule in the design was out of date (full disks), `promises.md` left six clauses
of the saved list unsaid, and one open refusal had no test or known issue (4,096 changes of a table's schema).

**Tests of processes, a third time.** Whole packages ran with the race detector and `-parallel` 2 to 5, from `cbbe2b1c` to `4df4d4f2`, on ten shared CPUs with 21 to 76 runnable threads. None failed. **Only the four small ones reached twenty runs.**

| Package | Runs |
|---|--:|
| `test/client`, `client`, `examples/quillmart`, `frontend/console` | 20 each |
| `test/process` | 5 |
| `test/hostile`, `test/cli`, `test/bench` | 3 each |
| `test` | 2 |
| `test/durability` | 1, and one that was stopped half way to lower the load |

- Without the race detector, the three tests of processes that have expected failures ran 20 times each. One run **failed:** [`certs revoke` went by an old view](../bugs/bug-revocation-by-an-old-view.md). With the fix that test and three newer ones passed 20 times each, and the package twice.
- The other expected failures at `cbbe2b1c` ran 200 times each, but the scenarios' 10 times and the simulation's 5. None passed by chance.
- The lag of 2.7 s is **still not traced.** The greatest lag in 18 audits was 662 ms, where refreshes come every 500. The lag is the age of the last refresh, so a stall of 2.2 s would report it.
- The `unavailable` in a rolling restart is **still not traced.** In 12 more runs no call took 1.5 s. With each node stopped at random for a mean of 150, 400, 550 and 700 ms between turns of 30 to 60, two runs each, the slowest call took 3, 10, 10 and 19 s, and none failed.
  But the four runs at 550 and 700 ms **failed:** in three the cluster was not healthy within a minute, with shards that had no leader, and the fourth ran out of time.
- An independent check took out `ba63706b` and `be4e26fe`, and their tests failed. The first one's still passed without the receiver's check alone, and has a step for that now. The sender's check, which that makes redundant, has no test of its own.

**The models.** The full `model/check` passed at `ba316b34`: 78 models hold, and all 137 with a rule removed break. Only `giveup.pml` came later. At `6b76bb8a` it holds, and breaks without each of its five rules.

**The planted bugs.** All 182 were hunted at `cbbe2b1c`, and all 207 at `41ec11aa`, by a script that plants them as `./test.sh planted` does, but with fewer seeds. [The fourth hunt](planted-bugs.md#a-fourth-hunt) has the results.

**Changed tests,** by someone who had made none of these changes. A verdict that names no fault is by reading.

| Test | Verdict |
|---|---|
| `TestADiskIsLostWhileAnotherNodeIsDown` | As strict. A failpoint holds the demotion off, so it never stages again, and a write that needs the demotion fails it. It fails if a restart counts as a reboot, and passes with 13 s added. It cannot see an early demotion, which fails `TestAConnectedMajorityDoesNotWait`. Chaos draws from one more failpoint. |
| `TestADeposedLeaderLetsADrainedNodeAcceptNoRevokedKey` | It was **looser**: its new case took the place of the old, and it passed with no barrier for an empty node. It now has both, and fails for either fault. |
| `TestWhichEmptyReplicasForgetTheirVectors`, and the plant `give-up-is-not-contested` | **Looser,** since the simulation and the model no longer need that rule. The test passed if the replica never said that a word is disputed, and now fails. No test was seen to hold the other side, where the replica that was given up contests the word. |
| `TestANodeIsNotAwaitedForAReplicaThatIsKnownToHaveGone`, `TestAnOldDiskTakesNoKeysFromANodeThatItKnowsToBeGivenUp` | Stricter. The first fails without either of its rules, and the second without the receiver's check. |
| `TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved` | Stricter: no error is dropped, and every holder must have the live writes. Its former order, with the live disks 12 s late, is not among those that it draws. |
| `TestAnEmptiedReplicaRefusesNobodyBecauseOfAnOldDisk`, `TestAnEmptiedReplicaHoldsUpNoRestore`, `relayAbandonedVector` | As strict. Their **staging** changed, since a stale replica now waits for its view, and each fails without its fix. The last had passed without it for a while. |
| `TestAnIntactReplicaOfAnAbandonedHistoryIsNotHeeded` | Two more seeds, and it catches its plant. |
| `setAllBack` | Its **timing** changed after seed 7013098 failed. The test was wrong to restore in no time, before answers that had been sent arrived. No check changed. |
| The simulation's operator | **Looser,** as the rule is: a stale replica of the catalog may wait for a dark node, on the same terms as one in doubt. |
| The restore fuzzer's operator | **Looser** after seeds failed. It excuses that wait even beside a current majority, which is a known issue and no fix. It passes over a running replica that is stale, and counts no member that is given up towards a majority. What a shard must keep is unchanged. |
| `TestAGiveUpDuringAMoveRisksWhatEitherGroupHolds` | Stricter: three give-ups no longer pass for safe, and two new cases hold what still is. |
| `TestChangeIsUnknownOnlyIfANodeMayHaveIt`, Python's `losing_replies` | As strict. A change that was sent is still unknown, and the same replies are lost. |
| The tests of long cookies, of a store's remains, of a former holder and of a stale catalog; the helpers in `gap_test.go`; the refitted plants | Stricter or the same. |

Six tests that had become looser were tightened, each until it failed for a fault that was put in. `TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored` fails without its fix again.
Its staging went wrong at 4 of 14 other seeds and then at 1 of 20, where a machine that was not restored had a replica, and now passes those that it stages.
`TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` **failed** in 7 of 75 runs at `875b91d0`, with ten or more at once. In three [the cluster forked](../bugs/bug-dropped-catalog-begins-an-era.md). In four the returning nodes never caught up with the catalog, which was **not traced**.
With the fix its first half passed 108 times of 108, six or twelve at once, on a machine that was by then less busy.

**The remaining changed tests,** from `48a42bb7` to `f930ebfd`, in a second check, which was independent of their writing. A verdict that names no fault is by reading.

| Test | Verdict |
|---|---|
| `TestALaterBackupOfAReplicaThatNoRestartNamesIsStale`, `TestAVoterRebootsBesideADeadMoverOfAJointGroup` | Stricter. The first catches its plant, and the second notices a joint group that spares an answer. |
| `TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored` | Stricter, though it stages fewer placements. All three of its seeds fail without the fix. |
| `TestTheGroupOfANodeThatIsGivenUpIsForgotten`, `TestAnEmptyReplicaTakesTheHistoryThatFollowsItsPlan` | Stricter. Each fails for at least three faults. |
| `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` | Stricter. It fails if a start deletes some of them. |
| `TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials` | Stricter. It fails if a drained node is not named. |
| `TestALastCopyOfTheCatalogDoesNotWithdrawForAnOldGiveUp` | As strict. Its staging follows the new rule, and it fails without either half of that. |
| The former test of a give-up under a revoked certificate | **Looser** in its early case, which now also takes a node that drops the word and keeps its store. Stricter in demanding health, and the majority's stores. Both cases failed, in one run, when such an era was heeded. |
| The former test of restores that stall | **Looser:** seed 810282 was dropped without a fix, so that stall has no test. Any error passes for the other two, which do still stall. |
| The two simulated operators | **Looser,** as said above. The fuzzer's excuses a stale replica's wait in any shard, and not only in the catalog. |
| The five plants that now name a test | They hold their rules, but no longer show that schedules would find the bug. |
| `TestATablesMajorityThatWasGivenUpServesNobody`; the other changed tests and helpers | Stricter or the same. |

**The plants again.** All 213 build at `85860781`. The 84 that name a test were hunted there, and 49 of them again at `f930ebfd`. The others were not hunted.
- `give-up-from-beyond-the-view-is-told` and `dropped-given-up-disk-condemns` **passed** their simulations, the second only at the later commit. Each now names a new unit test, written during this check, which has had no independent check itself.
- `damaged-holder-is-dispensable` and `lost-state-had-nothing` failed their test with "has lost commands", which their files did not expect, so the hunt called them not caught.

**`TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved` fails at other seeds** than its own: 2 of 30 at `31467a09`, and 9 of 60 at `41ec11aa`. In the two, the disks are each stale to the other, so the shard waits, as the rule says, and `status` names them.
A copy of the test that then gives the abandoned node up did so at 26 of 120 seeds, and lost no write. One more seed failed it for a new member that had yet to be filled. The nine were not traced.

### Each fix, taken out again

Somebody who wrote none of the fixes took them out, to see their tests fail. The 51 latest entries of the journal at `20a87c4e` were undone by hand, mostly part by part, and a sample of the parts of the largest.
For the 97 earlier ones that name a new Go test, each test ran at its own commit without that commit's product code. That failed a test of 69. The others did not build so, or had their fix in another commit, and were undone by hand.
**Each of these entries that has a fix has a test that was seen to fail,** also the six on disks and the backlog's. Eight earlier ones name no such test and were left out, among them bugs 1 and 3 and two of Python's. The fixes made after `20a87c4e` were left out too, but for the rule on former holders.

These parts **survived** the tests that their entries name. Each has a test now that fails without it, most of them in `replica` and `rejoin`.

| Rule | What could be taken out |
|---|---|
| Joint groups | The old voters' majority for rounds and leases, and after a restart. The spare answer: the scenarios took a bare `sealed` for a process, so none of six had a sealed group. |
| `Deleted` | All four guards: the latest plan, every answer, no damage, and a vote |
| `Passed`, `NamesAnotherCopy` | That a current disk's uncommitted tail does not count, nor a restart that it has logged; the use of the latter |
| Former holders | That empty replicas wait; that a shard begins anew only by the latest plan; a group that still lists the removed member; that a leader ends the wait for a newer group |
| Mending | The equal vector |
| Keeping | The shelving of a given-up replica, whose test now finds it stale first; keeping damaged files for one that leaves, is shelved or goes on alone |
| Discards | That the follower's log ends before the proof; that none is allowed in a dispute |
| Demotion, leases | The seal; that nothing is sent meanwhile; both rules on late votes |
| Others | An earlier give-up names nobody; an unlisted replica asks its own voters; the report of an empty replica; five queues that forget ended requests |

An index shard's queue of early requests and the limit on a client's dial had no test at all, and have one now.
`TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored` failed without its fix at `20a87c4e`, and no longer a few commits later, so a unit test holds that rule too. Bug 34's first fix had become redundant, and is gone.
Eighteen new planted bugs were all caught, 17 of them by the test that they name. The [model of uneven backups](../recovery/restore-models.md#backups-of-uneven-age-and-holes) broke the rule four times.

### What these fixes cost in speed

`ledgerline bench steady --rate R --duration 15s` on an idle machine of 32 cores, three runs of each commit in turn. These are medians, with their ranges. No answer was wrong.

| Rate | Commit | CPU, µs a call | Login p99, ms | Write p99, ms |
|--:|---|--:|--:|--:|
| 12,000 | `9fffcf1` | 430 (428–453) | 1.8 (1.7–3.8) | 12.0 (11.6–18.8) |
| 12,000 | `cad6634` | 437 (434–446) | 1.9 (1.7–2.3) | 11.9 (11.9–12.7) |
| 50,000 | `9fffcf1` | 177 (175–178) | 7.0 (4.3–12.1) | 36 (19–56) |
| 50,000 | `cad6634` | 181 (181–183) | 5.1 (4.5–5.5) | 23 (20–29) |

So a call takes about 2% more CPU, and any change of latency is within the noise. At 50,000, two runs of the old code and one of the new broke a limit of latency.

The same after the second batch of fixes:

| Rate | Commit | CPU, µs a call | Login p99, ms | Write p99, ms |
|--:|---|--:|--:|--:|
| 12,000 | `9fffcf1` | 416 (404–451) | 1.5 (1.5–2.5) | 11.2 (10.9–14.5) |
| 12,000 | `aa62e78f` | 442 (425–442) | 1.7 (1.7–1.7) | 12.2 (11.8–12.3) |
| 50,000 | `9fffcf1` | 175 (174–188) | 3.9 (3.8–6.2) | 19 (18–27) |
| 50,000 | `aa62e78f` | 183 (182–184) | 4.8 (4.5–5.1) | 23 (22–23) |

The old code's first run was disturbed by its host, and is the top of each range. By the other two, a call now takes 5 to 8% more CPU, and the tails are a tenth to a quarter longer.

The same after the third batch. The host was busy throughout, so the ranges overlap, and this shows only that nothing large has changed. At 50,000, one run of the new code had 64 sign-ups refused as `overloaded`.

| Rate | Commit | CPU, µs a call | Login p99, ms | Write p99, ms |
|--:|---|--:|--:|--:|
| 12,000 | `9fffcf1` | 482 (472–513) | 4.1 (3.3–4.5) | 23 (20–24) |
| 12,000 | `33e94de0` | 484 (452–511) | 3.4 (2.4–9.2) | 19 (13–54) |
| 50,000 | `9fffcf1` | 208 (200–223) | 15 (7.4–22) | 87 (46–134) |
| 50,000 | `33e94de0` | 214 (214–215) | 15 (12–15) | 96 (75–99) |

And after the last of these fixes, with runs of 10 s on a third of the data. At 50,000 one run of each commit broke a limit of latency.

| Rate | Commit | CPU, µs a call | Login p99, ms | Write p99, ms |
|--:|---|--:|--:|--:|
| 12,000 | `9fffcf1` | 422 (421–447) | 1.6 (1.5–1.9) | 11.8 (10.7–13.7) |
| 12,000 | `f930ebfd` | 451 (436–454) | 1.7 (1.6–1.8) | 12.7 (12.1–13.0) |
| 50,000 | `9fffcf1` | 182 (180–199) | 5.0 (5.0–6.1) | 24 (23–32) |
| 50,000 | `f930ebfd` | 185 (181–187) | 5.1 (4.7–5.3) | 24 (21–27) |

After a power cut of three nodes, 24 puts to a table of six shards had all succeeded in 0.26 s (0.26–0.27) at `9fffcf1`, and in 2.55 s (2.50–2.66) at `f930ebfd`. That is the canvass.

## The features of data format 4, from outside

Whoever ran these wrote none of the store. No run showed a lost write or a wrong answer of the store's. They found two things.

**A status could panic the catalog's leader.** It happened three times, at loads of 200 to 480 on 32 cores. `look.census` deleted from a slice of reports that an earlier census shared, and then read that census.
By the code, that takes a change of the catalog between the roll call and the answer. `6b9860a0` mends it, with a test, and it has not been seen since.

**Ten seconds of very quick restarts count as a long absence.** The reproduction `flapping_leader_rebuilds_index` restarts a shard's leader 270 times while the catalog is down, and could no longer be staged.
The first guess was the machine's load, and it was wrong: side by side, `07279f2b` made 270 elections in 59 s, and `1377f13e` made 89 in 150 s. Each process lives about 0.7 s, and a life of under a second
[could fall between two probes of a give-up](../../internal/replication/absence/absence.go). So all three nodes ask the catalog, and their shard waits for it. That is meant, but the manual did not say so.
A copy of the script that only adds `--long-absence 10m` passed at `1377f13e`, with 270 elections in 61 s.

### The saved check and the reproductions

| Commit | Run | Result |
|---|---|---|
| `34dc89b7` | 127 reproductions | 125 passed, and none failed. Two **could not be staged**: the one above, and `late_snapshot_answer_crashes_the_follower`, as ever since its fix. |
| `dffb5ad6` | Seed 270901, 33 plans, 1,318,455 calls | 30 held, and 3 **broke**, at a load of 230 to 480. `fork` and `stand-in` met the panic. In `restore-uneven` three pages reported just over 2 s of lag before any fault. The nodes were then taking detours around sound links, which points to the load. |
| `1377f13e` | Seed 270901, those 3 plans | held, with the panic mended and at a load of under 100 |
| `7e831c79` | Seed 270902, 12 plans, 705,695 calls | held. Those 3 were among them. The other 21 were not run, for lack of time. |

### The new check

[test/outside](../../test/outside/README.md) holds [the promises](../../test/outside/promises.md) that the saved check does not know. A run has 20,000 to 70,000 calls, each with all its tries or pages.
Seeds marked L ran with `--losses`, and those marked U began on `07279f2b`. Cuts and flurries of faults came with `dffb5ad6`.

| Commit | Held | Failed |
|---|---|---|
| `dd41032e` | | 6, by the check's errors. It sent refused first tries again, and took the refusal for final, which the API promises only of a retry. It also let no row of a local index move between pages, and misread `backup verify`. |
| `9ef4cfb4` | 8, 101, 103 | 12 U and 100 U: the check took a delete for a claim of an email. Both hold when judged again. 7: a paused node died of a SIGHUP when the runner's shell ended. A first run of 8 was stopped, and 7 and 12 were helped on by hand, since the check kept repeating a restore that had finished. |
| `1338bfe7` | 42 L, 104, 105, 107 | 44 L: the same SIGHUP, to two nodes. The run then ended with writes in doubt. |
| `0a7fbc32` | 108, 109, 111, 226 L to 228 L | 225 L: one write got `index_not_ready` during a rebuild after a give-up. The manual allows that, and now so does the check. |
| `dffb5ad6` | 113, 115, 119, 229 L, 230 L | 112 and 116 were not judged: the check took another run's port. |
| `95081d96` | 117, 121, 231 L to 234 L | **123 met the panic.** 120 U was not judged, for that port. |
| `339f7b23` | 124, 125, 127, 235 L, 236 L | |
| `7e831c79` | 300 U, 301 L, 303 | |

To try the check itself, five of the simulation's planted bugs were built into real nodes, for one run of `--for 30s` each. It caught `feed-child-lacks-changes`, `child-lacks-results`,
`child-lacks-local-entries` and, with `--losses`, `feed-ignores-timelines`. It **missed** `expiry-without-condition`, so it says little about a renewal that races with its expiry.

### After the last fixes

The product's code did not change after `a450de87`. These runs were made by someone who wrote part of it.

| Commit | Run | Result |
|---|---|---|
| `a450de87` | 127 reproductions | 125 passed, and none failed. The same two could not be staged. |
| `a450de87` | The saved check, seed 270903, 33 plans | 32 held. **`members` broke:** a paused node died of a SIGHUP, 0.3 s after the shell that had started the check ended, as in the new check's seeds 7 and 44. Run again in the foreground, it held. |
| `1377f13e` | 3,000 schedules from 2,710,000 | One **failed**, by the simulation's error. |
| `036c7409` | 20,000 schedules from 2,720,000 | [Four **failed**](../bugs/seeds-of-format-4.md), all in long outages of an index shard, and none by a wrong answer. |
| `0a7fbc32` | `test.sh`, at a load of up to 290 | **Failed** in 16 tests. Two met the panic, and four were out of date or had broken links. One read the real clock. The rest ran out of time or were refused for overload, and were not traced one by one. |
| `0b600431` | `.ci/run` with 20 schedules, at a load of up to 160 | **Failed:** links, a planted bug that no longer fitted, and DynamoDB's largest items. |
| `9a5946da` | `.ci/run`, at a load of about 60, in 15 minutes | Every test passed. Lint **failed**, for the `go.sum` of `bench/peers`. |

Two tests were changed after that, and nobody else has checked them. DynamoDB's largest items now run on nodes without the race detector, with the same items and assertions.
The planted bug `expiry-covers-all-earlier-times` still fails its test, but with another message, which it now also accepts.

The planted bugs were hunted only in part, each by the owner of its area. `shadow-has-the-name` was not caught before its hunt was stopped, and nor was one of `shadow-keeps-no-claims` and `shadow-ready-too-early`.

### What the features cost

`ledgerline bench sweep --rates 12000,50000 --duration 12s --clients 64` on an idle machine of 32 cores, three runs of each commit in turn. No answer was wrong.

| | `07279f2b` | `d0d91156` |
|---|--:|--:|
| The slower lookup's p99 at 12,000 a second, ms | 2.32, 1.61, 1.77 | 1.73, 1.76, 1.64 |
| At 50,000 | 5.54, 4.96, 4.64 | 4.93, 4.96, 4.54 |
| The slowest write's p99 at 50,000, ms | 25.9, 21.5, 21.8 | 22.5, 23.7, 20.7 |
| Server CPU at 12,000, µs an operation | 458, 430, 454 | 435, 441, 425 |
| At 50,000 | 192, 184, 184 | 184, 185, 182 |

Just after the merge, `2ffeca2c` took 203, 210 and 217 µs at 40,000 a second, against 231, 206 and 200.

## Transactions and the new data path, from outside

Whoever ran these wrote none of the store before. They found a wrong answer, a break with the last release, and a hole in the check.

**A transactional get showed two instants.** It returned one counter as 779 and another as 768. But the write of 780 was acknowledged 40 ms before a plain get still saw 766.
The get had latched the first counter, and then waited in the second one's line while the first one's table was being split. A fence waits only for prepared branches, so the parent kept the latch and confirmed it, while its child took writes.
The first guesses were a stale cache and a barrier that answers twice. The model had missed it by letting a parent forget its latches at a split. A fenced or dropped shard now confirms nothing.
`TestATransactionalGetBeginsAgainIfAShardIsSplitUnderIt` failed without that, and the model breaks with `NO_FENCE_FOR_READERS`. It showed once in 21 runs, in one whose planted bug concerns only feeds.

**The answer to a `NativeHello` was no longer empty,** as the last release's documents promise. It had the number of lanes, which two reproductions took for a refusal.
Only a hello that names a shard now gets that (`TestOnlyAHelloThatNamesAShardIsToldOfLanes`).

**test/outside had never staged a plain crash** unless its `--dir` was on a tmpfs. Its run directories were on disk, where a node keeps no marker, so each kill counted as a reboot. A run now refuses to begin so.

### The runs

The load was 100 to 900 on 32 cores. U began on `07279f2b`, L ran with `--losses`, and T had ten nodes. Several drew from a few faults only.

| Commit | Run | Result |
|---|---|---|
| `f3d403f3` | The saved check, seed 270911, 33 plans, 1,690,275 calls | held |
| `485d6cf6` | 127 reproductions | 121 passed. 4 **failed**: two for the hello, and the two below. The same two as before **could not be staged**. |
| `f3d403f3` | test/outside without markers: 400, 406 | held |
| `485d6cf6` | The same: 401, 402 U, 404 T | held |
| `91913c72` | The same: 410 L, 411 | held. 409 U **could not be staged**, since the check gave the old program new flags. |
| `91913c72` | With markers: 409 U, 412 U, 413, 416 | held |
| `7bf2bc4a` | With markers: 417 L, 419 T | held |
| `485d6cf6` | 492, with `txn-feed-past-the-horizon` planted | **Broke `serial`,** by the get above. The planted bug was missed. |
| `3406b75f` | 420, with the get mended | held |
| `41d7e8d8` | 421 U, and the two reproductions of the hello | held, and passed |

Other bugs were planted in real nodes for runs of 30 to 60 s. The check caught `txn-two-commit-times` (456) and `refusal-rests-on-a-proposal` (480).
It missed `txn-read-past-a-prepare` (450), and caught it once transactions had more readers (462). It **missed** `txn-latches-not-restored` twice (468, 486), and `txn-login-between-two-owners` (474).

**`newcomer_calls_as_the_restored_catalog_goes_on`** failed because a new table did not serve in time. Two other clusters took almost no writes in those seconds.
It failed once more in 46 further rounds, again while four other clusters stood still. Nine copies, three on `a1792f80`, then passed 137 rounds and all stalled within the same 35 s. So it was the machine.
In such a stall the leaders of new shards come and go, on both commits.

**`slow_rebuild_never_ends`** failed at a load of about 600: the rebuild began again four times in 100 s. Side by side, `a1792f80`, `485d6cf6` and `7bf2bc4a` then each passed in 48 s.
The failed run kept no node logs, so that it was the machine is likely, and not shown.

### Tests that others had changed

| Test | Was it wrong? | Is it as strict? |
|---|---|---|
| `TestAWriteWaitsForOneLeaseThoughItsShardIsHandedOver` | It was an expected failure, whose bug is mended. | Stricter: it needs no seed. Before the fix it fails, with 3.6 and 4.6 s. |
| `TestASoleVoterThatWasLongAbsentWaitsForTheCatalog` | Yes: two shuffles could overlap. | Yes. It still catches its planted bug. |
| Four scenarios that now use `succeedsWithoutItsPush` | The protocol changed, and they hold the message that it now needs. | As to pages, yes. In time it is **looser**, 85 ms for 10, which still shows that no lease is waited out. A new test holds the usual path to 10 ms. |
| The two tests of marks that now also hold the acknowledgement | The protocol changed. | Yes. `restored-index-reuses-term` is still caught. |
| The scenarios that count `results` | No, the layout changed. | Yes. They count both kinds of row, and the report. |
| `lostGiveUp.demand` | Yes: a replica that is joining has no writes yet. | Yes, it asks the same of every holder. Two planted bugs that rest on these tests are still caught. |
| The simulation's operator | No, it changed with tie-breaks. | Stricter where a tie can be broken. **Looser** in one wait, for a demoted voter that may have counted since, which the design needs. |
| `TestAPairThatWasGivenUpDuringPlannedStopsAnswersNothing` | Yes: its stop was shorter than a node's wait for receipts. | Yes. 2.4 s is less than a real stop allows, and no assertion changed. |
| The saved check's `disks` (a patch that was read, and neither applied nor run) | Yes: it demands healing where the documents say that a shard waits. | **Looser** in those rounds: any wait that names the node passes. Its new plan demands the wait. |
| pebblekv: the two tests of the queue of commits | Their queue has gone. | `buffer_test.go` also compares values, snapshots and crashes. It bounds bytes, and bounds the number of runs only after merging. |
| pebblekv: the tests of holes | Their layer changed. | Stricter: 1,312 steps for 17,184, in two orders. But they now count our iterator's steps, and not Pebble's. |
| pebblekv: the two tests of level 0, and `TestAQuietEngineFlushesUnasked` | A flush is now an ingestion. | Yes, with the same expectations. The last fails if the timed flush is taken out. |

## The check of `067629a`

Made on `067629a` by someone who had not written the features, after listing the promises afresh. **No run gave a wrong answer or lost a write,
and every cluster healed by itself.** Two tests failed for reasons of their own, given below.

| What ran | Calls | Faults | Result |
|---|--:|--:|---|
| 12 machines in three zones, 420 s, seed 12301 | 533,286 | 15 | passed |
| Chaos, 26 runs (8 with 300 shards), 78 minutes: 22 new seeds from 12001 to 12114, and 2108, 4107, 9112 and 9523 | 2,967,282 | 1,128 | passed |
| 102,000 schedules from seed 12,000,001, with 65,948 old disks | 77 million | 1,579,059 | one **failed**, by the test's error |
| The 38 planted bugs; `model/check` | | | All were caught. 17 models hold, and all 62 with a rule removed break. |
| The Go tests that this page names, without the race detector | | | passed, but for one that **failed** to get a port |

The twelve machines went through power loss (one, two zones, all), partitions (a zone, one way, the clients from two machines, one machine from two others, a zone that
healed in steps), packet loss, a slow disk, clocks that jumped by an hour, a frozen zone, an old disk, an emptied disk and a replaced machine.

**The schedule,** 12,054,758, demanded an answer to every call while one link was cut. Its change log held 4 KiB, an index fell off it between two fetches, and queries
got `index_not_ready` during the rebuild, as promised. The test now allows that one error, with that log only. That is looser, and was reviewed by someone who had not made the change. Its 34,000 schedules were then run again, and passed.

**The port.** `TestAMajorityThatForgotDeniesNothing` failed 3 times in 53, on machines that give outgoing connections ports from 16384 up, where local clusters draw theirs up to 29998.
Twice a node could not listen; the third message was not kept. With ports below 16384 it passed 17 times of 17, and on a machine with the usual range 60 times of 60. Linux starts at 32768 by default.

**What this does not show.** A seed fixes the order of faults but not all their targets, so 9523 need not meet its old disk again; the three scripted tests of old copies do.
The hole that `model/moves.pml` found is held by that model alone. Just before this check, a simulation that loses several disks in turn found
[two ways to lose acknowledged writes](../bugs/how-they-were-found.md#found-by-the-simulation) that every earlier check had missed. Both are fixed.

## A reading of `3ee75bed`

[An attack on transactions and the new data path](attack-data-path.md) has its runs, the failed ones too, and its four finds.
[An attack on HTTP on the loops and on primaries](attack-loops-and-primaries.md) likewise has its runs, and two finds.

## A reading of `f650b484`

It covered the product's code since `1ed7a5ee`, less the catalog's placement, and found [four bugs](../bugs/bug-new-data-path.md).
The runs had three real processes on a busy machine. Their drivers were not kept.

| Commit | What ran | Result |
|---|---|---|
| `61648073` | 2, 4, 12 and 32 callers put to one shard, for 8 s each | No error. The lane that spins showed only on a scripted host. |
| `61648073` | A transaction of 100 records with 256 unique elements each, twice, on nodes of 256 MiB | **failed**: up to 1.4 GB on a node, and a stall of 5 s each time. No answer was wrong. |
| `ffda752a` | The same, and then 32 callers with single writes of such records | Refused as too large. No node passed 200 MB. |
| `ffda752a` | An import of 200,000 lines with repeated keys, under two indexes over lists, stopped four times, with three kills, a pause and resharding. Then export, `verify`, duplicates and 90 walks both ways, held to a model. Then all four again after a backup and a restore. | held |
| `4c502943` | Three hot counters with 6, 40 and 500 callers, by single writes, bulk writes and transactions, under indexes over lists. 7 kills and pauses, and resharding. | **failed**: 430 wrong results with 40 callers, from a split that lost index changes. The one with 500 could not be judged: it was off by one from the start, most likely since a write of the driver's that was meant to fail its condition passed it. |
| `f19cba5b` | The same with that condition mended, 8 faults, and an earlier resharding into more shards | held: 258,170 increments, each counted once, and 145,041 pages |
| `f19cba5b` beside `07279f2b` | The main job at 2,000 a second for 35 s, while nodes went forward, back and forward again. Beside it imports, exports, and a unique build that failed. | No wrong answer and no error in the main job, and its audit passed |
| `f19cba5b`, with every push gathered | 400 schedules | **no result**: the run reached its limit of 9 minutes, at idle priority under a load of up to 220 |
| `e944e30d` | 150 schedules | passed. The simulation's other tests were stopped after 110 s. |
| `1431c488` | Planted `each-only-first-marked`, `invalidation-not-waited-out` and `fence-overtakes-gathered-changes` | All were caught, the first two by the changed oracle of leases. |

**Changed tests.** The checker had begun to tally a transaction's checks with updates. A store that refused every
transaction with a check would then have passed. So checks have their own tally again, which is judged once there are 30.

## The tally

The earlier `ledgerline chaos` runs on one machine, failed ones included, but not the short ones in the tests or those made to try a feature out. Nearly all
took 3 minutes, on a machine busy with other work. The small runs have 3 to 5 nodes and 6 to 30 base shards, and some of them draw
from fewer kinds of fault. A failpoint counts as a fault when it is armed, though not every one is reached; they are about a sixth.

| Commit | Seeds | Runs (with 300 shards) | Minutes | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| `ed306ad` | 9112, and new ones from 9518 to 9823 | 12 (4) | 36 | 1,353,613 | 594 | passed |
| `ed306ad` | 9523 | 1 (0) | 3 | 74,879 | 46 | **failed**: no wrong answer, but a very old disk never rejoined; since fixed |
| `401eaaa` | 2108, 4107, and 20 from 9001 to 9401 | 22 (8) | 65 | 2,325,797 | 1,071 | passed; one with the race detector |
| `401eaaa` | 9112 | 1 (0) | 3 | 71,748 | 47 | **failed**: no wrong answer, but three shards waited for a disk that had been emptied; since fixed |
| `f727c76` | 6007 | 1 (1) | 3 | 147,409 | 48 | passed |
| `71ee0b2` to `e435359` | 2108, 4107, 6001–6017 but 6007 | 18 (6) | 54 | 1,832,625 | 882 | passed; the first with pledges |
| `39569ab` | 6007 | 1 (1) | 3 | 92,945 | 45 | **failed**: no wrong answer, but a build took over 3 minutes; since fixed |
| `d63d902` | 2108, 4107, 5001, 5002, 5101, 5102 | 6 (2) | 18 | 492,778 | 317 | passed |
| `b750681` | 4001–4008, 4100–4111, but the four below | 16 (5) | 48 | 872,564 | 794 | passed |
| `b750681` | 4107 | 1 (0) | 3 | 69,443 | 43 | **failed**: no wrong answer, but a cut-off witness again let an old disk in, and an index shard lost committed entries and did not heal |
| `b750681` | 4001, 4003, 4007 | 3 (3) | 9 | 108,739 | 138 | **failed**: no wrong answer, and the audit passed, but a build took over 3 minutes, and ended only once the faults had. 20 runs shared 32 cores |
| `adbb722` | 2108, 3001–3008, 3101–3111 | 20 (8) | 60 | 1,407,902 | 1,060 | passed |
| `58f8504` | 2001–2010, 2101–2110 but 2108 | 19 (10) | 57 | 1,312,497 | 1,001 | passed |
| `58f8504` | 2108 | 1 (0) | 3 | 71,805 | 45 | **failed**: writes lost to an old disk that a cut-off witness vouched for; since fixed |
| `3be44ac` | 1001–1003, 1008–1010, 1015–1017, 1101–1103 | 12 (9) | 36 | 1,086,282 | 591 | passed |
| ten earlier ones | from 101 to 400 | 36 (15) | 104 | 3,920,654 | 1,880 | passed; one with the race detector |
| earlier | 102, 103, 105, 106, 202, 205, 211, 214 | 8 (7) | 19 | 755,933 | 347 | **failed**: four on a retry refused at the door, and one on a unique rebuild, both since fixed; that one and the last three answered too little, with [a change log of a few KiB](checker.md) |

Two of these runs lost committed data through a rule that pledges have since [replaced](../recovery/restart-rule.md).
[journal/bugs/how-they-were-found.md](../bugs/how-they-were-found.md) describes each bug, and names the test that holds it.

**The simulation** ran 150,000 schedules on pledges, each with one lost disk at most. None broke one of the six promises. Three did not settle, each
for another reason, since fixed. In 22 a write waited too long for a dead index shard: that showed one bug, and then an error in the test. Another 142,000 at `401eaaa` and `ed306ad` showed only one more such error.

**On 12 real machines** the checker found no violation in 732,742 calls (935e01b, seed 1201), 506,020 (91c0ce4, seed 1202), 399,153 (9336b6c, seed 1203) and 507,795 (401eaaa, seed 9301). Each run had
power loss of one machine, of two zones and of all; partitions, also one way; packet loss; slow disks; clocks that jumped by an hour; a
replaced machine; and an emptied disk. See [journal/cluster/scale.md](../cluster/scale.md).

**A bad week on 300 processes** (46063164, 32 otherwise quiet cores, one run) passed all six events. All calls were served 2 s after a zone lost power, 4 s after a zone rebooted
while three other machines died, and 9 s after a power cut. With three machines dark after a cut, 88% were served after 12 s, and all 4 s after their give-up. An idle node took 2.2% of a core.
Three earlier runs, on a machine with a load of 300 to 900, had passed three, four and three events.

**The race tests under a load of 300 to 570** (485d6cf6) failed eleven times: nine by refusals for overload, lag or missed progress, and two by bugs that were then fixed. At 2ef21af4, under a load of 120 to 240, all passed.

**All checks at f22cf018,** on an idle machine, failed twice. One test of the engine had a race on its own list. And a quiet table was never merged, in 8 of 30 repeats:
each node's readiness probe counted as a shard's load, which came to one a second, and the test's low limit asks for none. Probes no longer count.

## Lists, backward pages, duplicates and imports, from outside

The runner wrote none of the product. The load was 30 to 230 on 32 cores. The runs of test/outside were short, with `--for` at 25 to 120 s.
Its new rules have been tried on doctored histories, but not on bugs planted in real nodes.

| Commit | Run | Result |
|---|---|---|
| `8c8f0e23` | The saved check, seed 270921, 33 plans, 1,418,135 calls | held |
| `8c8f0e23` | The reproductions | **Stopped** when 88 had passed, and none had failed. `late_snapshot_answer_crashes_the_follower` could not be staged, as ever since its fix. Nor could those in `mended` after the first: under a nested `TMPDIR` their wrapper takes all clusters for one, and runs `init` only once. |
| `8c8f0e23` | test/outside 931, 38,762 calls | held |
| `8c8f0e23` | 932, 105,570 calls | **Broke `included`** once, by the error of the check that is told below. It was not run again. |
| `00a14b62` | 933, 142,656 calls; and 936, begun on `07279f2b`, 106,359 calls | held |
| `00a14b62` | 940, with `--losses` | held |

**Seed 932.** A client incremented a shared counter to 643, and queried with that write's token. Another client's increment to 644 had been acknowledged 5 ms before the query.
The row showed the first write, with a lag of 400 ms, which the promises allow. The new rule had taken a token to cover every earlier write of its record, which is so only
where the record has one writer. Since `680df033` it demands the token's own write or a later one. The rule `global` still makes that assumption, and could raise the same false alarm.

## The whole suite, after lists, bulk writes and the runs on machines

| Commit | Run | Result |
|---|---|---|
| `aa47d32d` | `.ci/run`, on 22 CPUs that other checks were using | **Failed.** Seed 678 ([a fast clock](../recovery/sick-nodes.md#a-fast-clock-beside-resting-peers)). Three fault tests [showed a rest as lag](../bugs/bug-a-rest-shown-as-lag.md). One of them also lacked progress, and the checker ran out of time on one of its keys. A test had an outdated limit. Two tests were refused as overloaded, and one missed its failpoint: we did not trace those three. |
| `b77b3013` | `./test.sh tests`, at a load of up to 110 | **Failed.** A rest was shown as lag. The test of the documents' commands ran a benchmark. One write beside a split was refused for a slow index, which we did not trace. |
| `bf19c8ea` | `.ci/run` | **Failed.** Seed 678 again, and a race between a test and its own fake, whose order the race detector could no longer see through gRPC's quiet calls. |
| `864a5d55` | `.ci/run`, on an idle machine | **Failed.** In the audit after unadopted copies, seven pages had no healthy lag. The three that were shown had an unknown one, and ended at one instant, as just after an election. We did not find that election or its cause. The suite's own load was 60 on 32 cores, so it now runs four packages at once, and not eight. That is no fix: a new index leader waits only 30 ms for its sources. |
| `aa47d32d` | 300 new schedules, from seed 3,000,000 | held |
| `aa47d32d` | The hunt for planted bugs, with at most 150 s for each | **Unfinished.** Of 378 it tried 291, and caught 254. It had no verdict on 25 in that time, and the other twelve are below. |

**Four planted bugs escaped** the tests that are aimed at them, and we have not traced why: `copy-answers-a-canvass`, `copy-decides`, `learners-backup-not-fetched` and `only-last-hidden-change-inherited`.
Five no longer compiled, which the ordinary test of their fit does not notice. We mended four, and schedules then caught each; `rebuilt-replica-forgets-its-history` is left.
`later-backup-not-rebuilt` was caught with another message, `feed-cut-not-logged` overflowed the stack, and the build of `follower-denies-owner` lost a cached file.

Two changes to safety rules have no model yet: [testimony past an unapplied definition](../bugs/bug-testimony-after-a-new-definition.md), and validating a unique build off the lane (b65a95dd).
`TestAJointGroupGoesBackToItsOldVoters` fails on about one other seed in forty, which is not traced.

## Schedules, planted bugs, models and fuzzing before the release

The load was 60 to 300 on 32 cores. The runner wrote the fixes below.

| Commit | Run | Result |
|---|---|---|
| From `4f2335ca` to `a7fa6843`, some with changes that were not yet committed | 5,200 schedules, from seed 4,000,000 | **Two failed,** and no answer was wrong: [4003320](../bugs/bug-claim-waits-for-the-given-up.md) did not settle, and in [4004814](../bugs/bug-era-behind-a-fence-panics.md) a node panicked. Both are fixed. |
| `7c655857` | 60 schedules, from seed 4,100,000 | held |
| Several, up to `a7fa6843` | All 389 planted bugs | The whole hunt **missed twelve,** and could not build the catalog's tests. After [mending](planted-bugs.md#a-fifth-hunt), each of those was caught in a later run. |
| `a7fa6843` | The full models | **Stopped** after 56 of 439 checks, which were all as expected |
| `0e122969` | 34 fuzz targets, for 30 s each | One found [a fault of `import`](planted-bugs.md#fuzzing). One ended with the fuzzer's own deadline, and no failing input. |
| `a7fa6843` | Five of them, for about a minute each | One **failed** in the test's own fake, which lacked a new method. |

## Several indexes, gRPC and the upgrade, from outside

The runner wrote none of the product. The load was 80 to 180 on 32 cores, and "spare CPUs" are ten that had little other work.
The runs of test/outside had `--for` at 40 to 120 s. [Another entry](check-of-several-indexes.md) traces the failures.

| Commit | Run | Result |
|---|---|---|
| `20796429` | The saved check, seed 270931, 33 plans, 1,394,288 calls | 24 held, and 9 **broke**. No write was lost, and no answer was wrong. `restore-uneven`, `restore-moved`, `restore-halves` and `damage` reported over 2 s of lag. `fork`, `two-reboots`, `reboot-early` and `links` did not serve within 20 s. In `twin`, which also reported such lag, the copy ended by itself and the cluster did not heal. |
| `20796429`, `07279f2b` | `two-reboots`, side by side | both held |
| `a7fa6843` | The other eight of those plans | 7 held, and `links` **broke** its 20 s again |
| `a7fa6843`, `07279f2b` | `links`, side by side on spare CPUs | both held |
| `9202bf00` | The reproductions | 125 of 127 passed, and none failed. `late_snapshot_answer_crashes_the_follower` and `flapping_leader_rebuilds_index` **could not be staged**, as before. The latter's copy passed at `a7fa6843`. |
| `20796429` | test/outside 950, 52,125 calls | held |
| `20796429` | 951, 53,814 calls | **Broke `heals`**, by an error of the check. It was not run again. |
| `20796429`, with `page-shows-hidden` planted | 952 and 956 | The first **missed** the bug, and the second caught it. |
| `a7fa6843` | 956, 957, 958 begun on `07279f2b`, and 960 with `--losses`: 257,103 calls | held |
| `598ae45b` | 962, on spare CPUs, 125,357 calls | held |
| `20796429` | An upgrade of three nodes from `07279f2b`, under that release's generator, recorder and example shop. Then its checker, its audit and its 26 Python tests. | **Failed**: the shop was refused as overloaded, and the old checker refused two documented changes. The audit and the Python tests passed. |
| `8b833e6a` | The same, with those two changes kept from the checker | **Failed**: the shop was refused as overloaded. All else held. |
| `a7fa6843` | The same, on spare CPUs | held, with no error in the shop or the main job |

## The last checks of 0.1.0

| Commit | Run | Result |
|---|---|---|
| `4f2335ca` | 900 idle nodes with 300 base shards, on one machine | They formed in 28 s and had their tables at 77 s. At rest a node took 1.26% of a core, which **misses** the goal of 1%. |
| `6d9b5984`'s code | `.ci/run` in a fresh clone, 17 minutes | One test **failed**, by a data race in its own fake (`slowCatalog`). It now has a lock. |
| `6d9b5984` | The saved check, seed 270931, on 20 CPUs beside the reproductions | All 33 plans held, with 55 promises. We had stopped a first start after half a minute, to measure something else. |
| `6d9b5984` | The reproductions | 125 of 127 passed, and none failed. The usual two **could not be staged**. |
| `6d9b5984` | test/outside 971, 974 with cuts alone, 975 with `--losses`, and 976 begun on `07279f2b`: 506,664 calls | held |
| `6d9b5984` | The upgrade under `07279f2b`'s generator and shop, then its audit, its 26 Python tests, and its checker on 33,915 calls | held. With the two random tables left in, that checker **objects** to 102 updates inside a map, which are now allowed, and so to the order of all 15 of their keys. We did not read each, and today's checker cannot read that release's record. |
| `6d9b5984` | The three scripts for fleets, with 90 nodes for the bad week | passed |
| `6d9b5984` | The bad week with 300 nodes | All six events passed. Just after its load, an idle node took 3.1% of a core. |
| `6d9b5984`'s code | A rolling reboot of 300 nodes, with three dead throughout, under four callers | No call failed. |
| `6d9b5984` | The bad week with 900 nodes | Its set-up **failed:** an index was not ready within 60 s. Not traced, and not run again. |
| `6d9b5984` | 1,600 schedules from seed 5,000,000, and 1,600 from 6,100,000 | [Two **failed**](../bugs/bug-two-last-seeds.md), and are open. |
| `c9211fee` | All 389 planted bugs | 388 were caught within a cap of 150 s of CPU, and `dropping-index-not-found` without the cap. |
| `c9211fee` | The full models | **Stopped** for lack of time after 194 of 439 checks, which were all as expected |
| `c9211fee` | `.ci/run` in a fresh clone | passed, in 16 minutes |
