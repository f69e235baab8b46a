# A panic while serving one request stopped the node

**How it showed.** It was read in the code. No input is known to cause a panic, but whoever found one could have stopped every node in turn.

**Cause.** Only net/http recovered. gRPC's handlers, the loop that reads client sessions and the lanes did not.

**Fix.** Package `contain` ends a panic, and logs its stack at most once a second. A gRPC call then gets `INTERNAL`, and an HTTP connection or a client session ends, so none claims anything about a write.
On the lanes it guards what interprets a caller's bytes and changes nothing: keys, records, index entries, a write's evaluation, a query's plan and tokens, and the catalog's decisions. Such a request is `invalid`.
Tests, fuzzers and fault runs leave it off, so that they still find panics.

A panic in code that changes a shard's memory or applies its log still ends the process, on purpose: a shard that went on from half a change might answer wrongly. That code sees only what the guarded functions have accepted.

**Tests.** `TestAPanicEndsOnlyItsRequest`, `TestABugInReadingARequestIsAnError`.

**Cost.** A few deferred calls in each request.
