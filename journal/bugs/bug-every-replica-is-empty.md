# A shard whose replicas were all empty waited for good

**How it showed.** A shard had moved, and its new nodes were all restored to before they had it. Its old nodes had deleted it. It then had no leader, in about 3 runs of 1,000 of a fuzz of such restores.
An index could be dropped only by giving up healthy nodes, and of a catalog only `export` was left.

**The cause.** Nothing could tell that no node has the shard, so nothing could begin it anew.

**The fix.** [Every node that has ever held it](bug-later-group-on-drained-nodes.md) now answers. If none has anything, the first member founds the shard again as its only voter, and the others join.
That is a restore of the shard's first state, which the rule already covers: the catalog goes on from the nodes' views in a new era, and an index is rebuilt.
A table's shard has records to lose, so it waits for a later disk, and begins anew only to be dropped.

**The test.** `TestShardsWhoseReplicasAreAllEmpty`.

**The cost.** The shard has one voter until the others have been copied to.
