# `status` offered a give-up for a shard that served

**Found by** the simulation, in [schedule 7029919](four-old-seeds.md).

**How it showed.** A shard served with two of three voters. A fourth replica had been removed, was still listed, and reported that it waited for the dead node.

**Cause.** Beside such a report, `status` takes a leader to be unable to serve if at most half of the plan's members are healthy. But the plan also lists members that have no vote.

**Fix.** At format 5 the leader reports whether its healthy voters are a majority.

**Test.** `TestStatusOffersNoGiveUpForAShardThatServes`.
