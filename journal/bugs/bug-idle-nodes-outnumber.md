# A drained node made one of two equal forks the larger

**How it showed.** Two histories of four nodes each, of which one was drained and still running. One side set all its stores aside, where the operator should have chosen.

**Cause.** A node counted every rival, but of its own side only those that hold replicas. Each side could so be the lesser.

**Fix.** A node says whether it holds a replica, and one that holds none does not count for setting a store aside.

**Test.** `TestOnlyNodesThatHoldReplicasOutnumberASide`.
