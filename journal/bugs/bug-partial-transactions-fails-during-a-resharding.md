# `partial-transactions` failed during a resharding

**Who found it.** The test of the last fixes, as a lead.

**How it showed.** While a table went from 128 shards to 256 and back, 26 of 94 runs ended with `shard_gone`.

**Cause.** The command listed the shards once.

**Fix.** It lists them again, and begins anew. In the same resharding none of 74 runs failed. Where shards are replaced faster
than all can be read, it ends only with the resharding.

**Test.** `TestAComparisonBeginsAgainWhileItsShardsAreReplaced` holds the new loop. The failure itself was seen with the old
program.
