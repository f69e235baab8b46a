# 26: A sparse table could not be scanned or exported from afar

**How it showed.** From 20 ms away, the export of 500 records in 300 shards gave up after a minute (`distant_export_never_ends`).

**The cause.** A scan filled its page from one shard after another within one timeout, and threw it away when the time was up. Every try ended at the same place.

**The fix.** A page's first shard has all of its time. The further ones have until half of it, and if one fails the page stops early, with a cursor (`dispatch/scan.go`). The next page begins with that shard, and reports its error if it fails again.
A fixed number of shards would not do here, since the caller may be at any distance.

**The tests** are `TestAScanOfMoreShardsThanOneCallHasTimeForEnds` and `TestAScanStopsBeforeAShardThatFailsAndDoesNotPassIt`.

**The cost.** A scan's page may be short or empty, and then says `stopped_early`. A shard that is down may be reported one page later.
