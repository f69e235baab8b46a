# A node whose flushes or lanes hung stayed up

**Found by** the test of hanging disks, which froze `data/` while the log still synced.

**How it showed.** The node went on leading, and refused every write. Or its lanes stood still, and though the others elected new leaders, they went on calling the old ones: the catalog seemed down, and most sign-ups failed.

**Cause.** Only reads and the log's sync were timed. Calls between nodes never doubted a leader whose node was up.

**Fix.** A node withholds its heartbeats once a lane's turn, or a write or sync of the engine, has taken 10 s. For the engine 3 s will do if it refuses all writes. A route whose leader has answered nothing for 2 s probes the other replicas.

**A first try failed.** The node then counted as down, but still answered `overloaded`, so gateways kept calling it. It now sends them elsewhere.

**Tests.** `TestANodeCountsAsDownWhileItsEnginesWritesHang`, `TestANodeCountsAsDownWhileALaneHangs`, `TestASyncThatHangsShowsAsNoProgress`, `TestALiveLeaderThatAnswersNothingIsDoubtedInTheEnd`.

**Cost.** Two atomic additions for each 64 KB that the engine writes.
