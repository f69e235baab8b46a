# Data larger than memory

**The problem.** Nothing had run on more data than fits in memory. `ledgerline bench large` now does: three nodes, a few large shards,
and a cgroup that holds each node, page cache included, to a fifth of its data. Half of that is its `--memory`. It runs the mix, then kills and
restarts a node, then gives one an empty disk. All figures are single runs on 8-core virtual machines that also ran the generator.
The raw output is in [journal/results/large](../results/large).

| One shard of 20 million orders, and 1.3 million accounts | 5,000 a second (186818e) | 12,000 (0d1005b) |
|---|--:|--:|
| A node's data, and its cap | 6,559 and 1,220 MiB | the same |
| p99 of `login`, `list` and the slowest write | 2.2, 2.6 and 9.2 ms | 14, 20 and 86 ms |
| On disk, for a record with its entries | 321 B | |
| From a restart until every shard is whole | 1.5 s | not recorded |
| From an empty disk until then; lookup p99 meanwhile | 203 s; 3.7 ms | **never**: see below |
| The most that a node held, of its 610 MiB | 583 MiB | not recorded |

One shard is what the disk allowed, and that only with `--log-retain 256MiB`. At Quillmart's peak a shard of orders takes about 420 writes a second, and here it took 2,800 and 6,700.
The mix favours recent orders and active accounts, so only its updates and half of its closes go to old records.

The rest was found with 12 million orders in two shards and a million accounts: 4.3 GB for each node, under a cap of 743 MiB.

## A read from the disk stopped its lane

Our disks answer very quickly, probably from their host's memory, and on them the first run looked fine. So for these runs we added 0.5 ms to every read
that missed the page cache, as a network disk would. (That switch is not in the repository.)

| p99 of the slower lookup | 5,000 a second | 10,000 | 15,000 |
|---|--:|--:|--:|
| Reads on the lane | 6.2 ms | collapse: 850 answers a second, and a node killed for its memory | |
| Reads made first off the lane | 3.9 ms | 6.8 ms | 7.7 ms |
| For comparison: reads on the lane, and the disk as it is | 2.8 ms | 4.8 ms | |

A leader now says which reads a request will make (`Foresee`). The host makes them on other goroutines, 16 at a time for a lane, throws the results
away, and then serves the request from the cache. We considered handing the results to the shard, which would save a read from the cache. But a write may land
in between, so every caller would need a rule for that, and a hint needs none. It costs a goroutine and a second read, so it is on only while the
kernel says that the process reads from its disk, and [those reads take long](../speed/garbage.md). A quarter of the simulation's nodes always have it on.

Those reads queue where the lane's delay does not show them. At 60,000 a second nothing was shed, 8,600 were answered, and a node passed its memory.
With that queue counted as delay, 36,600 were answered, and none did.

Every follower also read the engine to judge a claim for an email, on its lane. The leader now tells them when it knows that the value has no entry.

**Still on the lane:** the patches of a table's scan, a follower's answer to a login, the look for a retried request id, and catching a follower up from the Raft log.

## A node did not keep to its memory

Given 371 MiB, it held 454 to 534. Without cgo Pebble's cache is on the Go heap, and each miss makes garbage, so the collector's room to grow was always
used. We had refused to set a limit, since a process that reaches one does little but collect. The limit is now set anew after each collection, and always leaves
the heap a sixth to grow by. The peak was then 345 to 353 MiB in every run but the two overloads above, with no worse a p99 (4.5 ms against 4.8, at 10,000 a second).
So it is a goal and not a wall: a node whose live data outgrows it goes on working.

## Rebuilding a replica

| A node of 4.3 GB, from an empty disk | Load | Whole after | Compactions and flushes, all nodes | Most files for a read, summed over the nodes | Lookup p99 |
|---|--:|--:|--:|--:|--:|
| Through the memtables | 5,000 | 72 s | over 11 GB | 63 | 15 ms |
| As finished tables | 10,000 | 80 s | 1.5 GB | 14 | 16 ms |

