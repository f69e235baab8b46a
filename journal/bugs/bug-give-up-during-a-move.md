# A give-up during a move was said to risk nothing

**How it showed.** By reading, beside bug 60. The catalog lists four members of a shard that is being moved. Two are given up. `give-up` named no risk, and an index shard was not marked for a rebuild.

**The cause.** It counted a majority of the members that it listed. But it hears of each step late, so the two may have been a majority of the three that voted by then.

**The fix.** It counts against every group that the shard may have: those that stay, and any of those that leave or join.

**The test.** `TestAGiveUpDuringAMoveRisksWhatEitherGroupHolds`.

**The cost.** An index may be rebuilt although the new replica that was given up had never voted.
