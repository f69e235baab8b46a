# Batch get of large items is throttled for good

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** A BatchGetItem was throttled at every try.
- **Cause:** Running out of memory threw away what had been read.
- **Fix:** What was read is returned, and the rest is unprocessed.
- **Test:** `TestABatchOfReadsThatRunsOutOfMemoryReturnsSomeAndNamesTheRest`.
- **Cost:** None known.
