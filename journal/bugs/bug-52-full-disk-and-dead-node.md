# Bug 52: with one node full and one dead, reads and deletes stopped (reads are fixed)

**How it showed.** One disk is too small for its shards, and its replicas are off the Raft log. Then a second node dies. The shards that it led elect the third, which cannot commit its first entry, and so served nothing (`full_disk_and_dead_node_stop_reads`).

**The cause.** That entry needs a second replica which holds all before it, and the full one has no room to.

**The fix.** Such a leader still has a majority's votes and rounds, and its log has all that is committed. It only does not know which of its last entries are. So after half a second it answers gets, scans and other shards' reads of every record that
those entries do not change, each after a round of its own (`replica/standstill.go`, `base/standstill.go`). A login needs only such a read. It logs and acknowledges nothing, so no write is at risk.
It refuses a record whose change is still hidden, and everything if those entries change the table, the group or a verdict, or if an era, a restart or a reconciliation is due.

**The tests.** `TestReadsGoOnWithOneDiskTooSmallAndOneNodeDead`, `TestAStandstillShowsNoRecordThatItsLastWritesMayHaveChanged`, `TestADeposedLeaderAtAStandstillAnswersNothing`, `TestWhatALeaderAtAStandstillReads`, two planted bugs, and `model/standstill.pml`.
On real processes under eight writers, 191 of 200 gets and logins were answered after the kill, all rightly. The other nine were `unavailable` until the disk had room.

An index shard at a standstill answers too (`query/standstill.go`). It fetches nothing, so it checks every row at its base shard, its `lag_ms` is null, and a token beyond its stored checkpoint gets `not_current`.
It denies a login unless an undecided claim or change bears on that value. `TestPagesAndDenialsGoOnWithOneDiskTooSmallAndOneNodeDead`, the four scenarios of `scenarios/standstill_test.go` and two more planted bugs hold that.
It has no model of its own. A changed copy of the code held index shards' first commits up by as much as 0.9 s, and began standstills at once. In 300 schedules those took 11,018 queries, and no check failed.

`status` advised giving the dead node up, since the full replica named it as the holder of its target. That ended the reads, and mended nothing. A replica that is catching up from a leader now names nobody,
and `status` names the real cause (`TestStatusAdvisesNoGiveUpThatWouldNotEndAStandstill`). An operator's last way out is to give up both nodes (`TestAStandstillEndsIfTheFullNodeIsGivenUpWithTheDeadOne`).

**The cost.** None outside a standstill. Nothing new is stored or sent.

**What is left.** Deletes and drops still wait. `TestDeletesGoOnWithOneDiskTooSmallAndOneNodeDead` is an expected failure.

| Option for those | Why not |
|---|---|
| The full replica acknowledges positions only, as a witness | A write would be acknowledged with one copy. |
| It keeps a log without a state, from the leader's applied entry on | Tried, in 30 lines: it took the leader's position for a snapshot, acknowledged and kept entries, and neither applied them nor campaigned. The delete then succeeded. But when the leader was lost and the dead node came back, the shard had no leader for good, even after a give-up: the only log with the delete could not lead, and refused its vote to the other. Today those two serve reads at once. Nor was that replica ever filled once it had room, while `status` counted it as healthy, so puts were acknowledged with one state. To mend both takes lending to a voter that is not recovering, and a snapshot that is installed under a log without dropping it. Those are new cases in elections, the restart rule and give-ups, where a mistake loses writes, so it was left out. `TestAStandstillAcknowledgesNothingThatOneLostDiskWouldTake` holds a later attempt to the first. |
| Refusing writes before the follower leaves the log | That was the first design, and made [one full disk worse than a dead node](../storage/full-disks.md). |

An attack found that reads stopped again if the follower had died, and the leader had logged a learner or a check that could not commit. Neither changes a majority, so a standstill now reads beside them
(`TestAStandstillReadsBesideALearnerAndACheckThatCannotCommit`).

They also stopped if the full node's process restarted, since a damaged replica recovered afresh at every start, and asked the dead node. A current disk now keeps the target that it has stored, if the voters that do not answer are down
(`TestAStandstillOutlastsRestartsOfTheFullNode`, and `TestAReplicaThatRestartsWhileCatchingUpKeepsItsTarget` with a planted bug).
It asks afresh if a voter is given up (`TestATargetThatWasKeptDoesNotOutlastItsHolder`), or if all have answered and none reaches that target. `model/restart.pml` has the rule under `-DRESUMES`, and found the stall that the second case ends. That costs a field in format 3.

After a reboot of either survivor the wait is right. If the leader's machine has rebooted, its disk may be an old copy, and only the dead node has the later writes. If the full one has, it may have forgotten a vote by which the dead node led a later term, or entries that the two committed.
Elsewhere a demotion ends that wait, but a standstill cannot commit one. `TestReadsAtAStandstillOutlastAReboot` is an expected failure.
