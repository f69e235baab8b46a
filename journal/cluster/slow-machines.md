# Slow machines in a busy cluster

**The problem.** [The worst hour](scale.md) failed twice on 24 virtual machines that were about 70% busy. Nearly all refusals came from two or three nodes at a time.
We traced the second run's metrics, staged what we could on one machine, and then traced a third run. Every figure here is one run, unless it says otherwise.

**The result.** With all of this, [the next worst hour](scale.md#three-more-worst-hours-and-none-held) failed 0.39% of its operations instead of 4.3%, on other machines. The changes to sickness and ceding were not measured alone.
A sweep of 24 servers beyond their capacity did worse than before, on another set of machines. [On one set](scale.md#on-the-same-machines-the-newer-version-failed-less), the newer version's worst run failed 0.023% and the older one's 3.4%.

## Loops waited for a CPU while others were idle

Each loop is confined to one or two CPUs. These machines carry their packets on two threads of a higher priority, and a loop that shared its CPU with one got a tenth of it.
So "no loop was full" had been a wrong reading: a loop with 40% of a core was runnable all the time. A trace later showed loops running for 90% of the time by the runtime's account, and for 35% by the kernel's.

A loop that waits for its CPU for a fifth of the time may now use all of the node's for 30 s (`affinity/crowding_linux.go`). On the same six servers, in turn, with the other changes of the next two sections in both:

| Offered | Failed, confined | With the rule | Slower lookup's p99, confined | With the rule |
|--:|--:|--:|--:|--:|
| 100,000 | 3.2% | 0.001% | 276 ms | 65 ms |
| 125,000 | 10% | 0.5% | failed | 136 ms |
| 145,000 | 14% | 2.8% | failed | 326 ms |

Three of those machines lost a fifth of their CPU to their hosts at times, and not the same ones in both runs.

- The first version kept its count with the thread. But a loop that stalls is taken over by another thread, which began from nothing. The count now belongs to the CPUs.
- The second also let loops out during a bulk load on a machine of their own, where they wait for the node's compactions. It now needs other processes to use three quarters of a CPU.
- **A crowded loop also raises its priority,** if the process may. We switched that on and off from outside, 50 s at a time, in the third worst hour. Refusals were 3,100 a second in the 40 s without it, and 800 in the next 50 s with it.
  The first such spell showed less, since a node fell sick in it.

## Admission was set for a loopback

Writes were refused to keep a lane's queue at 2 ms, on a network whose bare round trip took 8. Lookups were refused at 32 ms, whatever had caused the delay, and a hot index shard's lane has few writes to refuse first.

- **Patience follows the network.** Work may wait for 16 round trips between nodes, or `--shed-after` if that is more, and for 128 ms at most. A heartbeat's trip grows in an overload too, so only six times the quickest trip counts. On one machine nothing changes.
- **Lookups are refused early only if they are the load:** if they take 40% of the lane's time, or queue behind each other. Otherwise it takes a delay of 500 ms.
- **Long turns starved writes.** They had 4 ms of each turn and 16 prefetches, however long the turn was. One node refused 3,700 requests a second while its lanes were 8 ms behind, which we put down to that. Both now grow with the turn. Not measured alone.

One node on four CPUs at 30,000 operations a second for 8 s, beside processes of a higher priority. It had the first two of these changes, and the second version of the rule above.

| Lookups refused, of 88,000 | Before | After |
|---|--:|--:|
| One CPU is taken nearly all the time | 30,239 | 0; with the final rule for crowding, 3,252 |
| Every CPU is taken for two thirds of the time | 2,431 | 0 |

Both still refused many writes. This kernel cannot delay packets, and three nodes behind a delaying proxy showed nothing, because the generator ran out of CPU first.

## Sickness was all or nothing

In the second worst hour a node lost a quarter of its CPU, handed over, seemed well, took its shards back and relapsed. Its peers were late for the extra work and called themselves sick, which ended its rest.
For the last five minutes one node led all the shards of three, since one peer was down and the other sick. That was most of the run's failures, and we had not seen it, having traced only the first two minutes.

| Change | Why |
|---|---|
| Stolen time is a sign | It lasts while a node leads nothing. It counts half as much again while the node is sick, since an idle machine has less stolen. |
| A busy node that relapses rests for 30 s at least | Stolen time counts towards busy. Without that, a starved node on the six servers relapsed every 15 s. |
| A node is busy from a quarter of its cores on, not from half | Full nodes had 45%, since the network took the rest. |
| With a peer down, a node bears 25% more stolen time, and its rest ends | **The new sign first made things worse.** In the third run's cut, nodes that had lost a seventh of their CPU led nothing, and two survivors with 65 shards each refused 27,000 calls a second. |
| **A lane that stays 10 ms behind cedes leaderships,** one at a time, to nodes at ease (`host/ceding.go`) | It is the graded form of sickness, and also helps a machine that is merely slower. The busiest shard goes last, so it gets its lane to itself. Nodes on one machine never cede. |
| A node that stays sick for five minutes is emptied, if its zone has four others for it (`catalog/sicknodes.go`) | Only moves let the rest of a cluster help. With two minutes, the third run emptied two nodes that it then lacked, and was still moving replicas when the checker's audit gave up. |

**Not built: relays for a shard that suffers.** A relay saves its leader work only where many equal queries come within a millisecond. The top merchant has about 4,000 a second, so each would just take another hop.
Spreading that merchant was [tried before](scale.md#30-100-and-300-machines), and cost more packets than it saved.

## One busy index shard held up a whole build

Every source waits for its slowest destination. An index shard with nothing to spare gave chunks 3% of its log's time, which works out at the 55,000 to 75,000 rows a second that we saw.
A least share of an eighth failed the test that a build yields to a strained follower. Exempting strained shards passed it, and gained nothing in the third run, since among 24 nodes one was always refusing something.
The least share now grows with the table's shards, to 18% for 270. A source also rests for at most 1 s after a chunk, not 2.

## The audit

Each part of the benchmark scanned every order, since the ones that it wrote are scattered over the table. A filter would not have spared the servers the scans.
In `worst-hour` each part now reads only its share of the orders and of their indexes, and keeps checksums that cancel when `bench merge` joins them (`oracle/tally.go`).
Fourteen parts audited 125 million orders in 219 s, where before one of sixteen had ended after 484. Most of that is paging through `by_status`. Each part still scans all accounts.
