# A shard's last copy removed itself

**How it showed.** In the random restores, and then with no restore in 3 runs of 3. A leaving replica had logged its own removal when all the others were given up. The shard never had a voter again.

**The cause.** As the only voter it committed that entry alone, and then removed the ones that were given up.

**The fix.** A replica that has only just been removed still votes if no other is left, and as the leader it promotes itself again.

**The test.** `TestALastCopyThatHasLoggedItsOwnRemovalServes`, which also kills it between the two entries.

**The cost.** None.
