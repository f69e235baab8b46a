# A retry across the rise of the format denied its write

**Who found it.** The test of the clients and protocols.

**How it showed.** A write whose condition compared two fields was made at format 4. Its retry at format 5 was told that its id
had been used for another.

**Cause.** [An earlier fix](bug-absent-is-not-null.md) rewrites such conditions from format 5 on, and the Go client always does.
That changed their fingerprints.

**Fix.** A shard also takes the result of a write's other form. To leave the rewriting out of the fingerprint would have changed
that of a caller's own `or_else` with null. A call that mixes one of those with a rewritten test is still refused at its retry
across the rise.

**Test.** `TestTheTriesOfOneCallMayHaveEitherFormOfItsCondition`, which failed without it.
