# Bug 48: a node with a hung disk was never replaced

**How it showed.** A node's volume was frozen. Its shards stayed at two copies, `status` showed it as up, and moves to it, such as those of a drain, never ended (`hung_disk_is_never_replaced`).

**The cause.** A node whose sync is stuck sends its peers no heartbeats, but went on with those to the catalog.

**The fix.** Its heartbeats to the catalog say that the disk is stuck, and such a one does not count as heard. So the node is down, and in time away. It logs why.
Sending none would have been less code, but the node still takes calls, and must go on learning of revoked keys and moved shards.

**The test.** `TestANodeWhoseDiskHangsIsReplacedButStillGetsTheNews`.

**The cost.** One field of the heartbeat, in format 3.
