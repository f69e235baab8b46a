# A filter on a global index listed closed orders

The test of DynamoDB's protocol found it.

**How it showed.** Over half of the lists had an order that was just closed.

**The cause.** The filter judged the entries' included fields.

**The fix.** A filter beyond the keys reads current records.

**The test** is `TestRepliesFromAGlobalIndex`.

**The cost.** A read at the base shard for each row.
