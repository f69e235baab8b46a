# A shard whose replicas are all empty waits for an operator (open)

**How it shows.** A shard has moved, and its new nodes are all restored to before they had it. Its old nodes have deleted it. It then has no leader, and `status` says that every replica is empty. In a fuzz of such restores, about 3 runs of 1,000 ended so.

**The cause.** No disk has the shard. For a table's shard only a later disk helps. An index could be rebuilt, and the catalog could go on from the nodes' views.

**Why not yet.** Replicas that the catalog has dropped may be about to elect a leader and fill the empty ones, and may be serving. A rule that gives the shard up unaided must first know that no node has one. None has been built.

**The test.** `TestACatalogWhoseReplicasAreAllEmptyGoesOnFromTheViews` is expected to fail.
