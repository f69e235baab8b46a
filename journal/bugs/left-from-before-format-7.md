# Two wrong answers that earlier formats leave behind

We had listed both by reading. Both have now been staged, and neither has a fix, since the earlier format did not store what would tell the cases apart.

**A `ClientRequestToken` outlasts its ten minutes.** A result of format 6 names neither its call nor its time. After the rise, a retry with that token comes eleven minutes later.
It may be the old call's, which must get the old answer, or that of a new call whose first try was lost, which must be made. The shard has the same bytes in both histories.
A first try could be told apart if the result's age were known, but only its epoch's is. The case ends once the last such result has expired. `TestATokenFromBeforeFormat7IsNewAfterTenMinutes` is its expected failure.

**The token of a lost split passes.** Format 6 kept no list of a table's former shards. A token names a shard that is not listed, and whose id is below those of the present children.
That may be a former shard of another range, whose tokens must pass, or a child that a restore has lost. To refuse all such tokens wherever the catalog has begun an era would refuse good ones after any power cut.
`TestTheTokenOfASplitThatWasLostBeforeFormat7IsRefused` is its expected failure.
