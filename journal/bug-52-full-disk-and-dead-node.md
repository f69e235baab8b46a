# Bug 52: with one node full and one dead, reads and deletes stop (open)

**How it shows.** One disk is too small for its shards, and its replicas are off the Raft log. Then a second node dies. The shards that it led elect the third, which cannot commit its first entry, and so serves nothing (`full_disk_and_dead_node_stop_reads`).

**The cause.** That entry needs a second replica which holds all before it, and the full one has no room to.

**What was tried.** The discard of [bug 50](bug-50-full-node-never-recovers.md) heals the full node beforehand if its data fits. It does nothing for a disk that is too small, and must not run once the second node is dead. Two more ways were argued, and not built.

| Option | Why not |
|---|---|
| The full replica acknowledges the position without the state, as a witness | Entries that only the leader holds would count as committed, and be read, and their retries acknowledged. That puts writes at risk. |
| The leader answers reads before its first commit | It can only if it knows all of its log to be committed, which under load it does not. It would be a second way to read, round hidden changes and leases, and deletes would still stop. |

**The test.** `TestReadsGoOnWithOneDiskTooSmallAndOneNodeDead` is an expected failure. It also shows that the shard serves again, with its last write, once the disk has room.
