# An empty volume ended the wait for a former holder

**How it showed.** An independent test found it on real processes. A shard was restored to before a move, and [waited for the node that had held it meanwhile](bug-later-group-on-drained-nodes.md).
That node was started with its volume not mounted. The shard went on without it, and 34 of 80 acknowledged writes were lost, though the volume had them and nobody had given anything up.

**Cause.** An empty directory may not replace a store that a shard without a leader needs, but only members counted as needed. The old store held nothing by the plan, so the catalog forgot it at once, and nobody waits for a node that is not listed.

**Fix.** One rule, `mayAwait`, says whether a shard without a leader holds or has held a replica on a store. Such a store is not replaced. If it had been replaced before, it is not forgotten.

An independent test then got the empty node in by starting it within 3.5 s of the members' stop, in 5 runs of 5: the catalog still had the dead leader's report. So each such shard's leader must have been heard since the new store first asked.
A node that starts empty while its former shards still serve is replaced as before. That is how a re-imaged machine looks, and a later restore does not wait for it.

**Test.** `TestAFormerHolderOfAShardWithoutALeaderIsNotReplacedOrForgotten`, with three planted bugs.

**Cost.** A re-imaged machine also waits to join while a shard that it once held has no leader for another reason. Giving the node up ends that. It joins a second or two later in any case.
