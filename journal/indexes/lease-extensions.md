# Pages beside a stalled base shard

**The problem.** Among 36 nodes, one group of three without a majority left 94% of gets working, and at most 4% of pages. A page of 50
rows fails if any of them is at a source whose lease has run out and that cannot answer a check. With 300 shards, one stalled shard fails 15% of pages.

| Option | Verdict |
|---|---|
| Trust the rows of a silent source | Wrong. A source that is only cut off from the index shard waits out its lease, and commits unmarked. |
| Check rows at a surviving follower | It may lack commits of the other two. |
| The index shard registers at the catalog while its lease still holds, and the source only reads the catalog | It needs no mark for a resting index shard. But a shard that rests when its source dies has no lease to register, and neither has one that misses the second in which the catalog elects a leader. |
| A lease stands until the source has its end logged at the catalog, which extends it meanwhile | Chosen. |

**What an end covers.** One for each pair would be 1.7 million numbers. One for each index shard would let any source's failed mark stop the
extensions for the stalled one. So there is one for each source: a stalled source logs none, and a healthy one soon grants again.

**Only with five replicas of the catalog.** At first every cluster had extensions. `TestAnIndexShardThatIsDownStopsNoWriteAndCatchesUp` then failed: among five nodes, the
two that it kills had the catalog's majority too, so closes waited for good. No two machines can do that to five replicas. The table's definition says when the rule
begins, since a new leader must know whether its predecessor followed it. That also spared a detour for the time before data format 6.

**What it costs.**

- While an index shard and the catalog are both out of a source's reach, writes that remove entries there wait. So does all of a shard that may have lost writes.
- The first such write after a rest takes the usual round trip to the index shard, which it used to skip. If that shard is dead, it takes about 0.2 s.
- An index shard that misses a mark makes a new version of the catalog, five times a second at most.

**The model** (`extension.pml`) has restores of the source and of the catalog, and a split. We expected that a child must not inherit its parent's
right to extensions. The model holds either way, since the index shard has all of a parent's changes before it follows the children. So that rule was not built.

**What is left.** An index leader that is elected during the stall has nothing to extend. If its predecessor died with the source, that cannot be
helped: acknowledged closes were only in the memory of one and the logs of the other. Otherwise the predecessor could log that it has no marks, and
acknowledge none until it has logged the opposite. That is not built. The login that wakes a resting unique index goes to the source, and fails.
