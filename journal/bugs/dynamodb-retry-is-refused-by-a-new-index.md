# A DynamoDB retry is refused by a new index

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** The retry of a committed write was refused as invalid.
- **Cause:** The front end checked an index that had been added since the first try.
- **Fix:** For a call that may be a repeat, the shard makes that check, after it has looked for a result.
- **Test:** `TestOnlyAShardRefusesARepeatedWriteForAnIndex`.
- **Cost:** A single retry that is invalid gets the shard's wording.
