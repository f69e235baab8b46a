# After a merge, a stream skipped records that the table still kept

**Found by** an outside test. One shard had trimmed the consumer's last record, and after it only writes that changed
nothing. Another still had a later record. After their merge, `AFTER_SEQUENCE_NUMBER` passed over that one, with no error.

**Cause.** A merged shard keeps a floor for each parent, but gave a reader one first position, at the highest of them.
`Resume` began there. For the same reason the native `oldest` skipped kept changes, and a number whose record the quiet
parent still had was refused as trimmed.

**Fix.** From format 7 a shard answers `oldest` with a position for each floor (`starts`), and `Resume` raises each hash
only to its own. That also holds if shards are merged between its calls. At any format, a stream with a past now begins no
later than the last real record that was trimmed.

- That cap alone, which was the first idea, leaves a hole: a transaction over both parents, of which one record is trimmed
  and the other has the same time and a higher tie. It stays open until format 7.
- The new test showed a second bug. A read that held a record back took the whole joined position back to before it, and so
  below the busy parent's floor. The next read was refused. No hash now goes back beyond where its read began.

**Cost.** A reader that begins at `oldest` makes a call for each floor that differs, until its positions have met.

**Test.** `TestAStreamResumesAtWhatTheQuietParentOfAMergeHasKept`, `TestAFeedBeginsAtTheOldestChangesOfEachParentOfAMerge`.
