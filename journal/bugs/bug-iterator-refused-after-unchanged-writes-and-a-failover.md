# A stream's iterator that had missed nothing was refused after a failover or a split

**Who found it.** The test of the last fixes, as a lead.

**How it showed.** With `keep_s` 3, puts that changed nothing, kills and reshardings, 61 iterators got `cursor_expired`.

**Cause.** A stream may go on from below a shard's floor, if the dropped changes changed nothing. But the shard forgot the
timelines that had ended below that floor, so it no longer knew the position for its own.

**Fix.** It keeps them down to the oldest position that any reader may have (`captured.OldestPosition`). Before data format 5 that
is the floor. Their number has the same bound as before.

**Test.** `TestAnIteratorOutlastsUnchangedWritesUnderOtherLeadersAndShards`, which failed for a failover and a split.
