# A restore just after a move left shards without a leader

**How it showed.** In about one simulated run of 110 that restored within seconds of a drain. All nodes were up.

**The cause.** Two. A voter that the catalog had dropped deleted itself once it had applied its removal, though the other voter had not heard that this was committed. And a node that kept such a replica could neither make the shard's new one, nor answer in its place.

**The fix.** A removed voter stays until some group shows the seal. A node answers for every replica that it cannot make and that somebody awaits. An unlisted replica asks its own voters too.

Two rarer stalls came from the same runs. A demoted voter was promoted because its node was up, though that had deleted it. It must now answer first, if it makes a majority larger.
And an empty replica that had been told of the lost history refused the restored voters in silence. It now tells them that it has nothing.

**The test.** `TestAnEmptiedReplicaHoldsUpNoRestore`, the script `demoted-voter-that-was-replaced`, `TestARemovedVoterStaysUntilItsRemovalIsSealed`, and the scenario `node-answers-for-a-learner-that-it-cannot-make`.

**The cost.** None.
