# Late heartbeats set the cluster's time back

**How it showed.** Right ids were once refused as ahead. In a test, heartbeats that had been held up for 20 s set every node's time back by as much.

**Cause.** The catalog took the clock in a heartbeat as read on its arrival.

**Fix.** It reads the clock only in a heartbeat that was sent after the answer to the one before, and came within 3.5 s of that (`catalog/clocks.go`).

**Test.** `TestLateHeartbeatsDoNotSetTheClustersTimeBack`.

**Cost.** A new leader of the catalog tells the time one heartbeat later. Until then nodes keep what they were told.
