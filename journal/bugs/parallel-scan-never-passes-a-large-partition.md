# A parallel Scan never passes a large partition

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** A segment got 503 at every try beside a partition of 7 GB, and so did an empty table of many shards.
- **Cause:** Shards passed foreign rows one by one, and a page could end only at a row.
- **Fix:** A shard's page that ends in a foreign partition skips the rest of it. A Scan that meets no row in half of its time returns its cursor as the `LastEvaluatedKey`.
- **Test:** `TestAScanThatFindsNoRowInItsTimeKeepsItsProgress`, `TestAScanPassesOverTheRestOfAnotherSegmentsValueAtOnce`.
- **Cost:** That key has none of the table's attributes.
