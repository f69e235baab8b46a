# An emptied replica passes an abandoned crash vector on (open)

**How it shows.** A cluster has been restored. Two more old disks then return, one of them of the abandoned history, and meet before they reach the intact node. That node starts again as after a reboot, and its shards wait. Nothing is lost.

**Cause.** One old replica is emptied by the other. It then has no history by which to judge, takes the other's vector, and passes it on. That names later incarnations of the intact node.

**What was tried.** An emptied replica kept the restarts of whoever emptied it. But those may be the abandoned ones, and it then [refused the intact disk](attack-restores.md), which was worse.

**The way out.** Stop the node of the abandoned disk, and give it up. If `status` says that the cluster has forked, follow "Two histories" in the operating guide.

**Test.** `TestAnEmptiedReplicaSupersedesNobody`, which is expected to fail.
