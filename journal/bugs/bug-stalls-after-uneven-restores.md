# Three stalls after uneven restores (open)

**How they showed.** The restore fuzzer found them at `3d327732`, too late for a fix. A shard does not serve, though all its nodes run. No write was seen to be lost.

**Causes,** as far as one trace of each shows.
- Seed 809726. A second restore came while the catalog was recovering from the first. Its recovering replicas keep passing on a plan that no view has any more. They wait for a member of that plan, which its node has never heard of.
- Seed 810282. Two old replicas know that the third was given up. The third has a later restart, so it heeds neither, and its view has dropped it without its ever seeing the mark. They wait for its node, where it does not answer.
- Seed 810728. An index's replica is restored to before a move, and goes on without one deleted voter. It is elected, but the other voter is then gone from its node too, so it commits nothing. That is [traced and fixed since](bug-deleted-voter-is-promoted.md).

**What an operator can try.** None of this was tested. The first plan is only in memory, so stop the catalog's nodes together and start them again. For the second, stop the node that `status` names, and give it up. For the third, drop the index and create it again.

**Test.** `TestAReplicaDoesNotWaitForAMemberThatOnlyALostPlanLists` stages the state in which the first trace ends. That one is mended: an unwitnessed replica of the catalog now lets the node say that it has no such member, as it already did beside a give-up. The canvass that follows hears of any view that still has the plan. `TestOldReplicasDoNotWaitForALaterOneThatTheyHaveGivenUp` stages the end of the second, and is expected to fail.
A test used to play the seeds themselves, but each change of timing shifts them. The second has passed since `bfb25a82`, and the first and third stall only up to `07279f2b`. Nothing suggests that they are fixed.

## Two more, at `a369dac4`

They came up in 1,000 random restores. Both are traced and fixed. With the two fixes applied to that commit, both seeds pass.
- Seed 5788. The catalog's longest log has a voter that its restored node cannot make, since it still holds an earlier replica. The inquiry that ends an absence waits for that voter, so no vote counts. `status` names nobody, because the node runs. The earlier replica now answers in the voter's place, with its own crash vector, which has any give-up that the node knows of. `TestAnInquiryDoesNotWaitForAVoterWhoseNodeHoldsAnEarlierReplica` stages that inquiry alone, and was expected to fail.
- Seed 5862. An index's empty replicas have adopted a history that a later restore took from every disk. They take the only copy that is left for stale, and wait for its node. They now drop that history once their view is confirmed, and every other node that may hold the shard has shown that it has nothing. `TestAnEmptyReplicaHeedsTheOnlyCopyThoughItHasAdoptedALostHistory` stages that state. As an expected failure it also took the answering node for lost, which is mended.
