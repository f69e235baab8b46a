# A standby's interrupted restore never ended

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** After one kill and a swap of two emails, the standby never served, and `promote` hung. A standby with `--shards` could not be promoted in the middle of a restore.

**Cause.** A handover reads records, and a standby refuses gets before its first cut, which waited for the handover. `promote` did not know the number of shards, and refused a table that was begun with another.

**Fix.** The follower first notes the restored moment as a cut, which needs no exception for its gets. The catalog keeps the number of shards, and a follower goes on with whatever a table has.

**Cost.** One more note.

**Test.** `TestAPromotionEndsAnInterruptedFirstRestoreWithItsShardsAndASwapOfUniqueValues`.
