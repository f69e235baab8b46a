# A hundred large writes to a dead shard kept out those to live shards

**Who found it.** The attacks on a node's limits.

**How it showed.** 12 of 13 large puts to a live shard failed.

**Cause.** The calls that waited for the dead shard had the pool and every turn until their deadlines.

**Fix.** At each tick the pool signals the calls whose turns others wait for, if it has no room for them either. The dispatcher
ends such a call as if it had timed out, but only if its shard has been sought in vain for longer than a failover takes. To end
every call that had waited for 2 s was turned down, since on slow links that would waste work and leave writes in doubt. The cost
is that at a full node such a call no longer sits out an outage. The attack was not run again on real nodes.

**Test.** `TestAKeyIsServedBesideAHundredWhoseLargeWritesWaitForADeadShard` and
`TestALargeWriteToADeadShardEndsOnceAnotherKeyNeedsItsTurn`. Both failed without the signal. A first version signalled only turns
that had lasted 2 s, and two of the other key's three writes were still refused.
