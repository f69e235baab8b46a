# A node and its running copy both gave way

**Found by** [a check of several indexes](../testing/check-of-several-indexes.md#the-failures). The copy exited on seeing its original, just as the original stood by for the copy. The node was then away for 3 s.

**Cause.** A process that stood by waited for three missed answers, a second apart, also if the other's port was closed.

**Fix.** The birthmark breaks the tie. An original looks five times a second, and starts again as soon as the other's port is closed. A copy waits 5 s.
The original still has to start again, since the copy has superseded some of its replicas, and only a new run can recover those.

**Test.** `TestANodeAndItsCopyDoNotBothGiveWay`, which was an expected failure. It now demands an order instead of a time.

**Cost.** A copy that was meant to take over, and restarts, loses its place to an original that nobody has stopped.
