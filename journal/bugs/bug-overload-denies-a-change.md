# A change that was made could be told as refused

**How it showed.** In tests. A drop's first try ended in doubt, as one does that waits for a shard. If the next met overload, or a key that had been revoked meanwhile,
the Go client returned that error, which promises that nothing was changed. So did a node for an HTTP retry, and for a change that it had itself sent to two leaders of the catalog.

**Cause.** Only `unavailable` and a refusal of the id's time were taken to say nothing of other tries.

**Fix.** In the Go client only a decision of the catalog ends the doubt. A node tells overload as `outcome_unknown`, unless it is of the check before a first try.

**Tests.** `TestOnlyTheCatalogsDecisionEndsTheDoubtAboutAChange`, `TestOverloadDeniesNoEarlierTryOfAChange`, `TestAChangeIsDrawnAgainOnlyIfNoCopyOfItWasSent`.

**Cost.** None.
