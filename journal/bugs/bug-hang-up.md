# SIGHUP ended a node without a word

**Who found it.** The check of the promises.

**How it showed.** Nodes died with no log line and no hand-over when their shell ended.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP is handled like them, unless the process was started with it ignored.

**Test.** `TestAHangUpEndsACommandInGoodOrder`.
