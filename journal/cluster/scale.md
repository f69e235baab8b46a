# Hundreds of processes, and hundreds of machines

**The latest runs** are [at the end](#after-the-work-on-slow-machines), after [the first ones of the new data path](#the-new-data-path-on-eight-core-machines). The sections before those are about the first version.

**In short.** The largest cluster that ran had 300 one-core machines, and the most data was 20 million records, on 275 of them. There was no wrong
answer and no collapse. In the last of three runs, 300 machines kept the limits at 16,000 operations a second, went through their faults unaided, and answered 184,000 of
200,000 far outside the limits. That misses the goals for speed by far.
**900 machines never ran.** Once we asked for them, and after 18 minutes none could be started. Starting 300 takes 12 minutes, and three runs of that size used up what we had set aside for the large one.
The machines, the raw results and the plots are in [bench/results/scale](../../bench/results/scale/README.md).

## The problem: packets

We had expected the cost of an operation to be its work. On these machines it is its packets: a busy machine gave our process a quarter of its core.
A toy that only sent 1,400 small messages a second took 33 to 50% of a machine. An operation is about eight messages, and in a large cluster few share a packet.
In the first run on 300 machines no rate kept the limits, and an index leader's machine was 41% busy when idle.

| Tried | | |
|---|---|---|
| **One connection for both directions** | With one each way, every frame drew a bare acknowledgement. In the toy, a third fewer packets and over a quarter less CPU. On 30 machines the p99 of `list` at 8,000 a second went from 135 ms to 47, and 48,000 of 50,000 were answered instead of 35,000. | Kept. Later code gave back part of that: 69 ms and 41,000. We did not find where. |
| UDP, in the toy | Half the packets, but only a tenth less CPU than a two-way connection. | Not built. |
| **Couriers** for routine fetches (`route/courier.go`) | On 100 machines at 500 a second, an index leader's machine had 1,340 packets a second instead of 2,420, and was 21% busy instead of 35%. At 16,000 the p99 of `list` was 52 ms instead of 80. | Kept. Reported lag grows by up to 150 ms. |
| **The catalog's nodes hold nothing else,** beyond 64 nodes | Its leader had shared a machine with an index leader, 35 to 69% busy. Now 17 to 27%, at any rate. | Kept. At first that made them the idlest nodes, and so couriers. |
| An idle disk is synced once a second, not ten times | Not measured alone. | Kept. |
| Bells by channel on one core | On 100 machines, a fifth less CPU at 2,000 a second, and a p99 of 73 ms instead of 146 at 16,000. | Kept. |
| A polling cycle of 0.5, 2 or 5 ms instead of 0.1 | 15 to 40% less CPU in our process at light load, and no more throughput. A better p99 at 0.5 ms turned out to belong to whichever ran second. | Dropped. |
| Sending at most every 10 ms; delaying TCP's acknowledgements | No gain. | Dropped. |
| Refusing writes after 100 ms in a lane's queue, instead of 4 | 41,000 answered of 50,000, instead of 22,000. The host's pauses had looked like overload. | Kept, as `--shed-after`. The price is waits of seconds in overload. |

We did not build refreshes that ride on marks: at 33,000 a second a pair has a mark only every 2 s. Nor machines of their own for index leaders: at 300 that doubles up the base leaders instead.

| The second run on 300 machines, leading a shard of | Idle, at first | Idle | 8,000 a second | 33,000 | 100,000 |
|---|--:|--:|--:|--:|--:|
| `open_by_merchant` | 41% | 15%, 870 | 28%, 1,530 | 55%, 3,640 | 94%, 7,450 |
| `by_email` | 22% | 11%, 520 | 29%, 1,730 | 70%, 5,010 | 97%, 9,620 |
| `orders` | 17% | 10%, 480 | 19%, 850 | 39%, 1,980 | 69%, 4,720 |
| Packets sent for an operation, by all nodes | | | 21 | 12 | 9 |

That is how busy the median machine was by its own accounts, withheld time included, and its packets a second, in and out. Seen from the host, the
median was 48% over half a minute of 33,000 to 50,000, and memory 17 to 19% of 4 GiB, or 29% with 20 million records.

## 30, 100 and 300 machines

| Machines | p99 of `list` at 8,000 a second | At first | Within the limits | With under 1% errors | For each machine | Most answered | For each machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| 30 | 69 ms | 315 | none | 16,000 | 530 | 41,000 of 50,000 | 1,360 |
| 100 | 36 ms | 672 | none | 33,000 | 330 | 49,500 of 50,000, the most offered | 495 |
| 300 | 7.4 ms | 126 | 8,000 | 50,000 | 170 | 241,000 of 330,000 | 810 |
| 300, the last run | 4.5 ms | | 16,000 | 50,000 | 170 | 257,000 of 330,000 | 860 |

The goal was 1,100 a machine within the limits, and at 300 machines 80% of the figure at 30. We have 53, in three runs of 6 s. By the looser measures, 300 machines have 31% and 63% of what 30 have.
The last run's machines were a third less busy at each rate than the second's, so little of its gain is the code's.

**Where it stops.** First at the busiest leader of `open_by_merchant`, which we take to have the top merchant. In the last run it was 83% busy at 33,000 a second, when the median base leader was 25%.
By 100,000 the median leader of `by_email` was 86% busy, and of `open_by_merchant` 72%. More machines relieve none of those. Beyond that batches grow, so answers still
rise. At 330,000 the generators fell behind, and we went no higher. Ten seconds later the limits held again at 16,000.

| Tried in the last run, once each; p99 in ms | 16,000 | 33,000 | 50,000 | |
|---|--:|--:|--:|---|
| `login`, all to the leaders of `by_email` (037de14) | 6.4 | 22 | 38 | Their machines were 46% busy at 33,000, the busiest 83%. |
| `login`, **shared with the followers** by the value's hash | 6.3 | 8.0 | 25 | 35% and 60%. Kept, where a cluster has more nodes than the index has shards. An unknown email takes one more round trip. |
| `list`, no merchant spread | 4.9 | 28 | 50 | Kept. |
| `list`, with `--hot-rate 1000 --hot-reads 300` | | 70 and 75 | 106 | Five merchants were spread, up to 8 wide. We had expected this to relieve the top leader, but the busiest was then 90% busy: gathering a page costs more packets than the writes did. |

As measured, a lookup also went to the leader after 20 ms. That would double the work of a slow cluster, so it now waits until the follower is suspect, or for 150 ms.

**With 20 million records,** on 275 machines, lookups were much the same: a p99 of 12.5 ms for `login` and 7.8 for `list` at 8,000 a second. `close` had 146, which we did not explain. Of 200,000 a second, 147,000
were answered, and 151,000 with `by_status` being built; the rest were mostly refused, and a new order took 10 s or more to be listed. Between those two runs, 16,000 were served with a p99 of 28 ms for `list`. The checker ran
through the second and passed, with 10,295 calls. The build scanned 500,000 rows a second at best and stood still in the overload. It had done 8.9 of 19.5 million rows when our time ended.

## Faults on 300 machines

The last run, at 16,000 a second with 2,350 token queries a second among them, and 1.7 million orders:
- One base leader lost power and another was frozen. Nothing failed, and in the next 5 s the lookups' p99 was 6.9 ms. Then `by_status` began to be built, and its first second was slow for everyone. Over the whole 10 s, 0.9% of the worst
  kind took over 250 ms (goal: 1%), and the p99 was 37 ms for `login` and 10 for `list` (goal: 20, for those that do not involve the lost machines; we set the generator's mark 10 s early, so it did not count those apart).
- `by_status` was built in 11 s with that machine down. Later, with status=open over 18 buckets, its page had a p99 of 49 ms, and a match was visible within 79 ms. At 33,000 a second those were 113 and 202 ms.
- A zone was cut off for 20 s, with the catalog's leader in it. 22 requests failed, in the first two seconds.
- **Healing still costs more than the cut,** but service returns unaided. When leaders moved back, 5 s after the healing, 4,500 requests failed in five seconds: a third of `list` in the worst one. None failed
  afterwards, although the tunnels of two machines stayed broken in part. We followed one index leader: 137 of its dials went unanswered for 3 s. These tunnels are made when first used, and it needed hundreds at once.
- The catalog's first node then lost power, which changed nothing for clients. The catalog's machines were at most 32% busy, over any 2 s.
- The generator found no wrong answer. The checker found none in 46,862 calls, and its audit passed once the two machines had been started again.

**The run before did not recover.** After its healing up to 94% of `list` failed for 10 s, and then 6 to 10% until we drained three machines. Its audit got no answer to eight calls.
Leaders that reached a follower, but not their callers, went on leading. That led to [detours](../recovery/detours.md).

**Adding machines.** 18 joined 6 at 6,000 a second, and had their share of replicas and leaders after 18 s. 0.05% of requests were refused. The p99 of `list` was 150 to 390 ms before, 800 in the worst second, and about 50 afterwards.
The highest rate with under 1% errors rose from 8,000 to 33,000. The 6 had collapsed under overload, to 2,700 of 50,000; that was before the present admission. An earlier try, from 6 two-core machines to 12, had raised nothing.

## Slow links on one machine

The failures after that healing were staged again, with nodes' [detours](../recovery/broken-links.md), behind the proxies of `chaos`. A third of the nodes, one of each copyset, were cut off for 17 s.
Then their links to their copysets returned at once, and those to all other nodes and to the clients as below. There were about 450 calls a second, each with a timeout of 2 s. Each row is one run, and no answer was wrong.

| Nodes | The other links | Calls that failed | Slowest after the healing |
|--:|---|--:|--:|
| 18 | Each is made 4 s after it is first tried | 0 | 77 ms |
| 18 | Dead for 15 s more | 0 | 123 ms |
| 18 | Dead for 5 s from when leaderships return | 0 | 555 ms |
| 30 | The same | 0 | 702 ms |
| 18 | The same, without detours | 58, over 4 s | |
| 30 | The same, without detours | 62, over 5 s | |

In the first two, leaderships stayed away until the links were there, since a node that needs a detour gets none back.
One more run of 30 shared its eight CPUs with a package of tests, and **failed** about 170 calls, beginning before the healing. That was not traced. Its twin without detours failed 65, all after leaderships had returned.

## Twelve machines

The checker passed through power loss (one, two zones, all), three kinds of partition, packet loss, slow disks, clocks that jumped by an
hour, a replaced machine and an emptied disk: 732,742 calls, seed 1201. It passed again after the work on speed: 506,020 calls, seed 1202.
And at 9336b6c, before the last fix to the witness: 399,153 calls, seed 1203. In that run our script failed to restart the machine with the emptied disk, and the audit waited until we did, two minutes later.

| Two cores each; p99 over the next 10 s, in ms | `login` | `list` | `token_list` | Worst second | Uninvolved | Slowest token holder | Limits hold again |
|---|--:|--:|--:|--:|--:|--:|--:|
| Goal | 25 | 25 | 25 | 500 | 20 | 2,000 | 5 s |
| Killed, at 1,500 a second | 9.4 | 6.7 | 7.0 | 107 | 9.0 | 146 | **11 s** |
| Frozen | 7.5 | 6.7 | 6.3 | 112 | 7.0 | 249 | 1 s |
| Killed, at 4,000 | 22 | 18 | 18 | 185 | **22** | 602 | **no** |
| Frozen | **28** | **29** | 22 | 334 | **26** | 334 | **no** |

At 4,000 these machines are outside the limits all through the run. Fetches did not grow: 35,500 a second before, and 35,200 after.

**The stalls of 0.9 s** that earlier runs had, with and without faults, are most likely the network's. We ran a probe on each of 12 machines that timed a sleep, a sync, and a round trip that only the kernels handle.
In five minutes it logged one event of over 100 ms: a round trip of 623 ms between two machines. The only stall of the 150 s without faults, of 864 ms, was in the same two seconds.

## Many processes on one machine

The machine had 32 cores. `ledgerline dev --nodes 300` serves after 1.1 s, and with 900 after 2.9 s. What grows is the 17,760 pairs of a base shard and an index shard, each refreshed twice a second.

| Idle, 300 processes, one reading each | Median CPU | Mean CPU | Median memory |
|---|--:|--:|--:|
| At first: six messages for each refresh | 5.1% | 5.3% | 63 MiB |
| Routine fetches share a confirmation, at a phase of the wall clock for each node | 3.2% | 4.2% | 56 MiB |
| A quiet connection is acknowledged every 8 frames, not every second; writes bypass the runtime | 2.9% | 3.4% | 59 MiB |
| The polling loop, couriers, two-way connections and fewer syncs | 1.7% | 2.0% | 49 MiB |

The goal of 3% is missed by 17 of the 300, at up to 5%; there are 16 couriers and one leader of the catalog. The most memory was 92 MiB, within the goal of 100.

**900 processes** pass the checker and the audit (401eaaa): 60 s of its mix at 300 pieces of work a second, 26,193 calls, and again at 067629a, with 26,036. In an earlier run the audit broke off,
since a source refused to verify an index that was ready. b59b4e3 fixed that.

An earlier try had starved its machine. Reading the router, we found that it makes such a state worse: each call that had waited 100 ms asked another replica at every tick.
Now at most 16 shards are doubted at a tick, by one call each.

**What to try next:** let a node open its links before it gets leadership back; let followers answer pages, so that the top merchant has three machines; place replicas on fewer
partners, since at 30 machines a nearly idle node has 2,000 packets a second.

## The new data path on eight-core machines

### The questions, written before the machines were started

On one machine of 32 cores the new data path keeps its limits to about 100,000 operations a second. There three nodes share one disk and one kernel, and a packet costs no network. So it cannot answer these:

1. **What does a machine carry when its packets cross a network,** and do pinned loops and side links suit that? Six servers of eight cores are the fewest with two copysets.
2. **Do four times the machines give 3.2 times the rate?** That needs 24 servers. A rate holds if the lookups' p99 is within twice the floor's or 10 ms, and at most 0.01% fail.
3. **Does the worst hour hold?** 100 million records need about 150 GB, and 200,000 operations a second twice what one machine carries. Six servers carried 60,000, so with one down and a zone cut off it takes all 24.
4. **After the fixes that the first worst hour led to, does the build end, and do the limits hold?** The same 24 servers, and six more for a few minutes, so that both sizes are swept with one version.
   (We wrote this down for 120,000 a second. The sweeps then went so well that we ran the full 200,000.)

### The machines

They were virtual, with eight cores, 32 GiB and 24 GB of disk. Every packet passed through a tunnel that has one thread, on the machine's own cores. That thread was full at about 80,000 packets a second, in and out.
So a bare round trip took 2 ms when idle, and under load 4 to 10 ms at the median. The hosts withheld 2 to 9% of the CPU on average, and from one or two machines of each set 25 to 50%.
Each cluster was a new set of machines. **Every figure is one run.** Waits are p99s in ms. Packets are the TCP segments that the servers sent for an operation, the tunnels' own included.

### Do more machines give more?

At 4851101d, with default flags, 2.6 million records, 64 clients and 15 s for each rate. Every answer was right, and every audit passed.

| Servers | Offered | Slower lookup | Floor | Slowest write | Failed | Busy: median; most | Node, µs | Machine, µs | Packets |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 50,000 | 16 | 15 | 89 | | 56%; 61% | 255 | 439 | 9.6 |
| 6 | 80,000 | 31 | 27 | 129 | | 65%; 72% | 183 | 296 | 7.1 |
| 6 | 110,000 (two runs) | 48, 28 | 29, 24 | 172, 136 | | 67%; 72% | 157 | 250 | 5.9 |
| 6 | **125,000** | 54 | 37 | 168 | | 62%; 78% | 142 | 231 | 6.2 |
| 6 | 140,000 | 127 | 84 | refused | 0.6% | 71%; 74% | 146 | 227 | 5.7 |
| 24 | 160,000 | 27 | 23 | 106 | | 50%; 63% | 253 | 480 | 10.3 |
| 24 | 200,000 | 30 | 24 | 122 | | 54%; 67% | 239 | 425 | 9.2 |
| 24 | 260,000 | 41 | 32 | 150 | | 51%; 67% | 182 | 325 | 8.1 |
| 24 | **300,000** | 48 | 33 | 176 | | 55%; 67% | 171 | 296 | 7.5 |
| 24 | 400,000 | failed | 79 | 549 | 0.67% | 66%; 82% | 147 | 241 | 6.3 |

An empty cell under "Failed" is within 0.01%. **Four times the machines gave at least 2.4 times the rate, and less than 3.2.** We tried nothing between 300,000 and 400,000.

**Earlier versions did far worse.** At 7a4c58df six servers held 40,000, and collapsed from 80,000, though three generators were also too few: their own tunnels dropped packets at 20,000 operations a second each.
At 92dc9991, 24 servers held 160,000. They missed 200,000 and 230,000 with 0.05 and 0.07% failing, and collapsed at 260,000. There the top merchant's leader was on a machine that lost 40% of its CPU.
It called itself sick, rested, took its shards back and stalled again. We lost the results of two more sweeps: one began too late, and we gave the other's machines back without seeing that its files had been too large to fetch.

### What we changed, and what we tried

| | What we saw | Result |
|---|---|---|
| **A client's patience with silent nodes** | Clients pinged after 15 ms and suspected after 30, and pings often took longer. The pings and the copies of calls then made the network slower still. | Kept. In turn on the same 24 servers at 200,000, for 8 s each: tries at followers fell from 130,000 a second to 1,750, the slower lookup from 301 to 55, the floor from 137 to 43, and failures from 0.11% to within the limit. |
| **The same for slow leaders** | In the first worst hour writes passed 150 ms, and clients sent followers 77,000 tries a second. We take most of those for probes of slow leaders. | Kept. Not measured alone. A leader that is cut from its followers may now be doubted after 500 ms, not 150. |
| **Side links only for much traffic, if the other end is distant** | In a long run every client came to have a connection to every lane, and over a quarter of their packets were bare acknowledgements. | Kept. Not measured alone. A threshold of 64 calls for 16 had halved the connections, and saved about 2% of the packets. |
| **A build's pace** | See below. | Kept. |
| No side links between nodes | A tenth fewer packets, and a tenth more CPU in the nodes. | Dropped. |
| Three lanes for six | An eighth fewer packets on 24 servers. On six, two or three lanes refused 7% and 2% of 60,000 a second, where four and six held. | Dropped. |
| Loading by bulk writes (b0ed37ac) | 315,000 orders a second, against 380,000 by single writes on another set. | Removed. Single writes load 100 million records in under four minutes. |

**Wrong guesses.** We expected pinned loops to starve the tunnel, and a fault of ours in the lookups' tail. But the lookups' median equalled the floor's whenever the limits held. What hurt was our own reaction to a slow network.

### The first worst hour failed (ebee9d56)

24 servers, 100 million records and 200,000 operations a second for ten minutes. One machine was gone throughout, and its replicas began to be rebuilt after about 255 s. `by_status` was created at 40 s.
The top merchant's leader was killed at 180 s and started at 220 s. Its zone, which was also the lost machine's, was cut off from 444 s to 474 s. The checker ran beside it, and made and dropped indexes of its own all the time.

**8.4% of the operations failed,** and in most seconds over 1% of the pages. The floor was 129 ms, and the servers were 75% busy. Before the build about 0.1% failed.

- **`by_status` costs packets from its first moment.** A close then changes three index shards, so it marks before it commits. Pages met those marks, and their reads at base shards rose from about 1,000 a second to 25,000. The busiest tunnels filled.
- **The build made about 4,000 rows a second.** An index shard charged each chunk a whole round of its log, which took 100 ms or more, and lanes that always have a queue of 1 to 3 ms gave builds their least share.
- **It stayed that slow once the cluster was idle.** By our reckoning the pauses that had been handed out added up to half an hour. A chunk's cost is now capped by its size, and a lane's queue is judged against its own without the build. Restarted with that, the idle cluster built 3 to 5 million rows a second.
- **Twelve of sixteen audits gave up.** All parts scanned the same shards at once, and were refused for a minute. The other four passed. The checker's audit ran out of time comparing the replicas of the shop's tables.
- An earlier load had failed, when one record among 6 million accounts was refused for a minute by a full shard of `by_email`. The loader now goes on while others get through, and these runs had 3 million accounts.

No answer was wrong, and the checker found no violation in 244,441 calls.

We considered letting closes commit first while the index is being built. It needs a logged point after which they stop, and a model. And they would mark again once it is ready, so it would not change what must be rented. Not built.

### So did the second, by half as much (4851101d)

The plan was the same, but the zone was cut off from 501 s to 531 s. **4.3% of the operations failed.** The floor was 42 ms, and the servers were 71% busy. Nearly all failures were refusals, and only a fortieth of them came just after a fault.
The p99 of a match's appearing was 3.7 s. Of 5,254 tokens that were held across the death, 628 got an error. No answer was wrong, and the checker passed with its audit, on 281,711 calls.
**The benchmark's audit did not end:** one part of sixteen passed after 444 s, and we stopped the others at 484 s. Each part still scans every record, which is the next thing to divide among them.

- **The trouble began at one shard.** In the first two minutes, which are all that we traced, tries at followers were 3,000 to 20,000 a second, and nearly all refusals came from the three machines that held the top merchant.
  One of them lost a quarter of its CPU to its host. Whichever led that shard refused pages, and two of them called themselves sick in turn and passed it on. That began before the build did.
- **Those pages were refused although no loop was full.** In one profile the leader refused 4,100 queries a second, while its busiest loop had 40% of a core and the tunnel 78%. The merchant was never spread, and it is far below the reads at which others help.
- **The build did a third of the rows** in 560 s, which is about its least pace. The rest took little more than a minute once the load had ended.

**What to try next.** Let a shard that refuses pages get help with its hottest value, whatever the rate. Keep a node that relapses from taking its shards back within seconds.
Move a hot shard out of a copyset whose machines are all slow. Spare pages their reads of marked rows when a close changes two indexes.

## After the work on slow machines

### The questions, written before the machines were started

The causes of the second worst hour's failures are [traced and mended](slow-machines.md). One machine can show each rule at work, but it has no host that takes CPU from one node alone, and no network whose packets cost cores.

5. **Do loops wait behind the tunnel's threads, and does it help to let them leave their CPUs?** Six servers answer that, with and without the rule in turn. The same run gives the rate that six now hold.
6. **Do 24 servers now hold 3.2 times that rate?** This time with rates between 300,000 and 400,000.
7. **Does the worst hour hold now?** It needs the same 24 servers, since 15 or 16 must carry the peak while a zone is cut off.
8. **The third worst hour failed on a few slow machines that stood in for sick ones. Does it hold once such lanes cede leaderships, and does the build end?** Again 24 servers. A lane cedes only to another machine.
9. **The fourth came ten times nearer, and still missed. Would half as many machines again hold it?** We ask that of the same 24, at two thirds of the rate, which loads each as the peak would load 36.

The machines were of [the same kind](#the-machines), and a new set each time. Every figure is one run, with default flags. Waits are p99s in ms. The answer to question 5 is [yes](slow-machines.md#loops-waited-for-a-cpu-while-others-were-idle).

### Four times the machines gave less than twice the rate (e3ed5043)

Both sizes ran at once, with 2.6 million records and 15 s for each rate. Every answer was right, and both audits passed.

| Servers | Offered | Slower lookup | Floor | Slowest write | Failed | Busy: median; most | Stolen |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 85,000 | 23 | 20 | 98 | 0 | 59%; 61% | 1.5% |
| 6 | 100,000 | 89 | 49 | 287 | 0 | 59%; 67% | 1.6% |
| 6 | 115,000 | 36 | 29 | 153 | 0 | 63%; 70% | 1.8% |
| 6 | 130,000 | 52 | 44 | 186 | 0.003% | 63%; 71% | 0.6% |
| 6 | 145,000 | 160 | 132 | 387 | 0.004% | 68%; 75% | 1.7% |
| 6 | **160,000**, the most offered | 124 | 98 | 377 | 0.002% | 75%; 76% | 2.8% |
| 24 | **280,000** | 50 | 29 | 178 | 0 | 57%; 64% | 3.5% |
| 24 | 320,000 | failed | 37 | failed | 2.7% | 62%; 71% | 3.7% |
| 24 | 350,000 | failed | 61 | failed | 1.3% | 60%; 77% | 4.3% |
| 24 | 380,000 | failed | 133 | failed | 8.1% | 69%; 79% | 4.1% |
| 24 | 420,000 | failed | 224 | failed | 20% | 70%; 83% | 3.8% |
| 24 | 460,000 | failed | 299 | failed | 33% | 76%; 84% | 3.1% |

Six held 160,000, where they had held 125,000. Their last two rates pass only because the floor had tripled. **The 24 did worse than before,** when they held 300,000 and failed 0.67% at 400,000.
Their failures began as nodes called themselves sick, four of them in turn, and one machine had lost a sixth of its CPU. We suspect the top merchant's machine, whose load grows with the rate however many others there are.
But we took no metrics, and did not run the earlier version on these machines. So **we cannot rule out that patient admission or ceding has made a large cluster's overload worse.** [A later comparison](#on-the-same-machines-the-newer-version-failed-less) on one set of machines did not find that.
A million a second was not tried, since this is far from linear.

### Three more worst hours, and none held

Each had 24 servers, 100 million records and the plan of the second. The zone was cut off for 30 s from about 500 s. The limits are a lookup p99 of twice the floor, 0.01% failing, and 2 s for a match to appear.

| | Third (9cb6cbb5) | Fourth (e3ed5043) | Fifth (b4a5c484) |
|---|--:|--:|--:|
| Operations a second | 200,000 | 200,000 | 133,000 |
| Failed | 4.3% | 0.39% | 0.15% |
| In the best minute; in the worst | 0.3%; 23% | 0.001%; 1.4% | under 0.001%; 0.7% |
| Slower lookup; floor | failed; 28 | 221; 23 | **37; 21** |
| Seconds of 600 in which pages and failures kept their limits | not counted | 253 | 496 |
| A match appears: p99; at most | 9,306; failed | 279; 10,027 | 81; 7,012 |
| `by_status` was built after | 639 s, of which 79 idle | **280 s** | **200 s** |
| Tokens held across the death; those that got an error | 10,549; 787 | 3,181; 151 | 4,929; **0** |
| Servers busy; stolen | 71%; 3.4% | 70%; 2.0% | 67%; 2.9% |
| Wrong answers | 0 | 0 | 0 |
| The benchmark's audit passed after | 219 s | 167 s | 147 s |
| The checker's calls, with no violation among them | 271,554 | 296,438 | 301,603 |
| The checker's audit | **did not run** | passed | **did not run** |

The third had the first half of [the changes](slow-machines.md), and showed the need for the second. Once it had plainly failed we raised its loops' priority from outside for 100 s, so it is not a clean run.

- **What fails now comes in spells, at one to three nodes.** In the fourth they followed the death, the return of the dead node, which was one of the slow ones and took all its shards back, and the cut. Nearly nothing failed from 310 s to 470 s.
- **A third less load hardly made the machines less busy,** since fewer messages then share a packet: 13.4 packets an operation, against 10.6.
- **In the fifth, the healing cost far more than the cut.** Two slow nodes became sick again as soon as their peers were back, before those had taken any leadership. Two others then led 55 shards each, and one refused 2,000 calls a second.
- **The checker's audit waits for the cluster to settle,** with every shard at its preferred leader, and twice gave up. In the third replicas were still moving. In the fifth one node still led nothing, and `status` found all well. Both checks therefore failed, each with six complaints of the missing audit and no others.
- Checking such a history takes 7 to 10 minutes of one core. The third's was checked with a cache in the search for unique values' owners. That gained nothing on the fourth's, and was not kept.

**900 nodes on these machines were not run.** They would share fewer packets still, and 24 nodes were not near enough to holding for that to tell us anything new.

**What to try next.** Count a peer as down, for sickness, until it leads again. Give a restarted node its shards back only for as long as it stays at ease.
Let a lane that is about to refuse cede to any node that is less behind. It now waits for one that is at ease.

The first two have tests that are expected to fail: `TestASlowNodeLeadsOnUntilAPeerThatReturnsCanLead` and `TestASlowNodeThatRestartsTakesBackOnlyWhatItCanLead`. They show the decisions, and not the refusals.
Each bug went away in its test with one changed line: a peer counted as down for 5 s after its return, and a node that is not at ease called itself unready. Neither change was tested further, or kept.

## A regression, or the machines?

### The question, written before the machines were started

10. **Did the work on slow machines make 24 servers fail sooner?** They failed 2.7% at 320,000 a second and 20% at 420,000, where the earlier version had failed 0.67% at 400,000 on another set.
    One machine cannot tell, since its nodes never cede, lose no CPU to a host one by one, and have no slow network to be patient with. Six servers showed no loss. So it takes the same 24, and 22 generators for 380,000 a second.
    Under one generator binary we run 4f2335ca, 443c9b7c, and 443c9b7c without ceding, in turn and twice each, at 280,000 and 380,000 for 15 s. The limit is 80 core-hours.

### On the same machines, the newer version failed less

Each sweep had a new cluster on the same 24 servers, with 2.6 million records and default flags. The generator and its client were 443c9b7c's throughout. Ceding was switched off by a condition in `ceder.tick`, which was not committed.
The rows are in the order in which they ran. The first round had seed 5101. The second had 5102, and we added 420,000 to it, since the first had not overloaded 443c9b7c. It all took 68 core-hours.

Waits are p99s in ms, and a rate in bold kept the limits. Every answer was right, and all six audits passed.

| Round | Servers ran | Offered | Slower lookup | Floor | Slowest write | Failed | Busy: median; most | Stolen |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 4f2335ca | 280,000 | failed | 32 | 230 | 0.61% | 52%; 65% | 3.1% |
| 1 | 4f2335ca | 380,000 | failed | 71 | failed | 2.9% | 60%; 70% | 1.6% |
| 1 | 443c9b7c | **280,000** | 45 | 25 | 140 | under 0.001% | 51%; 67% | 1.2% |
| 1 | 443c9b7c | 380,000 | 217 | 38 | 291 | 0.0104% | 60%; 73% | 1.6% |
| 1 | without ceding | 280,000 | 74 | 24 | 142 | 0.001% | 53%; 63% | 1.7% |
| 1 | without ceding | 380,000 | 256 | 35 | 733 | 0.27% | 63%; 75% | 2.0% |
| 2 | 4f2335ca | **280,000** | 30 | 22 | 128 | 0 | 51%; 63% | 1.5% |
| 2 | 4f2335ca | **380,000** | 52 | 28 | 198 | under 0.001% | 58%; 67% | 1.4% |
| 2 | 4f2335ca | 420,000 | failed | 79 | failed | 3.4% | 58%; 65% | 1.2% |
| 2 | 443c9b7c | **280,000** | 27 | 19 | 116 | 0 | 53%; 61% | 2.1% |
| 2 | 443c9b7c | 380,000 | 67 | 32 | 297 | 0.023% | 61%; 72% | 2.1% |
| 2 | 443c9b7c | 420,000 | 83 | 38 | 245 | 0.002% | 61%; 71% | 1.6% |
| 2 | without ceding | **280,000** | 30 | 21 | 132 | 0 | 53%; 60% | 1.6% |
| 2 | without ceding | **380,000** | 48 | 27 | 200 | under 0.001% | 62%; 69% | 1.2% |
| 2 | without ceding | 420,000 | 69 | 30 | 260 | 0.006% | 59%; 68% | 1.2% |

**The collapse did not recur, so we put it down to that set of machines, and changed nothing.** The newer version failed at most 0.023% at 380,000, where it had failed 8.1%, and 0.002% at 420,000, where it had failed 20%.
It was 4f2335ca that failed about 3%, once in each round. At 420,000 six of its nodes called themselves sick within 15 s.

- **Two runs of one version differ as much as the versions do.** 4f2335ca failed 2.9% at 380,000, and five minutes later held that rate. So one run on each of two sets of machines could not have shown a regression.
- **443c9b7c never kept all the limits at 380,000, and each of the others did once.** In its second sweep one machine lost 30% of its CPU at the first rate and 16% at the second. In the other sweeps the worst machine lost 5 to 16% at those rates.
- **These runs show neither a gain nor a loss from ceding.** At 380,000 it was better with it in one round, and worse in the other.
- **What is still open.** The set that collapsed lost 3.1 to 4.3% of its CPU, about twice what this one did, and we have not compared the versions on such a set.
  That sweep also reached 420,000 as its fifth rate, after three that had failed. Here the newer version was never far beyond its capacity, so we have not compared them in a lasting overload either.
