# SELECT and Scan ignored a token

The test of DynamoDB's protocol found it.

**How it showed.** About half of the reads lacked the token's write.

**The cause.** A scan had no tokens.

**The fix.** Scans carry them to the shards. Below data format 5, a global index's scan refuses them.

**The test** is `TestRepliesFromAGlobalIndex`.

**The cost.** Such a scan waits for every index shard.
