# A long count beside a short one crashed its node

**Found by** an outside test of 9da4970ae. One caller counted 40,000 rows again and again, and another 5, at one index shard. Its leader panicked within a second, and then the next leader did.

**The cause** was ours, in 1b9e992c5, which was never released. A count that ends without having had a turn stays in the shard's list until the next tick, with no state.
`firstTurnMayLast` went through that list without first dropping such counts, as the two older walks do.

**The fix** drops them there too, and costs nothing. The finder's script then made 1,325 counts, and no node crashed.

**The test** is `TestALongTotalGoesOnBesideAShortOneThatHasJustEnded`, which panicked before.
