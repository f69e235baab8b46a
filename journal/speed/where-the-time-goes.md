# Where the time goes

[The peak on a billion records](../cluster/peak-on-a-billion.md) has the later table.

## The questions, written before the machines were started

One machine has no room for more than 40 million records, and its nodes share a disk and a kernel. So it cannot answer these:

1. **Where does the time go on a billion records,** with memory for a third of them: in the load, in the builds, and at 200,000 operations a second? Which machines are last, and why?
2. **Does the worst hour hold there?**

A billion records take 1.1 TB, and a machine has 24 GB of disk. With room for `by_status`, compactions and a lost node's replicas, that needs 75 servers, of which five hold only the catalog.
They get four cores each, and the load comes from 16 more. `bench/timeline.py` records each machine's counters. The limit is 220 core-hours.

After that run we asked two more:

3. **Where does the time go at Quillmart's full size:** 6.4 billion records on 900 nodes, with 300 base shards? A shard is then 6.4 times as large, and has its node nearly to itself.
4. **Do 900 nodes carry the peak across a real network,** through a zone's cut and a power cut?

The records take 5.5 TB in replicas of 6 GB, so 450 machines are the fewest that have room. Each has two cores and runs two nodes. 900 machines of one core would leave no core for the tunnel beside a busy lane.
The load comes from 40 more, of three cores. The limit is 820 core-hours, which is 48 minutes.

## In short

**The full size was loaded, but the main job did not run on it.** Building the merchants' index would have taken 29 minutes, which was more than we had left. The main job ran on 1.4 billion records and 900 nodes, and on a billion and 75.
It kept its limits at 50,000 and 100,000 operations a second there. **It failed at the peak of 200,000 on both, and no worst hour held.** No answer was wrong. No audit ended.

The machines were virtual, and every packet went through a tunnel on their own cores. Their hosts withheld 6 to 18% of the CPU on average, and 40 to 69% from a few machines for minutes. Each row is one run.
The 75 ran a92c8703, and took 141 core-hours. The 900 ran c3c209f6 with a fix to the heap, and from the power cut on 5d8d506a less a few merges. They took 696.

## The table

The shares are of all the servers' CPU time, up to the 90%. *Computing* is the nodes' processes, their system calls included. *Sending* is everything else that was busy, which is nearly all the tunnel.

| Phase | Took | The limit | Half; 90%; last | Computing | Sending | On disk | Stolen | Waiting | For what, and why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **75 machines, a billion records** | | | | | | | | | |
| Load | 230 s | 26 s | 210; 212; 212 s | 30% | 10% | 3% | 11% | 46% | Syncs of the log. Each generator waits for the slowest of its 17 shards, so servers end together. Generators ended at 182, 196 and 225 s. |
| Build `open_by_merchant` | 177 s | 8 s | 162; 162; 162 s | 31% | 9% | 2% | 13% | 44% | Every source waits for the slowest index shard. The fullest machines had lost 44% of their CPU. |
| Mix at 100,000: a login | 15; 201 ms | 6.8; 142 ms | | 22% | 20% | 2% | 18% | 38% | The network and the hosts. No call failed. 660 µs an operation. |
| Mix at 200,000: a login | 24; 399 ms | 10; 154 ms | | 27% | 23% | 2% | 17% | 32% | **1.9% failed,** most of them pages of the top merchant, which the build had spread. |
| **900 nodes on 450 machines, 6.4 billion records** | | | | | | | | | |
| Load | 721 s | 26 s | 513; 574; 721 s | 21% | 10% | 1% | 7% | 61% | The 40 generators, whose times these are. Each hashes every id, and the one that we watched had its three cores full. Of the last four, two were on slow machines and two waited for a shard. |
| Build `by_email`, of 400 million | 530 to 610 s | 13 s | | | | | | | It ran beside the other two, and filled one machine's disk. Over 100 s of it was the search for duplicates. |
| Build `open_by_merchant` | **26% in 447 s** | 12 s | | 15% | 7% | 1% | 6% | 71% | The shards of the two largest merchants. Their machines were full, and compacted seven bytes for each that they logged. |
| Serve again after a power cut | 32 s | 2 s | 371 of 381 shards at 28 s | | | | | | The catalog did not answer for 23 s. We did not trace that, but later found [a likely cause](../bugs/bug-poll-buries-the-catalog.md). |
| **The same 900 nodes, 1.4 billion records** | | | | | | | | | |
| Load a billion orders | 136 s | 4 s | 111; 129; 136 s | 16% | 9% | 1% | 7% | 67% | The 20 generators |
| Build `open_by_merchant` | 185 s | 2 s | 183; 183; 183 s | 12% | 7% | 1% | 7% | 74% | The largest merchants' shards |
| Mix at 50,000: a login | 3.3; 38 ms | 2.5; 36 ms | | 15% | 11% | 2% | 8% | 64% | The network and the hosts. No call failed. 2,700 µs an operation. |
| Mix at 100,000: a login | 5.8; 1,491 ms | 3.4; 226 ms | | 18% | 16% | 2% | 8% | 56% | The generators sent 1.2 s late at the p99. 0.001% failed. |
| Mix at 200,000 | | | | 25% | 23% | 3% | 12% | 38% | **3.9% failed.** The generators were seconds late, but the busiest servers were full too, and refused calls. |

