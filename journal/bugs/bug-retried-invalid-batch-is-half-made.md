# A retried invalid batch was refused after its other writes were made

**Who found it.** The test of the clients and protocols.

**How it showed.** An SDK's retry of a `BatchWriteItem` with a bad key for a global index got `ValidationException`, and its
delete had been made. The first try had reached no node.

**Cause.** [An earlier fix](dynamodb-retry-is-refused-by-a-new-index.md) leaves the indexes' checks of a retry to the shards. Only
the bad item's shard refused it.

**Fix.** The writes whose checks were waived go first, and the rest only if those are not refused. It costs such a retry one more
round trip.

**Test.** `TestARetriedBatchWithABadIndexKeyIsRefusedWhole`, which failed without it.
