# A drained node let a revoked key into a restored cluster

**Who found it.** The test of rights and bad input.

**How it showed.** A drained node was off at a revocation, and was started beside restored nodes. They accepted the key.

**Cause.** Any node whose own directory was not restored passed for one that knows all revocations.

**Fix.** Only an active node whose keys are confirmed ends a doubt, or one that the operator has told.

**Test.** `TestOnlyANodeThatRevocationsWaitForEndsADoubt` has the rule. Only the tester's script showed the bug on real nodes.
