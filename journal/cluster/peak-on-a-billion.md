# The peak on a billion records

## The questions, written before the machines were started

[Last time](../speed/where-the-time-goes.md) 1.9% of the calls failed at 200,000 operations a second. One machine has neither room for these records, nor a network whose packets cost cores, nor hosts that take CPU from single nodes.

1. **What fills the few machines that are full,** once the generators keep up? Is it their shards, their packets or their hosts?
2. **Does the audit end,** now that its parts share all of it?

The cluster is the last one's, which is the smallest with room for the records: 75 servers of four cores. There are twice as many generators, 32 of three cores. The limit is 170 core-hours.

After that run we asked:

3. **Do fewer calls fail if a robbed node leads on,** and do longer intervals between commits leave the machines more room? A third of the cluster has the same load on each machine, if its top merchant has a larger share.
   So 24 servers and 11 generators run the versions in turn, three times each. The limit is 80 core-hours.

4. **Does the peak now hold for ten minutes, with a machine killed?** That takes the first cluster again, for at most 180 core-hours.
5. **If it does not: does it hold with twice the cores,** which is about what [we advise renting](../../docs/capacity.md)? The limit is 290 core-hours.

Once the scan of `by_email` and the stop of a node [had been mended](billion-again.md), there were further questions. They are written there.

## In short

**On 75 machines of eight cores the peak held for ten minutes: none of 120 million calls failed,** though the top merchant's machine died on the way. On four cores 6.5% failed. **No audit ended.**
The billion stands for the full size of 6.4 billion. Each is one run, and each would be void on one machine, since the hosts withheld 8 to 20% of the CPU.

