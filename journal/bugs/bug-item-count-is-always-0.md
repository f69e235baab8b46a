# `ItemCount` was always 0

**Who found it.** A reading of what the documents admit.

**How it showed.** `DescribeTable` showed every table and index as empty.

**Cause.** Nothing filled the figures in.

**Fix.** A table's come from the catalog's status, which a node fetches at most once in a second and 10 ms for each shard. Index
shards keep no count, so the indexes of a table of up to 10,000 items are counted for each description, for half a second at most.
An unknown figure is left out once the table is six hours old. Until then it is 0, as it may be in DynamoDB.

**Test.** `TestTheGoSDK`, whose case was an expected failure, and `TestASizeIsNeverThatOfOnlySomeShards`.
