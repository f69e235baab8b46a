# A trim refused readers who had lost nothing

**Found by** the test of the feeds' fixes, with no fault. In a stream that keeps 8 s, `AFTER_SEQUENCE_NUMBER` got
`TrimmedDataAccessException` for 32 of 8,576 fresh numbers, and took each at the next try. Version 0.1.0 did not.

**Cause.** A reader gets a first position in one call, and reads from it in the next. A resume asks for the shards' very
floors, so any trim in between expired that position, and the refusal went to the caller. Scenarios showed three more cases:

- At `max_shard_bytes` every start at the oldest lies on the floor: the native feed's, `TRIM_HORIZON`, and a backup's read.
  (`ledgerline backup` itself starts with a snapshot.)
- The place after a record stood just before that record, and expired with it, during the resume or after it.
- A merged shard kept a floor for each parent, but one trimmed rank. A quiet segment got that of a busy one.

**Fix.** Until a caller has a cursor, a part whose position expires starts again, and its changes leave the page
(`changefeed/start.go`). A start at `now` does not, since it would skip changes. A watch at `oldest` reads before it gives
out its first cursor. A request that ends at its first position makes no second call. A resume returns a place beyond its
record, and is tried three times before it is refused. Each floor has its own trimmed rank.

**Not changed.** A cursor that has been given out still expires if the changes after it go. A stream's shards that have
always shared one of the table's still share its trimmed rank, so the number of a record that is gone may be refused there.
`TestAQuietSegmentKeepsItsLastSequenceNumberOnTheShardOfABusyOne` shows that, and is expected to fail.
A margin of bytes at the start was not tried: it would hide changes that a quiet shard keeps for a day.

**Tests.** `internal/shard/scenarios/changefeed_trims_test.go`. Four failed without the fix. The fifth failed with a
first draft, in which a watch could start again after its first page.

**Cost.** A field in data format 5. A refused number takes three times the calls. The first page of a watch at `oldest`
takes one more round trip. A merged shard reads the keys of the rows that it drops twice.
