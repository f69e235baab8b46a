# A new shard counted on a node that had long been dead

**Found by** the test of recovery, on real processes of 0.1.0.

**How it showed.** Too few nodes were left to avoid a dead one. A table was made just after the catalog's leader had restarted, and one reboot then stopped it until a give-up.

**Cause.** Such a founder is to begin demoted. But the leader went by the silence in its own term, or by reports of a demotion, and the dead node had no shard to report one.

**Fix.** If no founder is known to be long absent, one that the term has never heard from begins demoted. New shards are placed only after the roll call.

**Cost.** A node that died only just before the election begins demoted too. It is promoted when it returns.

**Test.** `TestAShardIsFoundedWithANodeDemotedThatTheTermHasNeverHeard`.