**How the limits are counted.** A load must write each replica's bytes once, and a build must read one replica's. These disks gave about 470 MB/s for each second that they were busy. A restart must wait 2 s by rule.
A request's row gives its median and its p99, and its limit is a bare round trip's under the same load. One machine's roofline is 60 µs an operation.

## The faults

| | 75 machines, a billion records | 900 nodes, 1.4 billion |
|---|---|---|
| Load | 100,000 a second for 300 s | 50,000 for 150 s |
| Faults | One machine down, `by_status` built, one busy index leader killed for 40 s, and its zone cut off for 30 s | The same, with a kill of 20 s |
| Failed calls | **3.1%** | **0.047%** (goal 0.01) |
| p99 of a login; a page; the floor | 991 ms; failed; 179 ms | 215; **672**; 131 ms |
| A match appeared within | not always | **4.4 s** |
| The build, at the end | 23%, after a further minute without load | 24% |
| The checker beside it | Its history was cut short as we fetched it | No violation in 55,280 calls, but its audit gave up waiting for the cluster to settle |

The second run has far less load on each machine, so the two columns do not show what the fixes gained.

## What the runs found

| Found | Done |
|---|---|
| **A build spread the two largest merchants,** nine and five wide, for their share of the rows. So after a restore a tenth of all pages waited for the slowest of up to nine shards, and one slow machine failed them all. | A long tail's head is spread only as its size demands. The price is the build: by our reckoning its busiest shard then has 4.7% of the entries, where it had about 3%. Neither was timed alone. |
| **A dead node was never rebuilt.** The catalog changed leaders eight times in five minutes, as its machines fell sick, and each began the wait afresh. | The silence is logged. The first note came after 10 s, which made the catalog log an entry in a test that then restores all its disks, and so lost that entry by design. It now comes after 15 s, and the test is unchanged. |
| **Forty callers who polled the status stopped the catalog of 900 nodes** for some seconds. Each roll call asks every node, and there were twenty a second. `status` then offered to give up 26 sound nodes. | Roll calls ask 2,000 nodes a second at most. In a test of 600 nodes that cut 12,000 heartbeats a second to under 3,000. |
| The loader waited for all shards to show a count at once, which among 270 may never be. | It keeps each shard's highest. |
| Up to 23% of a node's CPU went into touching pages that the runtime had just handed back. | The heap stays below that mark. |
| 1,831 detours and 310 spells of sickness in nine minutes, with no link broken. | [Rules for noisy hosts](../recovery/noisy-hosts.md). On the 900, between 33 and 81 nodes were sick at a time, nearly all for stolen time, and some detours remained. |
| **A copyset with one node dead and one starved served little for 40 s after the zone healed.** The starved node was answering calls that were 15 s old. | Not mended; see below. |

**What failed: the newest first.** We let a standing queue of reads serve its newest job first, refused calls that had passed their deadline, and took small answers of row checks out of the queue.
In a test of the queue alone, that took the reads answered in time from none to half. On three real nodes it gained nothing. Three runs of each, in turn, on a busy machine:

| Answers a second | Before | The trial |
|---|--:|--:|
| 20,000 offered to one CPU | 10,778; 11,719; 10,058 | 10,553; 9,226; 11,235 |
| 8,000 offered, one node frozen and one running for 4 ms in 54 | 117; 567; 111 | 9; 116; 64 |
| The 10 s after that | 5,571; 3,758; 3,063 | 4,029; 3,577; 5,313 |

So it is not in the product. Its commit is in the history as "Serve the newest reads of a standing queue".

## What stands in the way

- **Bulk work mostly waits, at 9 to 140 times its limit.** A build goes at the pace of its one busiest index shard, since each source sends a chunk to all and waits for all. That shard takes its entries in random order, and compacts them.
  Sources should write sorted runs that wait on their own disks, and each index shard should merge those once. Spreading a value's old rows widely, and its new ones not at all, would serve both the build and the page.
- **The mix is at the floor's p99 while machines have room, and then fails at the few that are full.** At 200,000 on 900 nodes the average machine was 38% idle, and the three busiest 3 to 4%. A login there also needs a read from the disk.
- **A large cluster is dear.** 900 nodes took 136 cores at 50,000 a second and 157 at 100,000. Nearly every message has a packet and a wake-up of its own, and 15% of a core goes on each node before it has much to do.
