# An abandoned disk takes a restored node for rolled back, and shards stop (partly open)

**Who found it.** Seed 9600571 of the simulation, at db4ece6da, and then seed 11003546.

**How it showed.** One machine's clock was hours behind. It rebooted, and then all three were restored to before that. After they had served for some seconds, a second machine came back on its abandoned disk.
The first started again as after a reboot, and no shard served any more.

**Cause.** With its clock behind, the restored node gave its incarnation the rank that the abandoned one had had. The abandoned disk remembers that rank, and so shows the node as rolled back, although their histories have forked.
The node then needs that disk's answer, which does not come across a fork. And the disk gives way only to a catalog with a leader. Ranks are new with data format 7.

**Options.** `rollback_ranks.pml` holds for any rank above the disk's, so the step is free to choose. `rollback_restore.pml` compares three.

| Option | Verdict |
|---|---|
| One more, as before | Two incarnations from one disk get the same rank (`-DONE_MORE`). |
| A random step | It keeps them apart, and was our first choice. But half of the time the abandoned one is then the higher. A restored witness has never heard it, and would take a resumed snapshot of it for a new incarnation, which the tie used to prevent (`-DRANDOM_STEP`). |
| A step that grows with the clock | Chosen. A clock that is behind still runs, so the later of the two is the higher. |
| Pass over the ranks that a frame of a forked catalog echoes | At first left out, since it throws evidence away. It came [later](#a-backup-from-before-the-upgrade), for known forks only. |

**Fix.** A rank is the time in nanoseconds, and at least the last rank plus the clock's seconds since 1970. That step is worth under 2 s, so ranks do not run away from a right clock.

**Test.** `TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind`, which was the expected failure, and now has one, two and seven reboots. Both seeds pass.
The longer ranks shift the schedules, so that alone shows little. But both also pass with only a step by the clock in the old unit, which leaves them as they were until the restore.

**Cost.** A rank takes three more bytes in the node's record.

## A backup from before the upgrade

A tester had the same stall on real processes with right clocks. The backup was from 0.2.0, and a machine had rebooted at format 7. The restored incarnation then has no rank, which is below all that the abandoned disk has stored.
So is that of a slow clock after eight reboots, since a witness keeps only eight ranks (`-DNO_ROOM`).

| Option | Verdict |
|---|---|
| Rank every incarnation, whatever the format | A node that goes back to 0.2.0 sends no rank, and its peers would refuse it for good. |
| Take a rank when the format rises | A resumed snapshot from before the rise would take one too, above those that it has lost. |
| Pass over the ranks of any frame from outside the node's history | A resumed snapshot lacks later eras too, and the witness in one of those is the one that matters. |
| Do so only if the node's own history has left the sender's era before the sender's version | Chosen. |

No message of replicas crosses such a fork, so that peer has taken no write with the node since the node knew of it. Its frame meets no challenge either. To the models it is a partner that is out of reach, so none has changed.

**Cost.** If that disk is the only one in reach that has heard a later incarnation, a resumed snapshot now goes unnoticed, as it would if the disk were off.

**Tests.** The case of nine reboots in the test above, `TestOnlyWhatAHistoryHasLeftBehindIsAbandoned`, and the tester's script.

## What is left

If the abandoned history has begun a catalog era of its own, as after a power cut, the node cannot tell it from a later one. The stall is then still there if that disk lacks the backup's rank, or if the clock shows the same second at both starts.
`TestAnAbandonedDiskWithAnEraOfItsOwnStopsNoRestoredNode` is the expected failure. An operator can stop the abandoned node and give it up.
