# An empty volume ended the wait for a former holder

**How it showed.** A helper who had written none of the code found it on real processes. A shard was restored to before a move, and [waited for the node that had held it meanwhile](bug-later-group-on-drained-nodes.md).
That node was started with its volume not mounted. The shard went on without it, and 34 of 80 acknowledged writes were lost, though the volume had them and nobody had given anything up.

**Cause.** An empty directory may not replace a store that a shard without a leader needs, but only members counted as needed. The old store held nothing by the plan, so the catalog forgot it at once, and nobody waits for a node that is not listed.

**Fix.** One rule, `mayAwait`, says whether a shard without a leader holds or has held a replica on a store. Such a store is not replaced. If it had been replaced before, it is not forgotten.

**Test.** `TestAFormerHolderOfAShardWithoutALeaderIsNotReplacedOrForgotten`, with a planted bug for each half.

**Cost.** A re-imaged machine also waits to join while a shard that it once held has no leader for another reason. Giving the node up ends that.
