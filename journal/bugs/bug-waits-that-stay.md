# Two leads that are waits, and no bugs

**A step of the clock makes the next restart count as a reboot.** To a starting process these look the same: the clock was set by an hour, or the machine was resumed from a snapshot
of an hour ago, with its marker, and its clock was then put right. In the second its log lacks acknowledged writes, and asking the others saves them. So it asks.
That costs nothing while the others are up. The guide now says so. `TestAMarkerIsForgottenOnceTheClockHasBeenSet` holds it.

**A unique index without a majority cannot be dropped.** The catalog cannot tell a majority that is dead from one that is cut off together with some clients. The second still answers that nobody has
an email. If the drop ended, or writes went on without claims, it would say so of an email whose write was acknowledged. The way out is the nodes' return, or `give-up`
(`TestAShardThatIsGivenUpNoLongerHoldsUpADrop`), and `status` names the shard. To end the wait by time, every such answer would need a lease from a base shard,
and so fail whenever its index shard reaches none ([dropping.md](../features/dropping.md#why-a-drop-cannot-end-during-the-partition)). That would trade this stall for a commoner one.
