# Full disks

**The problem.** Replicas hold the same data, so their disks fill together. We had treated a full disk as one node's failure: it stops, and the others go on.
An attack from outside filled three at once. All three stopped, and stopped again at each start, so nothing could be read or dropped. It also showed that a drop freed
nothing on a quiet node: its range tombstone sat in a memtable that no write came to flush.

**Where to refuse.**

| Option | Verdict |
|---|---|
| At the host's admission | It cannot tell a retry that already has a result, nor which index shards a write is bound for. |
| By a flag in the catalog | A second late, and stale while the catalog is down. |
| At the base leader, beside back-pressure | Taken. Replicas tell their leader in their heartbeats, and an index leader tells its sources in its fetches. The leader looks once a tick, so a write pays for a nil check and a comparison of times. |
| Only when a majority is full | The third node would then have to refuse entries and fall behind, and its next snapshot would not fit either. So at first we refused if any replica that was up was full. We have since changed our minds: see below. |

The error is `overloaded`, which says that nothing was written and which clients do not retry by themselves. `unavailable` would have had them wait out their timeouts.
Deletes go on until almost nothing is left, and drops always. Backfills pause, a full node takes no snapshot, and placement copies nothing to it.

**The reserve.** `internal/storage/diskspace` has the steps. The ballast is for when another program fills the disk: a write that finds no space deletes it and is tried again, and so is a start.
It is 4 MiB until the disk comes within eight reserves of full, so that a hundred nodes on one laptop do not hold 50 GiB.

**What we got wrong.** These are runs of three nodes on 200 MiB of tmpfs each, filled by 32 writers of 200 KB records, then killed and restarted, on a busy machine.

| We believed | What happened | Now |
|---|---|---|
| A compaction that does not fit can just fail, and a manual one will free the space. | Pebble runs its own compactions first, and does not back off from the top level. One that kept failing starved ours, and in 4 of 13 runs a drop had freed nothing on some node when we stopped waiting, after 12 to 40 s. | A failure ends our wait, and the dropped range is excised, which needs no room. In 12 of 12 runs the space was back within 3.7 s. |
| A fixed reserve leaves room to compact deletes away. | The tombstones land in one small table that spans every shard, so the top two levels are compacted as one piece. With half of the records deleted, 3 of 4 runs still refused writes after 40 s. | The disk counts as full once that piece would no longer fit. 8 of 8 runs (two on 500 MiB) took writes again within 3.4 s. They held about 305 records instead of 370. |

Excising always would be simpler. But it frees only the tables that hold nothing else, which for small shards is none, and it takes keys from open snapshots.

A quiet node had 188 MiB of data before a drop, and none two minutes later; before, that space stayed taken. Rounds for drops are at least 10 s apart, since moves drop replicas too and each round costs a flush.

**One full disk of three.** That first rule made a full node worse than a dead one: every write to a cluster of three was refused until an operator stopped the node. A connected majority should serve unaided.

| Option | Verdict |
|---|---|
| The full node stops itself, or falls silent | The least code. But disks that fill together would all fall silent, which is where we began. |
| The catalog moves its replicas away | Three nodes have nowhere to move them. |
| The full follower drops what it is sent | It cannot know whether the shard needs it. When all are full, each must still take deletes. |
| The leader pauses a full follower while a majority has room and keeps up | Taken. The leader knows every disk already. It sends the follower heartbeats and rounds but no entries, and a full leader hands over. Without such a majority the old rule holds. |

"Keeps up" matters: a majority that counted a replica which is still being rebuilt could not commit a new leader's first entry, and reads would wait for that.
The catalog's replicas are never paused, since their entries are small. A leader no longer begins a snapshot for a full node, which took no chunk but held up other replicas' turns.

The price is that of a node that is down. The full replica falls behind, so a second failure can stop its shards, where before they would have served reads. Deletes do not reach it either, so it needed a larger disk, a drop or a drain, until it learned to [discard its state](../bugs/bug-50-full-node-never-recovers.md).
With disks of 1000, 1000 and 100 MiB, all 1,200 writes of 100 KB are taken, and the small node catches up unaided once its disk is enlarged (`TestTheOthersGoOnWithoutOneFullDisk`).
In one run of `bench steady` at 3,000 operations a second on three nodes, another program kept one disk full for 25 of the 50 s. No call failed, the audit passed, and the full node's free space did not change in the last 15 s of that.
The writes' p99 was 12 to 25 ms in the second in which it filled, and 49 to 137 ms in the one in which it caught up, against 2 to 10 ms in most others.

**What is left.** If another program takes all the space and then the ballast's too, the node goes down, and [starts again by itself](../bugs/bug-node-stops-for-good.md) once there is room. If it takes only part, deletes may
free nothing until a compaction fits; a drop still does. The Raft log's segments are given back only below half of the reserve. None of this was measured on disks of a realistic size.

## A disk that stays full

A full node's shards are one failure from [a standstill](../bugs/bug-52-full-disk-and-dead-node.md), and stayed so until an operator acted. After `--away-after` the catalog now moves its replicas, until it has room.

| Option | Verdict |
|---|---|
| Mark the node `AWAY` | Not built. That state ends as soon as a node is heard, and `status` would call it down. |
| Placement takes the node for one that is emptying | Our first try. New shards were then planned without it, so the check for room passed, and it was added to make up the number. One merge began and was cancelled 73 times in a minute. |
| **The same, but only for moves** | Chosen. |

Balance would bring the replicas straight back. So such a node gets none for an hour, or until a quarter of its disk is free beyond the reserve. The catalog's leader keeps all this in memory, so a new one starts the count again.
