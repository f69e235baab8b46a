# An emptied replica passed an abandoned crash vector on

**How it showed.** A cluster has been restored. Two more old disks then return, one of them of the abandoned history, and meet before they reach the intact node. That node started again as after a reboot, and its shards waited. Nothing was lost.

**The cause.** One old replica is emptied by the other. It then has no history by which to judge, takes the other's vector, and passes it on. That named later incarnations of the intact node, since a restore set their numbers back too.

**What failed.** An emptied replica kept the restarts of whoever emptied it. But those may be the abandoned ones, and it then [refused the intact disk](../testing/attack-restores.md), which was worse.

**The fix.** A disk that may be old numbers its new incarnation by the time, if that is the higher. So it outbids those that a restore has made everybody forget. Safety needs only that the number rises, and leans on no clock.

That left the case of a clock that was further ahead in the abandoned history than it is at the restore. So an empty replica now names its *informant*: the disk, if it may be old, from which it last heard of a third replica.
Whoever is current, and finds that disk stale, drops the empty replica's messages as it would the informant's own. The empty one then forgets its vector, and recovers again (`rejoin/informant.go`).

**Why that is safe.** Any message may be lost. And a replica forgets only while it holds nothing, counts as an old disk, and has not entered Raft, so that is one more restore of the same disk (`FORGETS` in `model/restart.pml`).
A true successor of the intact replica is named by disks that are not stale, and supersedes it as before. A give-up of a present member is never forgotten.

**The tests.** `TestAnEmptiedReplicaSupersedesNobody`, `TestAnEmptiedReplicaSupersedesNobodyWhoseClockWasOnceAhead` and `TestWhichEmptyReplicasForgetTheirVectors`.

**The cost.** Five more bytes for each replica in a crash vector. An empty replica's questions and answers carry a second lineage, of up to 10 KB after hundreds of restarts.

**Not covered,** by reading: only the last informant is kept, so with five replicas a sound disk's later news can hide a stale one's. The clock's numbering still covers that, unless it was ahead.
