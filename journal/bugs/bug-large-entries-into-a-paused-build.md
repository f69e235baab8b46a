# Large entries outran an index that was being built

**How it showed.** With ten paused builds that include a field of 400 KB, 24 callers' small updates took a node of 256 MiB to 996.

**Cause.** A source held large entries back only for an index that was ready (bug 55), since another promises no lag. But its shards queue and log what they fetch all the same.

**Fix.** Any index shard that fetches is waited for. The same attack then peaked at 257 MiB.

**Test.** `TestLargeEntriesAreHeldBackForAnIndexThatIsBeingBuilt`.

**Cost.** A write with an entry of 8 KB or more can get `overloaded` for an index that is being built. Other writes cannot.
