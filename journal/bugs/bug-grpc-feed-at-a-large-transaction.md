# A feed by gRPC stops at a transaction of over 4 MiB (open)

**Who found it.** The test of the clients and protocols.

**How it showed.** Six updates of large records made one page of 4.6 MB, which gRPC's libraries refuse by default.

**Cause.** A cursor cannot stand within a commit, and one shard's changes of a transaction are promised together.

**Fix.** None was built. To part the page would break that promise, and need a new kind of cursor in every client. The guide says
to raise the library's limit.

**Test.** `TestEveryProtocolTellsWhatBecameOfLargeWrites` has an expected failure.
