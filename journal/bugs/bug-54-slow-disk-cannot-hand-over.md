# Bug 54: a leader with a slow disk needed 18 to 41 s to hand over

**How it showed.** `leader_with_slow_disk_cannot_hand_over`: a node whose syncs took 2.5 s knew that it was sick, and kept its shards.

**Cause.** A leader holds its followers' acknowledgements until its own log is synced. So Raft never saw that the successor had every entry, and gave the hand-over up after half a second. By the next sync there were new entries.

**Fix.** The successor's acknowledgements are not held. The holding is only for the latency of reads: `model/restart.pml` commits without the leader's sync, and a leader still applies nothing that it has not synced.

**Test.** `TestALeaderWithASlowDiskHandsOver`.

**Cost.** After two hand-overs that failed, an entry can commit before the leader has synced it, and reads then wait for that sync.
