# A shard whose only survivor had just joined could not be given back to it

**How it showed.** `give-up` took the shard for one with no copy left, and did nothing.

**Cause.** Only a leader told the catalog that a joiner votes.

**Fix.** Without a leader the joiner says so itself.

**Tests.** `TestAJoinerThatVotesIsBelievedWithoutALeader`.

**Cost.** None.
