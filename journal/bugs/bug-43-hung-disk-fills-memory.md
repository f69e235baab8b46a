# Bug 43: a node whose disk hung grew by 10 MB a second

**How it showed.** `hung_disk_fills_memory`: with its volume frozen and no client left, a node passed twice its `--memory`.

**Cause.** The node fell silent, as it should, but its replicas still answered Raft's heartbeats. Each answer had the leader send the same entries again. Their acknowledgements waited for a sync that never ended, and each kept its frame alive.

**Fix.** A leader ignores the answers to heartbeats from a follower that counts as down, as it did those of a paused one. A node counts as down three seconds into a sync, so that bounds what it is sent.

**Test.** `TestAFollowerThatCountsAsDownIsSentNoEntries`.

**Cost.** A follower that returns is sent entries only once its node's heartbeat has come.
