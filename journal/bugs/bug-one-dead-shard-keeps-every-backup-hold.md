# Bug: one dead shard keeps every backup hold

**Found by** the test of others' leads (`one_dead_shard_keeps_every_backup_hold`).

**How it showed.** `backup release` waited at one table, and healthy ones kept their holds.

**Cause.** Holds were changed in turn, and each change waited for every shard.

**Fix.** They are changed side by side, and the end of a hold waits for no shard.

**Test.** `TestTheEndOfAHoldWaitsForNoShard`.

**Cost.** None.
