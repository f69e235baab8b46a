# An emptied replica passed an abandoned crash vector on (open after a fast clock)

**How it showed.** A cluster has been restored. Two more old disks then return, one of them of the abandoned history, and meet before they reach the intact node. That node started again as after a reboot, and its shards waited. Nothing was lost.

**The cause.** One old replica is emptied by the other. It then has no history by which to judge, takes the other's vector, and passes it on. That named later incarnations of the intact node, since a restore set their numbers back too.

**What failed.** An emptied replica kept the restarts of whoever emptied it. But those may be the abandoned ones, and it then [refused the intact disk](attack-restores.md), which was worse.

**The fix.** A disk that may be old numbers its new incarnation by the time, if that is the higher. So it outbids those that a restore has made everybody forget. Safety needs only that the number rises, and leans on no clock.

**What is left.** If the clock was further ahead in the abandoned history than it is at the restore, all is as before. Stop the node of the abandoned disk, and give it up.

**The tests.** `TestAnEmptiedReplicaSupersedesNobody`. `TestAnEmptiedReplicaSupersedesNobodyWhoseClockWasOnceAhead` is expected to fail.

**The cost.** Five more bytes for each replica in a crash vector.