The time is set by the pause between chunks, not by the disk. We had expected the gain to show during the rebuild, and it showed after: with the first
design, the next run at 10,000 a second had a p99 of 90 ms while the node digested, and the one after it 4.8.

The Raft log is dropped by size, so a snapshot that outlasts it is useless when it arrives, and so is the next. Seeing that in the code, we let a node keep up to
four times its log while a live follower still needs the oldest part. **It then happened all the same,** at 12,000 a second with the shortened log. Reading, sending and writing
each chunk in turn made only about 20 MB/s on the busy machine, the log reached its bound after 4 minutes, and a second copy filled the disk, which stopped two nodes.

The sender now reads the next chunk while the last is on its way (66641db). At 12,000 a second a node of 650 MB was whole after 13.5 s instead of 22.9, in one run each on two machines.
That only moved the bound: a replica still had to be copied before its leader's node had logged about 3.5 times `--log-retain`.

### A rebuild that always finishes

| Option | Disk meanwhile | |
|---|---|---|
| Keep the node's log for as long as a transfer makes progress | All shards' entries, and a twelfth of that in memory for the log's index | Not built: 7 GB of log would take all of a 610 MiB node. |
| Send the entries along with the chunks | That shard's entries, at the follower | Not built: it needs new messages, and a second way into the follower's log, with its own crash ordering. |
| **The leader copies that shard's entries into a space of their own** (224ba6c) | That shard's entries, at the leader | Chosen. Raft sees the *tail* as the start of its log, so the follower and the messages are as they were. A crash only leaves an orphan. |

The tail needs a bound, and the leader does not know its shard's size. So each byte of the snapshot that is sent earns room for two. A follower that runs out of room is
taking data at under half the rate at which the shard is written, and could hardly keep up once it had joined. Its copy starts again, and the leader logs why. We did not slow the writes for it: one sick disk would then hold up a healthy majority.

Reading the code showed two more ways to start again. A transfer ended whenever its node was silent for a moment, and it now has 10 s. And a leader handed back to the preferred node in the middle of one, and now waits. An election still started it again, until [snapshots could resume](rebuild.md).

`TestARebuildOutlastsTheLog` copies 3 MB under steady writes, with a log of 24 KB. Before the change none of its four seeds finished in 45 simulated seconds.
On real processes, with 3 nodes of two CPUs, the page cache not capped, and one run each:

| One shard of orders, 12,000 a second, `--log-retain 64MiB` | 10 million (224ba6c) | 20 million (da1e606) |
|---|--:|--:|
| From an empty disk until every shard is whole | 96 s, for 3.3 GB | 192 s, for 6.6 GB |
| The Raft log on the leader's disk, throughout | 86 MB | 84 MB |
| The most that the leader's engine held beyond the other follower's | about 140 MB | 374 MB |
| Operations answered each second, before and during | 11,750 and 9,834 | 12,007 and 9,723 |
| Lookup p99, before and during | 15 and 32 ms | 22 and 750 ms |
| The most that a node held, of its memory | 286 of 305 MiB | 581 of 610 MiB |

So it finishes, but that load is too much for one shard on such nodes. They broke the limits before the rebuild, and refused about three writes in ten during it.
The 750 ms is from the first four seconds after the kill, in which 2,187 lists failed; the median second had 29 ms. We did not find out why those four were so bad. In the smaller run only the first was, with 152 ms.

## An index fell off the change log during the load

The first run with one shard of 20 million orders never got to measure a page. The load wrote 150,000 rows a second, a fetch read at most 128 KB and waited for the
busy lane's turns, and so the index dropped further and further behind with no backlog of its own to report. After a minute it was off the log and was rebuilt, and that happened again.
A fetch now reads up to twice what was logged since the last one, and the same load left the index in place.
