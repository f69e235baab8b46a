# A stalled shard gave no testimony soon after a change of its table

**The problem.** After a power cut in which one machine died and a unique index was restored, sign-ups go on if the running replicas of each stalled shard testify to the values in their logs.
A replica refused to if its log had a definition that it had not applied. The power cut sets its state back to the engine's last flush, so that was so for up to a minute after a table or an index had been made.
Every new value was then refused until the dead machine was given up. No answer was wrong.

**How we knew.** A change to the pace of builds moved the timing of seed 1 of `TestSignUpsGoOnBesideAStalledShardAndTakeNoneOfItsValues`, which then failed. We first suspected that change.
But without it the same story failed in 5 of 12 seeds, and with it in 2.

**The fix.** A replica now reads on through definitions that leave it its records and do not remove the build. Applying them would change no record, so it says what it would have said had the engine flushed a moment later.
A first fix allowed only definitions that have the build, and seed 1 still failed, on the table's very first definition. `TestSignUpsGoOnThoughAStalledShardHasOnlyLoggedTheIndex` plays nine further seeds.
`model/testimony.pml` has no definitions. `model/testimony_log.pml` was written afterwards. It holds for every log of five commands, and breaks without each of its five rules.

**A second cause.** A restart replays what is known to be committed, so those definitions should have been applied. But a leader on the fast path never stored its commit index: in the failing seed it was 3 where the followers had 6,
three seconds after the commits. A leader now notes it whenever it leaves the fast path. That alone also made seed 1 pass.
