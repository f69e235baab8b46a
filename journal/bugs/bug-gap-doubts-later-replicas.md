# A shard waited for a running node, over a gap that was older than its replica

**How it showed.** In a schedule that did not settle. A node started with a gap in its log, was later given a replica, and removed that in good order. The others were then restored, and asked it what it had.
It said that it might have lost a log, so the shard waited for an operator.

**Cause.** [The doubt](bug-lost-log-is-forgotten.md) was narrowed on disk once a view was confirmed, but the lanes kept doubting every replica until the next start.

**Fix.** They get the narrower bound with that confirmation (`host/control.go`).

**Test.** `TestAGapCastsNoDoubtOnReplicasThatAreMadeLater`, which now also asks in the first run. The schedule passed with the fix.

**Cost.** None.
