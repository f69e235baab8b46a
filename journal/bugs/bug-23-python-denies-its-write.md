# Bug 23: Python raised `Invalid` for a write that it had made

**How it showed.** A session was taken up from a cookie of another cluster. Each write through it was committed, and then raised `Invalid`, which promises that nothing
was written (`python_session_denies_a_write_that_it_made`).

**Cause.** The session found that it could not merge the write's token only after the write.

**Fix.** It compares its cluster with the client's before it writes. If a token cannot be merged all the same, the error is `OutcomeUnknown`, and says that the write
was made. The Go session had that second flaw too, for a token that it cannot read. To drop the foreign token in silence was rejected: the client may be the one that is at the wrong cluster.

**Tests.** `test_a_session_of_another_cluster_denies_no_write_that_it_made` and `TestASessionDoesNotDenyAWriteWhoseTokenItCannotRead`.

**Cost.** One more request in a client's life, if its first call is a write of a session that has a token.
