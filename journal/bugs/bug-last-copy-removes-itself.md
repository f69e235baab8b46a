# A shard's last copy removed itself

**How it showed.** In the random restores, and then with no restore in 3 runs of 3. A leaving replica had logged its own removal when all the others were given up. The shard never had a voter again.

**The cause.** As the only voter it committed that entry alone, and then removed the ones that were given up.

**The fix.** A replica that has only just been removed still votes if no other is left, and as the leader it promotes itself again.

After a restore it also gives up voters that have all been deleted, which a random walk on real processes had found to be missing.

**The tests.** `TestALastCopyThatHasLoggedItsOwnRemovalServes`, which also kills it between the two entries, and the scenario `removed-replica-gives-up-its-deleted-voters`.

**The cost.** None.
