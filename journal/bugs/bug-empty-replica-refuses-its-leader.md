# An empty replica refused its leader for good

**How it showed.** In the random restores, after three restores in a row (seed 770064 at `942265ed`). The shard served with two voters, and its move never ended.

**The cause.** An empty replica holds others to the restarts that it has been told. That history was abandoned in its turn, and the voters of the present one were no longer listed, so nothing corrected it.

**The fix.** It forgets those restarts once a current disk shows a group that follows its confirmed plan.

**The test.** `TestAnEmptyReplicaTakesTheHistoryThatFollowsItsPlan`.

**The cost.** None.
