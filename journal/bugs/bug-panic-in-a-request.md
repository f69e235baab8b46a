# A panic while serving one request stopped the node

**How it showed.** It was read in the code. No input is known to cause a panic, but whoever found one could have stopped every node in turn.

**Cause.** Only net/http recovered. gRPC's handlers, the loop that reads client sessions and the lanes did not.

**Fix.** Package `contain` ends a panic, and logs its stack at most once a second. A gRPC call then gets `INTERNAL`, and an HTTP connection or a client session ends, so none claims anything about a write.
On the lanes it guards what interprets a caller's bytes and changes nothing: keys, records, index entries, a write's evaluation, a query's plan and tokens, and the catalog's decisions. Such a request is `invalid`.
Tests, fuzzers and fault runs leave it off, so that they still find panics.

A panic in code that changes a shard's memory or applies its log still ends the process, on purpose: a shard that went on from half a change might answer wrongly.
To stop only that replica is no safer. Its lane's other shards share the log's writer, the frames being filled and the calls under way, and a panic may leave any of those half done too.

So no caller may reach one. A caller's bytes do not enter a base shard's log as they came: the leader logs the record and the entries that it has worked out, inside the guard.
`TestNoRequestPanicsAReplica` tries it through the real hosts, with the guard off. It spoils writes, queries, tokens, cursors, definitions and spreads, sends some to the wrong shards, and then replays the logs,
compares the replicas and verifies the indexes. 2,500 seeds of 1,500 requests found no panic, and [one other bug](bug-check-cursor-condemns.md). That is evidence, and no proof.

**Tests.** `TestAPanicEndsOnlyItsRequest`, `TestABugInReadingARequestIsAnError`, `TestNoRequestPanicsAReplica`.

**Cost.** A few deferred calls in each request.
