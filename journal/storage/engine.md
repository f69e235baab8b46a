# The engines: etcd's Raft and Pebble

**The problem.** Consensus and a storage engine are too hard to write again, but three of our needs are unusual. A node that
returns with an old disk must be held back. A closed connection must start an election at once. And the same code must run
140 replicas in each of 9 processes, or one or two in each of 900.

This choice was made by reading source and issue threads. No other Raft library or engine was built or measured.

| Raft library | For | Against |
|---|---|---|
| `go.etcd.io/raft/v3` (chosen) | No goroutine, timer or file of its own, so a replica is a few structs. Long use in etcd. `ForgetLeader` and `Campaign`. | All I/O is ours to write. |
| dragonboat | Complete: log, transport, snapshots. | Last release in 2023; its users carry patched copies. About 1 MB of queues for each replica, by our reading. No way to force an election. Panics on an empty disk. |
| raft-rs with raft-engine | The best shared log that we saw. | Old releases, and the host would still be ours. |
| openraft | Lively, and tested by simulation. | Pre-vote and leader transfer were only in alpha releases. |
| Ratis, SOFAJRaft | Complete and mature. | Threads and buffers for each group, and 900 JVMs. |

**Why.** None of them guards against an old disk, so that gate was ours to write in any case, and a gate needs every message,
tick and write to pass through our code. Only a bare core allows that. The same property lets the whole system run in a
deterministic simulation. Version 3.7 is needed: earlier ones can serve a stale read when a ReadIndex is retried.

The price is `internal/replication/host`, `internal/replication/replica` and `internal/storage/raftlog`.

**Pebble** is pure Go, so there is one static binary. It has atomic batches, snapshots and range deletes, runs without its own
write-ahead log, and can be small. Its file system layer can lose unsynced data on request, which our own log's tests and the
simulation use too. Its cost is CPU: see [storage-layout](storage-layout.md).

**A wrong guess.** The first plan kept the Raft log in Pebble too. See [raft-log](raft-log.md).
