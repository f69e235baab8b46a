# A rebooted node told a retry that nothing was written

**How it showed.** An independent test of the clients found it on real processes, in 3 runs of 3. After a power cut, the retry of a committed write got `unavailable` from the first node that was up, if it came with a certificate and no API key.
A caller who believes that writes again under a new id. The Go and Python clients keep their own doubt, and were not misled.

**Cause.** Such a node accepts no credentials, but lets a certificate through its door, for a rescue. The door words refusals of retries as `outcome_unknown`. The later check, for the table, did not.

**Fix.** Both go through `limits.TurnAway`.

**Test.** `TestARebootedNodeDoesNotTellARetryThatNothingWasWritten`.

**Cost.** None.
