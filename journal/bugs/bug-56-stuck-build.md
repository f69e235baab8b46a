# Bug 56: a stuck build starved other tables' builds

**How it showed.** While one build waited for dead index shards, an index on a healthy table of 100,000 records was not ready after a minute (`stuck_build_starves_other_builds`).

**Cause.** A chunk kept its lane's one background slot until its delivery ended, which for a dead destination is a timeout of 3 s, again and again for each base shard.

**Fix.** A delivery gives the slot back after 250 ms, and one that follows a failure does so at once. Since nothing then bounds how many of those are under way, they end at 32 KB.

**Test.** `TestABuildThatWaitsForADeadShardLeavesTheLaneToOthers`.

**Cost.** Where healthy deliveries take over 250 ms, a lane has more than one under way. Their destinations still pace them.
