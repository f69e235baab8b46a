# A give-up was said to risk nothing, and lost writes

**How it showed.** An independent test found it with five real processes and five replicas. n5 was demoted, and n4 given up. n1 and n2 then acknowledged 50 writes alone, and were lost.
`status` said that giving them up "risks nothing", the command listed no risk, and the 50 were gone. By the same verdict the catalog would not have marked an index incomplete.

**The cause.** The catalog took two of four members for no majority. But it hears of no demotion, and with one demoted only three vote.
A search of all groups that a plan can have then found two more ways. A joiner that was abandoned counted as a voter, and so did a removed one after five replicas were wanted again.

**The fix.** `survivors` takes half of an even number for a majority, and relies only on the members that stay. One of two is no majority unless the shard has had a give-up,
for only that leaves one of two demoted.

**The tests.** `TestAGiveUpThatIsCalledSafeLeavesOneOfEveryMajority` goes through every group that the real rules of membership reach in three edits of the plan, or `-edits 4`, with late views and reports.
`TestOrdinaryGiveUpsAreCalledSafe` keeps the verdict useful, and `TestGivingUpHalfOfFourReplicasIsARiskAndRebuildsTheIndex` is the case itself.

**The cost.** Some give-ups that lose nothing now name a risk and rebuild the indexes concerned: two of four, and one of two after an earlier give-up.
During a move so do two of five that stay, and after an earlier give-up one of three that stays.
