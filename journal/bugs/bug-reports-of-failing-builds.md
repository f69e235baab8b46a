# The reports of failing builds overran the catalog's node

**How it showed.** The admin of one table, with 2,400 records whose keys have 2 KB, kept creating 32 unique indexes of 8 shards over a field that many share. A node of 256 MiB reached 706.

**Cause.** The catalog cut a failed build's list to 64 KB (bug 12), but each shard still reported all of its own, up to 700 KB, in its node's heartbeats. And a report that the catalog kept pointed into the frame that it came in.

**Fix.** Each shard reports only its part of the 64 KB, though 4 KB and one item at least. That goes for unindexable records too. The catalog copies a report that has such bytes. The same attack then peaked at 457 MiB.

**Test.** `TestEachShardReportsOnlyItsPartOfAFailedBuildsLists`. The copy has none of its own.

**Cost.** Where keys are long and the offenders lie in few shards, a failed build lists fewer of them.