**Neither run had the released code.** Both had [longer cycles and commit intervals](#longer-cycles-and-commit-intervals), which were taken out afterwards. They save an eighth of the nodes' CPU, and the eight-core machines were 60% idle. But no run shows the peak without them.

## The table

There were 60 million accounts, 940 million orders and a million merchants, with default flags and 64 clients. Five of the 75 servers held only the catalog. A server had about 13 GB of data, and 16 or 32 GiB of memory, so few reads went to the disk.
The long runs were `bench failover --rate 200000 --duration 10m`. At 200 s the leader of the top merchant was frozen, and some 20 s later its machine was destroyed. Its replicas began to be rebuilt five minutes later.

| 200,000 a second | Target | 4 cores, before the changes (7c3d58db): three runs of 60, 60 and 45 s | 4 cores, ten minutes (62d3f246) | 8 cores, ten minutes (7be6763d) |
|---|---|---|---|---|
| Stolen CPU | | 8; 8; 13% | 20% | 8% |
| Failed calls | 0.01% | **1.6%**; 0; **0.05%** | **6.5%** | 0 |
| Token holders among them | 0 | **13,777**; 0; **885** | **1.2 million** | 0 |
| Slower lookup's p99; the floor's, in ms | twice | **failed**, 58; 71, 42; **272**, 64 | **failed**; 164 | 73; 56 |
| The same before the death | twice | | **failed** | 52; 44 |
| The same in the 10 s after it | twice | | **2,916** | 49; 28. The slowest took 635. |
| A match appears within | 2 s | **failed**; 0.6; **4.0 s** | **failed** | 1.1 s |
| The generators sent late, p99 | | 28; 17; 32 ms | 297 ms | 14 ms |
| Wrong answers | 0 | 0; 0; not checked | 0 | 0 |
| The audit | passes | **stopped after 364 s** | **gave up** | **stopped after 11 minutes** |

The third short run had lost its `--state`, so its oracle was out of date and its 932,436 complaints mean nothing. The node that it froze led nothing.

The shares below are of all the servers' CPU time, up to the 90%. *Computing* is the nodes' processes, and *sending* is everything else that was busy, which is nearly all the tunnel. The limits are counted [as before](../speed/where-the-time-goes.md#the-table).

| Phase | Took | The limit | Half; 90%; last | Computing | Sending | On disk | Stolen | Waiting | For what, and why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **4 cores, before the changes** | | | | | | | | | |
| Load | 165 s | 26 s | 148; 152; 164 s | 39% | 11% | 2% | 5% | 42% | Syncs of the log, and the pacing of bulk work |
| Build `open_by_merchant` | 101 s | 8 s | 95; 95; 101 s | 46% | 10% | 2% | 5% | 37% | The slowest index shard |
| The mix, second run: a login | 7.4; 71 ms | 4.0; 42 ms | | 29% | 29% | 2% | 8% | 32% | The network and the hosts. 438 µs an operation. |
| **4 cores, ten minutes** | | | | | | | | | |
| Load | 202 s | 26 s | 181; 195; 199 s | 33% | 10% | 2% | 11% | 45% | The fullest machines lost 50 to 59%. |
| Build | 181 s | 8 s | 171; 171; 181 s | 33% | 8% | 2% | 15% | 42% | |
| The mix after the death | | | | 31% | 23% | 1% | 20% | 25% | The top merchant's copyset. 463 µs. |
| **8 cores, ten minutes** | | | | | | | | | |
| Load | 127 s | 26 s | 116; 120; 126 s | 28% | 8% | 2% | 5% | 57% | |
| Build | 85 s | 8 s | 81; 81; 85 s | 30% | 6% | 2% | 5% | 57% | |
| The mix before the death: a login | 4.9; 52 ms | 3.6; 44 ms | | 15% | 15% | 1% | 8% | 60% | The network and the hosts |
| The mix after it | 4.6; 86 ms | 3.5; 63 ms | | 17% | 16% | 1% | 7% | 59% | In the worst seconds the generators were late. 469 µs over the whole run. |

A request's row gives its median and its p99, and its limit is a bare round trip's. The four clusters took 160, 95, 160 and 320 core-hours.

## What fills the few machines

**Not the top merchant alone.** Its leader was 24% idle, like the others. On four cores the tunnel takes as much as the node does, and a machine is full while it still shows 10 to 15% idle.

**A peer that leads nothing.** In the three short runs, 90% of the refusals were at nodes one of whose two peers led nothing, which were a quarter of the samples. Nearly all sickness was for stolen time.
The run that failed 1.6% did so in one copyset, where a node lost 40% and handed over, and another was merely slow.

**And then a collapse, at a new index leader.** Its lane took single turns of about 6 s, so its followers elected another, which did the same. In one profile 29% of the node's CPU was in one event, which let the pages go that had waited for the leader's leases.

| Cause | Cure | Alone |
|---|---|---|
| A page that missed the top-N cache sorted all the changes that were not yet applied. A leader that is catching up holds thousands, and so the pages kept it from applying them. | A heap, from which a page takes what it needs (`ingest/bykey.go`) | Among 10,000 changes: 5.9, 5.0 and 5.7 ms, against 2.0, 1.8 and 1.9 |
| The guess of a page's cost scans too. It ran outside the lane's share for reads, and also for pages that had timed out. | It waits for that share (`query/scan.go`). | A test shows it. Not timed. |

The tests are `TestEachKeysLastMutationComesInOrderAndTheFirstFewTakeNoSort` and `TestTheGuessOfAPagesCostWaitsForTheLanesTimeAndIsNotMadeForOneThatHasEnded`.
Only the run on eight cores had these cures, and no lane was full there. **So no run shows that they end the collapse.**

**Touching pages that were there.** Twice a second a node asked the kernel to populate its whole heap, which costs a walk of each small page. It now asks `mincore` first.
For 512 MB that takes 0.6 to 2.7 ms instead of 22 to 63. On the machines it fell from 8.7% of the nodes' CPU to 0.7%.

## What we tried and took out

These ran in turn on 24 servers of four cores, with 320 million records and 70,000 operations a second. Each run took 45 s, began with a restart of all nodes, and froze the top merchant's leader at 25 s. The hosts withheld 7 to 18%.
The switches are in the history, as commits that begin with "Trial".

### A robbed node leads on

We let a node whose host takes 30% more than its peers' do keep its shards until its lanes were late (e3ca9aff). One that lost 66% then kept a shard on each lane, since a lane's busiest goes last. So a second form gave any shard away from a delay of 5 ms on (755df788).

| Failed calls, of 3.15 million | | |
|---|---|---|
| It hands everything over | 0; 269; 68 | 8,370; 0; 0 |
| The first form | 329; 0; 4,462 | |
| The second form | | 1,211; 37; 0 |

That shows no gain. In the long run on four cores, which had the second form, a robbed node also won elections, since only a sick one is passed over. 27% of the refusals before the death were at leaders that had lost over 40%. So it is undone.

### Longer cycles and commit intervals

| µs an operation | The nodes | The whole machines |
|---|---|---|
| Cycles of 0.1 ms | 376, 377, 392 | 775, 731, 737 |
| Cycles of 1 ms | 326, 348, 353 | 687, 709, 701 |
| A commit every 2 ms | 356, 374, 372 | 734, 770, 749 |
| Every two round trips, up to 8 ms; also with `mincore` | 345, 367, 359 | 722, 741, 686 |
| `--commit-interval 16ms`, once | 342 | 695 |
| Neither | 369, 378, 375 | 734, 741, 736 |
| Both, by the round trip (62d3f246) | 318, 329, 345 | 666, 668, 673 |

We had measured them only under load. At a light one, with round trips of 2 ms, a tester found that a create's median went from 7.2 to 12.2 ms, and a close's p99 from about 20 to 29, which breaks its limit. So they are out (d0578a75), and `--commit-interval` remains.
The next try should lengthen them only while the machine is short of CPU. The round trip that admission goes by is no sign of a network, either: on one busy machine it is 1 ms.

A run with `--lanes 2` is void, since two nodes took 14 and 28 s to restart. They wrote about 60 MB/s on one core meanwhile, which we did not trace.

## The audit

Each part had scanned every account and logged in to all of its own, and one reader had paged through the top merchant's 30 million orders. Now accounts go into ledgers as orders do, a scan's segments are the shards, and a large merchant is read in stretches.
With that, the 16 parts that had no share of `by_email` ended after 75 to 91 s. Small audits pass, and the tests' planted faults are found.

**The scan of `by_email` is what does not end.** With one reader for each shard of 3.9 million entries it was stopped after 364 s. With eight it was stopped after 11 minutes, on an otherwise idle cluster.
A shard then answered 145 calls a second, and most readers got the same 134 KB a second, which looks like a fixed wait that we have not found. A scan of a unique index also reads its rows at the base shards.
After the failed long run all parts gave up within 91 s, as their pages timed out. They now go on while others get through, and send fewer at once.

## What stands in the way

- **Of the audit:** that scan. Trace its pace on one machine, with a few million accounts. `index verify` compares the same without sending rows to a client, and could take its place.
- **Of four cores:** a copyset has no room to lose a node on such hosts. The median machine was 70% busy with all three, and only leaders move for load.
  With one dead and one losing half of its CPU, the top merchant's copyset collapsed, and a million calls failed in each of the last six minutes. Its nodes then refused up to 93,000 lookups a second.
- **Of twice the least cost:** an operation takes 469 µs in the nodes and 925 in the machines, where one machine's roofline is 60. Two fifths of the nodes' time is in system calls, and the machines send 16 packets for an operation, the tunnel's own included.
- **Of a quicker p99:** the hosts. It is 1.2 to 1.8 times the floor's, and the floor's is twelve times its median.
