# A burst of large entries outruns a healthy index (partly open)

**How it showed.** 48 keys each updated a record of 390 KB that ten indexes include, on three nodes of 256 MiB that shared eight cores. With no fault the lag reached 1.9 and 2.8 s in two runs, and said so. Under one key it reached 1.0 s.

**Cause.** [Bug 55's](bug-55-large-entries.md) bound of 4 MB counted an entry only once it had committed, so a burst was all let in. And it was for each index shard, though those share their nodes.

**Fix.** A base shard counts the large entries of all its indexes together, from the moment that it lets them in (`countLarge` in `base/large.go`). One write is always let in, however large.
That load then reached 0.7 and 1.0 s.

**Tests.** `TestABurstOfLargeEntriesIsCountedBeforeItCommits` and `TestTheLargeEntriesOfAllIndexesCountTogether`.

**Cost.** About an eighth fewer of those writes were taken. More than ten writes at once with entries of 400 KB get `overloaded` from one base shard.
Writes that wait for a dead unique index count too, so 4 MB of their entries keep the shard's other large entries out meanwhile.

**What is left.** The bound is in bytes, and for each base shard. An index shard that gets under about 2 MB a second from a source can still pass 2 s, and many base shards add up.
`TestABurstOfLargeEntriesKeepsASlowIndexWithinTwoSeconds` is the expected failure. A fix would start from a small bound, and raise it as fast as entries are logged. That has not been tried.
