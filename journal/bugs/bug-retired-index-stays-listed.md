# An index whose drop the catalog had forgotten refused for good

It was mended in [the refused work](../code/refused-work.md), without a test or a word on how it was found.

**How it showed.** The catalog lists an index as ready, and its shards answer every query with "dropped or replaced".

**The cause.** An index shard logs that it has retired, and never takes that back. A catalog that is restored, or goes on from its last copy, can forget the drop, and nothing compared the two.

**The fix.** A build that is meant to go on, and has a retired shard, is built anew, like one that has fallen off a change log (`catalog/builds.go`).

**The test** is `TestAnIndexWhoseShardHasRetiredUnaskedIsRebuilt`. The fix costs nothing but that rebuild.
