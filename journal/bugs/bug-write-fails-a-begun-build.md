# A write after a build began was taken, and failed it

The test of indexes found it.

**How it showed.** An unindexable put was acknowledged.

**The cause.** The creation was answered before base shards enforced it.

**The fix.** It waits for them, for up to 3 s. The window remains if a shard is slower than that.

**The test** is `TestAnIndexIsReportedAsCreatedOnceEveryBaseShardEnforcesIt`.

**The cost.** A creation answers later.
