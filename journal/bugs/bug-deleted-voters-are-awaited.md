# Voters that had been deleted kept a restored shard without a leader

**How it showed.** In about one simulated run of 700 that restored within seconds of a move. All nodes were up, and `status` named nobody.

**The cause.** Restored voters give up those that have since been deleted, if the rest are too few. They did not when the removal was logged but could not commit, when a later give-up made the rest too few, or when they went by the group of a replica that was given up since.

**The fix.** Each of the three now counts, and so does a replica whose promotion is logged. They are given up whether or not the rest are too few. And if every replica of a shard is empty, `status` says so, and what to do.

**The test.** The scenarios `deleted-replica-whose-promotion-is-logged`, `deleted-voter-whose-removal-is-only-logged`, `give-up-beside-deleted-voters-makes-the-rest-recover` and `group-of-a-given-up-replica-is-forgotten`, and `TestStatusSaysThatEveryReplicaOfAShardIsEmpty`.

**The cost.** None.
