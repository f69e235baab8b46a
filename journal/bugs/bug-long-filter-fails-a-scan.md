# A long filter and one large item failed a whole `Scan`

**Who found it.** The test of DynamoDB's protocol.

**How it showed.** Eight `contains` on an item of 400 KB got `ValidationException`, with no key to go on from.

**Cause.** The filter had the bound on work that protects a shard's lane, though it runs on none.

**Fix.** There a record may take 32 times more, and gives up its turn after each share. Dozens of comparisons of large lists or
maps with each other can still pass that, and are refused.

**Test.** `TestTheLongestFilterSearchesTheLargestItem`, which failed without it.
