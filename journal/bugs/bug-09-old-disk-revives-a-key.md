# Bug 9: an old disk revived a revoked key

**How it showed.** A node that was restored from a backup accepted a key that had been revoked since, until its first heartbeat was answered.
That was long enough for an admin key to create a successor (`old_disk_revives_revoked_key`, `old_disk_accepts_a_revoked_key`).

**Cause.** The front end judged keys by the saved view from the moment that it listened. Only replicas doubted the disk.

**Fix.** A node's log notes whether its keys have been confirmed. The note carries over only when the marker vouches for the log, and the view is no older than the log knows it to have been.
Without it, every key gets `unavailable` and the node is not ready. The agent (`agent/keys.go`) reads from the catalog's confirmed leader, and asks the nodes in turn.
A node answers only if its own keys are confirmed, so two old disks cannot vouch for each other. The note is set once a view as new as the answer is saved. No timeout stands in for an answer.

**Tests.** `TestAnOldDiskDoesNotReviveARevokedKey`, `TestRebootedNodesDoNotConfirmEachOthersKeys`.

**Cost.** After a reboot, keys wait for one read of the catalog and one save. If every reachable node has rebooted and the catalog is down, only certificates work. Two new messages between agents, and a field in the node's log.
