# One reply to Query lacked or repeated an item

The test of DynamoDB's protocol found it.

**How it showed.** Replies of 3,000 items lacked one, despite its token.

**The cause.** Native pages were joined.

**The fix.** A reply from an index ends with its first native page of a value.

**The test** is `TestRepliesFromAGlobalIndex`.

**The cost.** Such replies end at 1,000 items.
