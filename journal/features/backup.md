# Backup and restore

**The problem.** Three replicas do not undo a mistaken drop, and `export` has neither a schema nor a single moment.

Only the chosen design was built. The others were ruled out on paper.

## What is copied

| Option | Why not, or why |
|---|---|
| The engine's files, from each node | The quickest, but it restores only onto the same shards, and each shard at a moment of its own. |
| Records and index entries | The two would have to agree at the cut, claims and marks included. A build makes them agree, and proves the unique ones as it goes. |
| **Records, and then changes** | It is the [change feed](change-feed.md) with a snapshot, so failovers and splits are dealt with already. It restores onto any layout. |

## Who writes

The plan was that each node writes its own shards' files. Then every node needs the bucket's credentials and a way to reach it, a plain folder works only if all machines share it, and the job needs
an owner in the catalog that survives failovers. Instead **the command** reads from all the leaders side by side, and writes. Its only state is the manifest, so to resume is to run it again.
The price is that one machine's CPU and network bound a backup. A much larger cluster would divide the segments among several such processes, which the format allows and the command does not yet.

We use minio-go for buckets and not gocloud.dev/blob, which brings the whole AWS SDK into every node's binary. A folder is forty lines of our own, so that we know that it syncs.
The tests first ran gofakes3, which checks no signature, and now run SeaweedFS. Nothing has run against Amazon's S3.

## The cut

A round first asks every shard for its time, takes the latest, and then reads all of them up to that. A shard that is behind logs that time first. So a cut costs one Raft entry a shard, and holds up no write.
Every moment between two cuts can be restored too, since commit times follow causes.

A backup never leaves a table out in silence: if one may have existed at the moment that is asked for and has no copy then, the restore is refused, and says which moments it has.

Definitions are read only at cuts. A restore between two cuts once took the earlier expiry, which had ended by then, and deleted a live record. It now sets an expiry only if both cuts agree, and says what differs.

## The restore

Ordinary writes would each take a latch, a request id and claims, and replayed changes would have to keep their order. Instead the command works out each key's last record, and loads 128 KB at a time into a table that serves nobody.
A key that has a record keeps it, so any load may be repeated. The changes are held in memory, 1 GiB at a time; with more, the files are read once for each such part.

Restored records get versions far above the old ones. To keep the old versions would let a stale `if_version` succeed against a history that it never saw.

## Speed

`ledgerline bench backup --nodes 3 --account-shards 4 --order-shards 12 --email-shards 4 --merchant-shards 4 --accounts 200000 --orders 1000000 --rate 4000 --duration 10s`,
with the nodes, the generator and the backup all on 4 cores of a shared machine. One run each.

| | Backup, rows/s | Restore with its index, rows/s | Lookup p99: calm; during a backup |
|---|--:|--:|--:|
| 4,096 rows an answer, loads unpaced | 315,000 | 121,000 | 1.7; 10.4 ms |
| 512 rows, loads paced, and one core set aside for the generator and the backup | 233,000 | 90,000 | 5.3; 9.3 ms |

The nodes spent 5 µs on a row that they backed up, and 25 on one that they restored. A record of about 300 bytes took 123 in the files.
These runs say little about the p99: the machine's own floor rose with it.

`go test ./test/backup -run '^$' -bench . -benchtime 1x -timeout 0 -nodes 3 -rows N` restores a made-up backup of the whole shop, with its 380 shards, and backs that up again.
These ran on the same 4 cores, once each. During the run of 5 million, and probably that of 8, another cluster was using them too.

| Rows | Backup, rows/s | Restore with both indexes, rows/s | Of its time, loading |
|--:|--:|--:|--:|
| 1 million | 370,000 | 83,000 | 6 s of 12 |
| 5 million | 279,000 | 45,000 | 43 s of 111 |
| 8 million | 193,000 | 40,000 | 118 s of 201 |

In a profile of a node while it loaded, the engine's flushes and compactions took 39%.
**The goals are for 32 cores and 20 million rows, and have not been measured:** 500,000 a second backed up, 300,000 restored, and a p99 within 1.5 times the calm one.

One try at that size, on 9 nodes, filled the 29 GB that its disk had left, and was stopped after four minutes.

## Two slow restores

We later timed the commands as a user would, on 3 nodes that shared 3 cores with them, on a machine with a load of 45 to 90. Each figure is one run, and the second column is from a fresh cluster.

| | Before | After |
|---|--:|--:|
| Back up 500,000 records of 290 bytes | 2.3 s | |
| Restore them onto 1, 4 and 200 shards (their import took 21 s) | 14.1, 8.1, 9.6 s | 9.9, 5.4, 3.5 s |
| Restore 600 records of 300 KB (their import took 4 s) | 90 s | 3.9 s |
| Restore 40 empty tables, each with an index | 23 s | 3.3 s |

Neither change below concerns the second row, so its gain shows how much the runs differ anyway.

- **Large records.** We first suspected the pacing of background work, and then the router, since each load drew three `not_leader` answers. But the nodes' metrics had only 3 s in all for the loads.
  A client session took anything but a write for a lookup, and paused after a "lookup" of over 256 KB, as it does for an abusive caller. The redirects were the router's probes during those pauses.
- **Many tables.** Each change of the catalog waits about 0.3 s for the nodes, and the restore made them one at a time. It now makes 16 at once.

## What is missing

- A page with a small `limit` still asks every shard: 33 ms for 10 changes of 200 shards, against 3 ms with 4 shards.
- A dropped table loses what was written after the last cut. A drop could wait for the backups that hold it.
- The files are not encrypted.
