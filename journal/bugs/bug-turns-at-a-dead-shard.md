# Writes that waited for a dead shard kept out large writes to live ones

**How it showed.** Three of six nodes of 256 MiB were dead. One caller stalled bodies until it had its share of a node's memory for requests, and another sent seven puts of 390 KB to a dead shard, with a timeout of a minute.
Each of a third caller's large puts to a live shard failed after 4 s, though a quarter of the pool was free. Twenty callers that only wrote to the dead shard did the same.

**Cause.** [The queues](bug-large-writes-beside-many-keys.md) brought it. A call that waits for its shard keeps its turn, and rightly does not count as hoarding. Such calls had every turn.
Those behind them never asked the pool, so they got none of its room, and no refusal crowded it.

**Fix.** Once every turn of a queue has lasted 2 s and waits for a shard, the waiters ask the pool, in their order and by its usual rule.

**Test.** `TestTurnsThatWaitForADeadShardKeepNobodyOut`. On real processes all 33 and all 30 puts were then served, and all 32 beside three callers that stalled. The slowest took 1.3 s.

**Cost.** While a queue is stuck so, large calls may fill the pool and crowd it, as they did before there were queues.

**What is left.** Beside a hundred such callers 12 of 13 puts still failed, and no small call did. They fill the pool as well, and hardly any has more than an equal share.
[Such calls now end early](bug-stranded-calls-keep-their-turns.md).
