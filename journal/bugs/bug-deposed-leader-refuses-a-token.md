# A deposed leader called a good token's write lost

**How it showed.** With no restore at all, a query got `invalid: a token names a write that shard 3 does not have`. A simulated schedule that deposes leaders found it.

**Cause.** Since [bug 5](bug-05-tokens-after-a-restore.md) an index shard's check names the token's write, and the base shard refuses it if it lacks that. The caller of such a read confirms the leader itself,
but a refusal came without the term to confirm, and was believed. So a leader that had been replaced refused its successor's writes.

**Fix.** A refusal is confirmed as an answer is (`host/endpoint.go`).

**Test.** `TestADeposedLeaderDoesNotCallATokensWriteLost`.

**Cost.** A refusal of a check waits for a follower's word, as its answer would.
