# A failed `BatchWriteItem` had made its other writes

**Who found it.** A reading of what the documents admit.

**How it showed.** A batch with one duplicate got `ConditionalCheckFailedException`, though its other items were written.

**Cause.** One item's refusal became the whole call's. DynamoDB's reference says that a batch is not atomic, that failed items
come back as unprocessed, and that the call fails for throughput only if none was processed.

**Fix.** A refused write is unprocessed if any other was made. The caller sends it again without those, and then gets the error.
That had been rejected before, on the wrong guess that callers would send it for good. A transaction was weighed too: it takes
only 4 MiB of the 16, and fails whole for one slow shard. The cost is that a caller who ignores `UnprocessedItems` no longer hears
of the duplicate.

**Test.** `TestCalls`, which failed without it, and `TestTheGoSDK`.
