# Batch of statements fails whole after writing

- **Found by:** A test of suspicions from reading the code.
- **Seen:** A batch failed as a whole after its increment was made.
- **Cause:** Results that were cut were fetched by writing again, even refused ones.
- **Fix:** The batches of DynamoDB's protocol, which have at most 25 writes, are never cut.
- **Test:** `TestEveryProtocolTellsWhatBecameOfLargeWrites`.
- **Cost:** Such a batch holds all its records at once.
