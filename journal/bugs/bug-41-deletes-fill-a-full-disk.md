# Bug 41: deletes filled a full disk

**How it showed.** On full disks, deleting records that had lately been updated took more room than it gave. Nodes stopped, and stopped again at every start (`deletes_fill_a_full_disk`).

**The cause.** A retried update must return the record that it made, so the next write leaves an undo record. A delete's was the whole record, in the Raft log and again in the engine, and deletes were let through as if they were small.

**The fix.** The documents promise deletes, so refusing these was no answer. While a shard's disk is full, such a delete leaves the record's rows where they are and adds a tombstone of a few bytes (`base/tombstones.go`).
Only retries look under it. A write that creates the record again moves it to an undo record. Otherwise the leader purges the rows when the results expire, under the key's latch.
A disk with room still gets the undo record, because a scan has to step over hidden rows.

**The test.** `TestADeleteOnAFullDiskWritesLittleThoughARetryStillGetsItsRecord`, and the three after it in `scenarios/diskfull_test.go`.

**The cost.** Format 3 has the tombstone and the purge. While a shard has any tombstone, a read that misses the cache makes one more, and scans step over the hidden rows, about a thousand in one go (`TestAScanStepsOverOnlySoManyHiddenRowsAtATime`).
Such a record's room comes back only with the expiry of its update's result, after 10 to 15 minutes, since a retry must get the record until then.
