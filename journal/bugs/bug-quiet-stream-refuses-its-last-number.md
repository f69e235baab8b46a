# A quiet stream refused its last sequence number

**Found by** the test of DynamoDB's protocol. After a silence longer than the retention, `AFTER_SEQUENCE_NUMBER` got
`TrimmedDataAccessException`.

**Cause.** The floor was the present less the retention.

**Fix.** Each shard notes the highest rank among the deleted changes that changed something. A time alone would have let
in a consumer who had read half of a transaction.

**Test.** `TestAQuietStreamTakesOnlyTheLastOfItsTrimmedSequenceNumbers`.

**Cost.** It needs data format 5.

## Beside a busy segment

Where one of the table's shards lay under several of the stream's, the others' trimmed records still counted. A merged shard already
kept a floor and a rank for each parent's hashes. Its leader now also cuts those at the bounds of the stream's segments, so no
replica applies anything new. `TestAQuietSegmentKeepsItsLastSequenceNumberOnTheShardOfABusyOne` failed without it. The cost is about
50 bytes of such a shard's state for each segment, and its ended timelines stay while a segment is quiet. Beyond 256 floors nothing is cut.
