# Hundreds of processes, and hundreds of machines

**In short.** The largest cluster that ran had 300 one-core machines, and the most data was 20 million records, on 275 of them. There was no wrong
answer and no collapse. In the last of three runs, 300 machines kept the limits at 16,000 operations a second, went through their faults unaided, and answered 184,000 of
200,000 far outside the limits. That misses the goals for speed by far.
**900 machines never ran.** Once we asked for them, and after 18 minutes none could be started. Starting 300 takes 12 minutes, and three runs of that size used up what we had set aside for the large one.
The machines, the raw results and the plots are in [bench/results/scale](../bench/results/scale/README.md).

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
Leaders that reached a follower, but not their callers, went on leading. That led to [detours](detours.md).

**Adding machines.** 18 joined 6 at 6,000 a second, and had their share of replicas and leaders after 18 s. 0.05% of requests were refused. The p99 of `list` was 150 to 390 ms before, 800 in the worst second, and about 50 afterwards.
The highest rate with under 1% errors rose from 8,000 to 33,000. The 6 had collapsed under overload, to 2,700 of 50,000; that was before the present admission. An earlier try, from 6 two-core machines to 12, had raised nothing.

## Slow links on one machine

The failures after that healing were staged again, with nodes' [detours](broken-links.md), behind the proxies of `chaos`. A third of the nodes, one of each copyset, were cut off for 17 s.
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

### The questions, written before the machines were borrowed

On one machine of 32 cores the new data path keeps its limits to about 100,000 operations a second. There three nodes share one disk and one kernel, and a packet costs no network. So it cannot answer these:

1. **What does a machine carry when its packets cross a network,** and do pinned loops and side links suit that? Six servers of eight cores are the fewest with two copysets.
2. **Do four times the machines give 3.2 times the rate?** That needs 24 servers. A rate holds if the lookups' p99 is within twice the floor's or 10 ms, and at most 0.01% fail.
3. **Does the worst hour hold?** 100 million records need about 150 GB, and 200,000 operations a second twice what one machine carries. Six servers carried 60,000, so with one down and a zone cut off it takes all 24.
4. **After the fixes that the first worst hour led to, does the build end, and do the limits hold at 120,000 a second?** The same 24 servers, and six more for a few minutes, so that both sizes are swept with one version.
