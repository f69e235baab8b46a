# An index that had missed a demotion answered a login without its lag

**Who found it.** A tester suspected it, by reading. We staged it in the simulation.

**How it showed.** Two of an index shard's machines were cut off during `demote`, and returned once most of the catalog had died. Their first login stated a lag of 0, seven seconds after the demotion. A promoted standby could have changed that account by then.

**Cause.** A node adds the lag by its own copy of the catalog. Its index shard reached the table again before that copy had caught up, which took under half a second.

**Fix.** A demoted table's shard answers no read or fetch of an index shard whose node has an older copy than the table's definition.

**A wrong guess.** We first had the node look at its copy again as it answered. All the seeds that we looked at still failed, since the copy came only after the answer. That was taken out.

**Cost.** After any change of a demoted table, its indexes can be refused until their nodes have heard of it.

**Not covered.** A lease from before the demotion still runs for up to 2 s, and a renewal by an aggregator goes by that node's copy. Neither showed in 40 seeds.

**Test.** `TestAnIndexThatHasMissedADemotionAnswersNoLoginWithoutItsLag`, which failed before.
