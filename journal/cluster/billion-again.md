# The billion again, with its audit

## The questions, written before the machines were started

[The last run](peak-on-a-billion.md) held, but with longer batches than the product has, and no audit ended. One machine has no room for these records.

1. **Does the peak hold for ten minutes with today's code,** while the top merchant's machine dies, and **does the audit end and pass?**
2. **How long does a node with 13 GB take to restart,** after SIGTERM and after SIGKILL, under load?
3. **Does the top merchant's copyset outlive one dead and one starved node?** A new index leader used to collapse there, and no run has shown the cure.
4. **At what rate do calls fail, and is service back within 3 s of that rate's end?**
5. **How soon does the cluster serve again after all its machines lose power,** and is every write still there?

The cluster is the last one's: 75 servers of eight cores and 32 generators of three, and one machine more that joins the results. The limit is 480 core-hours.

## In short

**The peak did not hold: 0.04% of the calls failed, where 0.01% may.** The hosts withheld 22% of the CPU, against 8% last time, so the two runs do not compare the versions. Nearly all failures were [the top merchant's](#the-top-merchants-pages-collapse-open).
**No answer was wrong, and the audit ended and passed twice,** the second time after a power cut of all servers. The billion stands for the full size. Each figure is one run, at 1ee8c40e2 but for the audits' readers. It took 460 core-hours.

## The table

The data and the run were [the last ones](peak-on-a-billion.md#the-table). The top merchant's leader was frozen at 200 s, and its machine destroyed 15 s later. Its replicas were rebuilt from 500 s on.

| 200,000 a second for ten minutes | Target | Now | Last time |
|---|---|---|---|
| Stolen CPU; on the worst machines for seconds on end | | 22%; over 60% | 8% |
| Failed calls, of 120 million | 0.01% | **0.041%** | 0 |
| Token holders among them | 0 | **6,088** | 0 |
| Slower lookup's p99; the floor's, in ms | twice | **222**; 89 | 73; 56 |
| The same in the 10 s after the death | twice | **174**; about 66. None failed, and the slowest took 778. | 49; 28 |
| A match appears within | 2 s | **7.7 s** | 1.1 s |
| The generators sent late, p99 | | 34 ms | 14 ms |
| Wrong answers | 0 | 0 | 0 |
| The audit | passes | passes, in 381 s | stopped |

The shares are of all the servers' CPU time, up to the 90%, and the limits are counted as before. The audit's is a guess: one lane's pass over the top merchant's 30 million entries, at 1 µs each.
A machine has finished when it has written 98% of the phase's bytes. For the audit the times are the generators'.

| Phase | Took | The limit | Half; 90%; last | Computing | Sending | On disk | Stolen | Waiting | For what, and why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load | 146 s | 26 s | 140; 145; 146 s | 25% | 7% | 3% | 15% | 51% | Not traced. One replica fell so far behind that it was copied. |
| Build `open_by_merchant` | 131 s | 8 s | 120; 128; 131 s | 25% | 6% | 2% | 16% | 50% | Not traced |
| The mix before the death | | | | 19% | 14% | 2% | 23% | 41% | The network and the hosts |
| The mix after it | | | | 21% | 15% | 2% | 21% | 41% | The same. Over the whole run an operation took 603 µs. |
| A login, over the whole run | 10.1; 134 ms | 7.7; 89 ms | | | | | | | |
| The audit | 381 s | 30 s | 358; 377; 381 s | 10% | 8% | 0% | 14% | 68% | Round trips of the scan of `by_email` |

## The audit

| When half of the generators, and the last, had read | The first | After the power cut |
|---|--:|--:|
| `accounts` | 44; 129 s | 101; 147 s |
| `orders` | 91; 159 s | 159; 256 s |
| `open_by_merchant` | 137; 161 s | 150; 179 s |
| `by_email` | 358; 381 s | 311; 315 s |

The second includes about 55 s in which nothing served, and began with empty page caches. It had 16 readers for each shard of `by_email`, and the first had 8.

**We wasted two minutes of the cluster.** The run's own audit was not divided, and each part began to read everything. That was decided by a part's share of the orders, which with 32 parts was small enough to keep in memory.
It now goes by the table (`TestPartsDivideTheAuditOfALargeTableHoweverManyTheyAre`). We stopped it, and audited from the saved states after one more second at 3,200 operations. Our rehearsal had set `--tracked-orders`, and so missed it.

**We had expected `by_email` to take about 100 s,** from [one machine](../bugs/bug-segments-pass-over-the-whole-index.md). But a page checks its rows at 30 base shards in eight rounds, and each round waits for the slowest of those.
By the counts of calls, the first audit also read many pages twice, since they took longer than they had looked back. A page of one shard is now read once. What is left is to trust an entry's copy of its record, as a login does.

## The harder questions

| | Answer |
|---|---|
| A restart under load | Three stops took 0.5 to 0.6 s. Five starts took 2.9, 3.3, 3.6, 6.1 and **15 s.** [The slow starts waited for a compaction](../bugs/bug-stop-waits-for-compactions.md), which we mended only afterwards. |
| One dead and one starved node | We froze one of the top merchant's three, and stopped another, which then led, for half of every 50 ms. In those 40 s, **359 of 8 million calls failed.** The new leader did not collapse. One generator was up to 6 s late, so the waits mean nothing. |
| The same, unasked | In the long run the dead leader's two partners were left, and one lost 50% to its host. For 11 s the index was behind, and 27,700 calls failed. It ended by itself. |
| 667,000 a second for 20 s | About 550,000 were answered, and 5% failed. Lookups failed more than writes, 7.5% against 1.1%. One node was down. |
| Service within 3 s of that | **Not answered.** The generators were up to 23 s late, and still sent 350,000 a second after the end. Failures fell from 25,000 a second to 3,400 within 2 s, and to none after 14. That takes twice the generators. |
| A power cut of all servers | Half of the nodes had started after 3.3 s, and six took 15 to 46. **Then nothing served,** since the catalog [waits for a dark machine](../../docs/restarts.md#dark-machines): the one that had died 21 minutes before, whose replicas had all been rebuilt. `give-up --if-no-loss`, which `status` named, took 14 s, and 6 s later every shard had a leader. |

The power cut killed the processes, and we emptied their directories in memory and the page caches. But the disks kept what had not been synced, so it does not test the syncs.

## The top merchant's pages collapse (open)

Two spells had 92% of the long run's failures: the 11 s above, and the first 7 s, with 17,000. The next run began with a spell of **48 s,** with no fault, in which up to 3,000 calls failed each second. That is about all of that merchant's pages.
Both runs began from idle, at the full rate. The leaders' hosts withheld a quarter to a half.

The leader's lane was full of lookups, which waited 4 s for their turn and then timed out. Its relays failed with it, and the shard also refused its sources' calls. Handing over did not end it: the next leader did the same.
Its slowest calls took up to 9 ms of work each, where they usually take 30 µs.

**What we suspect.** A token holder's page ends at its own order, so no two can be shared. The top-N cache has 128 rows, which that merchant makes in less than 0.1 s. A page that has waited for longer misses it, and goes through all changes that are not yet applied.
A leader that is behind has 2,048 of those. So the wait makes the work. In two profiles of that leader, both outside a spell, that pass was 70% of a miss. We have no profile from within one.

**What we tried.** On one machine we gave one merchant the same rates, and then twice as much, and stopped the nodes for two thirds of the time or for a second. Calls failed meanwhile, but pages stayed cheap, and it did not last. We could add no delay between the nodes there.
So we changed nothing: an ordered index of those changes would be one more way to a wrong page, with no run to show its gain. `TestAPageThatMissesTheCacheCostsNoMoreAtALeaderThatIsBehind` is an expected failure for that cost alone.

**Later** we found that the pages with bounds were the benchmark's probes, and [mended the queue that they filled](../bugs/bug-top-merchants-pages-collapse.md).

**Next,** take profiles of the three nodes in the first seconds of a run. Three servers and four generators with only that merchant may be enough.

## What the full size needs

**Do not run it yet.** The billion has not held, and the full size has the same top merchant on smaller machines.

[The steps](../../bench/fleet/README.md) are the billion's, with these changes.

| | |
|---|---|
| Machines | 450 servers of 2 cores, 8 GiB and 24 GB of free disk; 32 generators of 3 cores; one of 4 for the results. That is 1,000 cores, so **1,000 core-hours are 60 minutes.** Fewer servers lack the disk for 5.8 TB. |
| `machine.py` | `--nodes 2 --size "--accounts 400000000 --orders 6000000000 --merchants 1000000 --seed 96"`, and `start --cores 1 --memory 2GiB`. Two nodes on a machine have been rehearsed only on one. |
| `--start-at` | Three minutes ahead. The generators' memory is untried at this size, so watch it. |

| Step | Minutes | From |
|---|--:|---|
| Starting the machines | 6 | |
| Load | 12 | [Measured](../speed/where-the-time-goes.md) |
| Builds | 14 to 30 | 6.4 times the billion's; and a quarter was once built in 7.5 |
| Preparing, and the mix | 3 + 10 | |
| Gathering | 3 | |
| **Without the audit** | **48 to 64** | 800 to 1,070 core-hours |
| The audit | 25 to 30 | 6.4 times the billion's 260 s of `by_email`. The other stages take about 17 side by side with it, if the disks keep up. |

**So the audit does not fit in 1,000 core-hours,** and with it the run takes 1,200 to 1,600. To stay within them, give `--audit=false`, shorten the mix by as much as the builds take over 25 minutes, and stop at minute 57.
`--email-shards 64` should bring the audit down to those 17 minutes, but is not Quillmart's layout. Machines of two cores failed 3.9% at the peak before, so expect to show the size, at 50,000 a second, and not the peak.
