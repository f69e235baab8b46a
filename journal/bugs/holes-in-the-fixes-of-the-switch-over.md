# Six holes in the fixes of the switch-over

**Who found it.** An outside test of those fixes, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A token that was used again after its ten minutes was acknowledged and not made on a promoted standby. | A receipt did not say when its token was used. | It ends in the call and its time. The backup has those in a field of their own, so an older follower or standby goes on as before. |
| Beside an offline table the old side went on taking writes, and its backup stopped. | The backup asked for the same demotion as an operator, and its failure ended each round. | That demotion passes over such tables, which cannot be opened meanwhile. A failure only warns. |
| A supervised follower made the primary a standby again, once that had dropped its old tables. | Only a clash of names kept it off. | The follower and the catalog refuse a promoted cluster until it is demoted. |
| A `backup` of version 0.2.0 erased the note of a promotion. | The manifest kept its format. | It has a fourth while it names a successor or fast times. |
| A second standby stated under a second of lag 15 s after a switch. | The old side's cuts go on. | The lag counts from the demotion or the successor's cut. |
| 50 writes to one record of 64 shards stopped all transactions after a promotion. | Each shard listed only its even share of the calls. | Each may list them all. |

**Cost.** A receipt takes 16 bytes more. Version 0.2.0 cannot read a backup from which a standby has been promoted.

**Test.** `TestAReceiptSaysWhenItsTokenWasUsed`, `TestAnOldSideStopsBesideAnOfflineTableAndItsOtherStandbyFallsBehind`,
`TestNoFollowerBeginsOnAPromotedClusterEvenWithoutItsTables`, `TestWritesToOneRecordOfManyShardsStopNoTransactionAfterAPromotion`.
