# An interrupted `watch --exit` reported success

**Found by** the test as a new user. After SIGTERM it exited with 0, and had printed 166 of 20,000 records.

**Cause.** Cancellation ended the loop as if it had caught up.

**Fix.** With `--exit` it is an error.

**Test.** `TestFeedCommands`.

**Cost.** None.
