# A backup of an abandoned history passed for a current disk

**How it showed.** All machines were restored to Monday and took new writes. Then one got Tuesday's backup. Beside a second reboot, a demotion, or another such disk, shards had no leader for good, or lost the new writes. An outside attack on [the restore rule](../recovery/restore-rule.md) found it.

**Cause.** The shard had used Tuesday's terms again, and the catalog had not changed in between, so no view showed the fork. The first remedy rebuilt such a disk only if all the others were current.

**Fix.** A leader logs a restart that names the disks which the shard went on from. Any other copy is stale (`rejoin/lineage.go`). A table's stale replica is shelved before it is rebuilt.
[A second attack](../testing/attack-restores.md) had intact disks emptied by the first form of this: by an abandoned history with more restarts than were remembered, and on the word of a replica that had itself been emptied. A replica that only the abandoned history had had did the same, since no live restart named it. Now 256 are remembered, such a word counts for nothing, and a replica that is not named is stale if it has a restart which the other lacks.

**Tests.** `TestWhichDisksAreStale`, `TestAnAbandonedHistoryOfManyRestartsSupersedesNobody`, `TestAnEmptiedReplicaCondemnsNobody`, `TestAnEmptiedReplicaRefusesNobodyBecauseOfAnOldDisk`, `TestAStaleReplicaKeepsWhatItGivesUp`, `TestAnEmptiedReplicaPassesNoAbandonedHistoryOn`, the schedules of `returnLaterBackup`, and the planted bug `later-backup-not-rebuilt`.

**Cost.** One entry in each shard for every two reboots. A backup from before such a reboot of its machine is rebuilt whole, instead of catching up, and its shelved copy takes room until the directory is emptied. So a stale disk that is over half full cannot be rebuilt unaided: the copy may be the only one of some writes, and only an operator can say that those are not wanted. `status` names such a node and the ways out (`TestStatusSaysWhenShelvedReplicasLeaveNoRoomForARebuild`). `TestAStaleDiskOverHalfFullIsRebuiltUnaided` is an expected failure, and shows that a larger disk ends it. Two sets of disks that each have a restart of their own, and have all rebooted, wait for an operator.

**Why that stays.** The disk would have to hold two histories, and if every record differs between them it cannot. Each way to make room was weighed:

| Option | Why not |
|---|---|
| Delete the shelved copy, as a full follower [discards its state](bug-50-full-node-never-recovers.md) | That rests on a proof that a majority has everything. For another history none exists. |
| Keep only the records that differ from the live shard's | It helps only if few do, and the copy is no longer whole. If the restore was the mistake, this is the history that the operator wants back, and the live shard goes on to overwrite the records that were left out. |
| Move the copy to another node | The others hold the live shard, on disks that may be no larger. |

The shard serves meanwhile, as it does beside any full disk. With a spare node a drain gives it its third replica back and leaves the shelf alone (`TestAStaleDiskOverHalfFullCanBeDrainedAndKeepsItsShelf`), and `status` now says so.
