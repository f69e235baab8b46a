# What is left in recovery (open)

A trial is a change that we coded and ran, and did not keep. "Two histories" means that the running nodes have the same bytes
and hear the same in both.

## Losses

| Case | Attempt or proof | Expected failure |
|---|---|---|
| Disks from before an undrain or a join go on without that node | [A trial](bug-restore-from-before-an-undrain.md) saved the undrained node's writes, but stopped any cluster with a scrapped machine at its next power cut. For a new node there are two histories: this, and a power cut. | `TestSnapshotsWaitForANodeThatCameIntoUseSince` |
| Nodes that are given up behind a cut go on serving | A trial gave each node a lease: it began an absence once the catalog had been silent for some nine seconds. The pair stopped. So did a pair whose other nodes were merely dead, which is promised to serve. These are [two histories](../recovery/long-absence.md#what-is-left). | `TestAPairThatWasGivenUpBehindACutStopsServing` |
| A give-up misses a node that runs for an instant | A restarted pair [no longer serves in that instant](bug-writes-between-two-probes.md). To notice it would take probes without any gap. | `TestAGiveUpNoticesANodeThatRunsOnlyBetweenTwoProbes` |
| An adopted old backup gives up the live nodes, and outranks them | [A trial](../testing/leads-recovery.md#an-old-backup-that-gives-up-the-live-nodes) kept the live side, and stopped the restored one where the operator was right. | `TestTheLiveClusterOutranksAnOldBackupThatGaveItUp` |
| Block-exact snapshots of a majority become the cluster | Two histories: this, and a power cut at the instant of the snapshots, which must heal unaided. | `TestAnOwnDiskKeepsItsWritesBesideSnapshotsThatWereStartedByMistake` |
| `init` begins a second cluster | Two histories: blank founders that nobody calls, and a first start. | `TestInitBeginsNoSecondClusterWhileTheFirstIsOutOfReach` |
| A machine's memory is set back | Two histories: this, and a pause. [A trial](../recovery/long-absence.md#the-options) took every long gap for a reboot, and a paused node beside a dead one then needed an operator. A hypervisor's generation id could tell the two apart. [It now does](../recovery/resumed-memory.md#asking-the-hypervisor), where a node can read one. | `TestAMachineWhoseMemoryWasRolledBackElectsNobody` |
| A cut-off node of format 3 takes a give-up under revoked credentials | That node runs only the old program, and hears from no new one. | Gone with [format 3](../storage/dropping-format-3.md) |

## Waits

Two rules of 0.1.0 that shortened such waits had lost writes. So we keep no new rule that lets a doubtful disk go on.

| Case | Attempt or proof | Expected failure |
|---|---|---|
| A reboot, or a demoted voter, beside a dead machine | [Two histories](../recovery/absent-voters.md#where-only-an-operator-can-help). The tie-break was the attempt, and [lost writes](bug-tie-break-for-an-old-disk.md). | `TestAConnectedMajorityDoesNotWait` |
| A power cut waits for a dark machine, even a given-up one whose place no other can take | Two histories: the disks may be snapshots from before it took writes. To go on [lost those](bug-restore-without-the-latest-node.md). | The same |
| Two long stops beside a dead member of the catalog | Two histories: it may have given them up, and taken writes before it died. | The same |
| A partner reboots, or most witnesses die, during a planned stop | [Two trials](bug-waits-of-a-planned-stop.md) failed, one with two leaders in a term. | `TestAMajorityServesBesideAPlannedStop` |
| A reboot beside the dead outgoing voter of a move | A trial spared that answer in a sealed group, and ended the wait. But `moves.pml`, which has no seal there, breaks with that rule. [Fixed since](bug-60-zone-lost-during-a-move.md), with that seal in the model. | None |
| Old replicas wait for a later one that they have given up (restore 810282) | In a trial its node answered that it had nothing, which ended the wait. But that lets two disks with 5 entries pass over a running one with 50. | `TestOldReplicasDoNotWaitForALaterOneThatTheyHaveGivenUp` |
| A table's last copy is still joining | It has never had a vote, so nothing bounds what it lacks. [Fixed since](bug-last-copy-is-a-learner.md), if it has been filled. | None |
| A split loses its parent at the cutover | Two histories, which the test plays: the parent took a last write, or none. | `TestChildrenServeThoughTheirParentIsLostAtTheCutover` |
| A stale disk that is over half full is not rebuilt | The only room is that of the shelved replica, which in the test is the last copy of a write. | `TestAStaleDiskOverHalfFullIsRebuiltUnaided` |
