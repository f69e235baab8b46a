# A hand-over passed for a restore, and an index was rebuilt

**The problem.** In one run of `bench failover`, a sick node handed its shards over. 20 ms after a base shard had its new leader, an index shard logged that it had changes which its table had lost.
The whole index was dropped, and queries got `index_not_ready` for 7 s. With real data that would have been the length of a build.

**The cause.** We first feared a lost write. But the alarm also rings if an index shard finds that one term of a source has had two leaders, which only a restore can bring about.
A new leader invalidates the hidden changes that it inherits. Those marks had the old leader's term, and the new leader's id. If the old leader's answer to a fetch arrived after such a mark, the two seemed to share a term.
That takes an old leader that is alive and slow, so no kill shows it. The log does not say which test rang the alarm: we found this one by reading, and then reproduced it.

**The fix.** The mark names the leader that made the change, which is the id of that change's timeline. `TestAnInheritedInvalidationDoesNotMakeALateAnswerLookLikeARestore` failed before.
