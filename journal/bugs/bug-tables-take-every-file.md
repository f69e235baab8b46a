# The engine's tables took every open file

**Found by** the test of a node's limits. With `ulimit -n 1024`, a node that copied 700 shards ended at every start.

**Cause.** The engine kept at least 1,000 tables open, whatever the limit. Even its usual fifth did not fit beside the 13 in 16 that connections may take, and the log and the links to peers had no share.

**Fix.** Tables get what those leave. A node refuses to start with fewer than 1,024 files.

**Test.** `TestOpenTablesLeaveFilesForConnectionsAndTheLog`.

**Cost.** Under a low limit, tables are opened again more often.
