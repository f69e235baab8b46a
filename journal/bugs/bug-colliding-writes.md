# Two writes with equal hashes ended two nodes

**Who found it.** The test of rights and bad input.

**How it showed.** Two updates under one request id had keys with one xxhash, and one fingerprint. Each leader in turn took the
second for a retry, and failed an assertion.

**Cause.** Both hashes can be inverted, and equal hashes were taken for equal writes.

**Fix.** From format 5 on, a result keeps a SHA-256 digest of its write, and `recall` refuses instead of asserting. A transaction
with two keys of one hash is refused, since its results would be filed as one. The hashes in a backfill's recent writes only
decide whether to read, and stay.

**Test.** `TestAWriteThatCollidesWithAnotherIsNotTakenForItsRetry` and `TestATransactionOfTwoKeysWithOneHashIsRefused`. Both
failed without the fix.
