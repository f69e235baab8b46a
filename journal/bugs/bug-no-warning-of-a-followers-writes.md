# A restore did not say that a stopped follower had writes left to fetch

**Who found it.** The test of the operator's tools.

**How it showed.** A dropped table came back without its last writes, and without the warning that the cluster still had them.

**Cause.** An earlier fix gave followers' holds an id of their own, and the warning looked only for the other.

**Fix.** Both ask `isHeld`. The warning also comes if `--at` names the last moment.

**Test.** `TestRuns` in test/backup, which failed without the fix.
