# An abandoned disk takes a restored node for rolled back, and shards stop (open)

**Who found it.** Seed 9600571 of the simulation, at db4ece6da.

**How it showed.** One machine's clock was hours behind. It rebooted, and then all three were restored to before that. After they had served for some seconds, a second machine came back on its abandoned disk.
The first started again as after a reboot, and no shard served any more.

**Cause.** With its clock behind, the restored node gave its incarnation the rank that the abandoned one had had. The abandoned disk remembers that rank, and so shows the node as rolled back, although their histories have forked.
The node then needs that disk's answer, which does not come across a fork. And the disk gives way only to a catalog with a leader. Ranks are new with data format 7.

**Fix.** None was tried, since it was found too late to be modelled. A node could pass over the stamps of a frame from another catalog era. But it cannot yet tell a forked era from one that it has merely missed, and in that case the
stamp may be the only sign of a resumed snapshot. `rollback_ranks.pml` would need eras first. By reading, an operator can stop the abandoned node and give it up.

**Test.** `TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind` is the expected failure. With a right clock, its control, the disk is set aside and the shard serves.

The same seed was traced a second time, to the same cause. That gave another idea, also untried: a random step in place of "one more" in `NextRank` would keep the two ranks apart.
