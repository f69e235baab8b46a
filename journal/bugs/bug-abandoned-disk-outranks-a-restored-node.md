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
| Pass over the ranks that a frame of a forked catalog echoes | Not tried. It would cover what is left, but throws evidence away: such a peer may be the only one in reach that has heard a lost incarnation. |

**Fix.** A rank is the time in nanoseconds, and at least the last rank plus the clock's seconds since 1970. That step is worth under 2 s, so ranks do not run away from a right clock.

**Test.** `TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind`, which was the expected failure, and now has one, two and seven reboots. Both seeds pass.
The longer ranks shift the schedules, so that alone shows little. But both also pass with only a step by the clock in the old unit, which leaves them as they were until the restore.

**Cost.** A rank takes three more bytes in the node's record.

## What is left

A witness keeps eight ranks, and refuses one that is below them all. So the stall is still there if the abandoned disk lacks the backup's rank (`-DNO_ROOM`): after eight reboots, or if the two nodes met after the backup.
So it is if the clock shows the same second at both starts. `TestAnAbandonedDiskStopsNoRestoredNodeThatHadRebootedOftenWithItsClockBehind` is the expected failure. By reading, an operator can stop the abandoned node and give it up.
