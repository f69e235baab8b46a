# One dark machine stopped all sign-ups, in three ways

**Found by** the test of recovery, on ten processes of 0.1.0.

**How it showed.** After a power cut one machine stayed dark. It held neither the catalog nor the unique index. Yet none of 30 accounts with a fresh email was taken, and a login that found nobody was `unavailable`.

**Cause.** The index must first account for every shard of its table, by catching up with it or by [a testimony](../recovery/dark-machines.md) from each running replica. We had staged only a shard whose replicas had all rebooted. Three others gave neither.

| Who | Fix |
|---|---|
| A replica that had stayed up | Any replica testifies while a member of its shard is down. A leader stays in office without a majority, so it adds the values that it has claimed and not yet logged. |
| A joiner that was still empty, and so knew of no index | It gives an empty testimony. The index now checks that those who testified meet every majority, by the rule that `give-up` uses. It used to count members, which was wrong beside two joiners. |
| A shard with a leader, and a prepared branch whose home was stalled | After 2 s it lists that branch's values, and names an LSN to catch up to. This needs format 5. |

**Failed tries.** Letting only a replica without a leader testify changed nothing: a follower remembers its leader, whose node is up again. Listing the branch's values was not enough either, since no feed of such a shard counts as current.

**Cost.** A listed value stays out of use until the dark machine is back or given up. A fenced parent, a copy and a damaged disk still give no testimony.

**Tests.** `TestSignUpsGoOnThoughOneReplicaOfAStalledShardHasStayedUp`, `TestSignUpsGoOnThoughAStalledShardHasAnEmptyJoiner` and `TestSignUpsGoOnBesideAnUndecidedTransactionAndTakeNoneOfItsValues`. Only `model/testimony.pml` shows that a leader must list its unlogged claims.
