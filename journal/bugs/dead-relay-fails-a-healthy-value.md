# A dead relay failed the pages of a hot value whose own shards all served

**Who found it.** An outside test, at e3f7414d.

**How it showed.** On nine nodes, the three replicas of some other index shard were down. Of 2,000 pages of a value with relays, 410 to 490 timed out.

**The cause.** A query stayed with the relay that it had drawn until its deadline, and the draw did not look at which shards were out.

**The fix.** A relayed call is `Optional` to the router, which gives it back once it is slow, has lost its leader, and no replica in reach has it. It then goes to the value's own shard, and that relay is left out of the draw for 2 s (`dispatch/relays.go`).
We do not pass a relay that is only slow. It is most likely waiting for the value's own shard, and the whole crowd would go there just when that is behind.

**The cost.** Every 2 s, a client's queries that draw the dead relay take 150 ms longer, until the first of them comes back.

**The test** is `TestThePagesOfAHotValueGoOnBesideADeadRelay`.
