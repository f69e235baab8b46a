# A quiet stream refused its last sequence number

**Found by** the test of DynamoDB's protocol. After a silence longer than the retention, `AFTER_SEQUENCE_NUMBER` got
`TrimmedDataAccessException`.

**Cause.** The floor was the present less the retention.

**Fix.** Each shard notes the highest rank among the deleted changes that changed something. A time alone would have let
in a consumer who had read half of a transaction. Where one of the table's shards lies under several of the stream's,
the others' trimmed records count too.

**Test.** `TestAQuietStreamTakesOnlyTheLastOfItsTrimmedSequenceNumbers`.

**Cost.** It needs data format 5.
