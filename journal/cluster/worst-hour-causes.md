# What broke the worst hour

With [the scheduler](one-scheduler.md) and [the leader policy](one-leader-policy.md) in place, the worst hour still missed most goals. This time we read the nodes' slow calls,
and traced each node's lane delays, CPU and number of leaders ten times a second. Nodes have three CPUs and two lanes there.

## A node turns slow

| After the node was slowed | Before | Now |
|---|--:|--:|
| Its lanes are 95 ms late | | 0.2 s |
| It finds itself sick | 1.0 to 1.3 s | 0.36 s |
| It leads nothing | over 2 s | 0.5 s |
| The slowest writes, at *every* node | 1.5 to 2 s | 0.3 s |

Every base shard waits for index shards on the slow node, so nearly all the time of other nodes' slow calls was in the stage `index`. Two things took long.

- **Noticing.** The signs were timed on the node's own lane, which overtakes the others. A stop of 16 ms in 20 adds only 6 ms to them, barely over the threshold. Meanwhile the workers' lanes were 100 ms late.
  So their median delay is a sign now, and four such ticks in a row are enough if the process uses under a quarter of its cores. One pause spoils at most two.
- **Handing over.** That takes three turns of a lane, and the calls that had piled up made each turn hundreds of milliseconds long. Followers now [elect the next leader at once](../../internal/replication/replica/handover.go) if the sick node's lanes are late.
  The node still judges itself, for [the old reason](../recovery/sick-nodes.md). Other nodes are told to suspect it, so that their calls find the new leaders.

| Runs on 32 cores | Lookup p99 in the 10 s after, ms |
|---|--:|
| Before, two runs of 60 s (the first void) | 106, 170 |
| Noticing alone, 60 s (void) | 13.2 |
| Both, 100 s (void) | 7.9 |

**What failed.** We first made *all* windows short while lanes were late. The other signs then had one sample each, and a node that was merely busy fell sick in `TestALaneThatStaysBehindCedesLeadershipsUntilItHasRecovered`.

**The suspects that were innocent.** Nothing in the traces points to a challenge, and the grace for an index's backlog only spared those writes a refusal.

## A barrier waited for the wrong follower

Under 5% loss, lookups at the *healthy* nodes took 200 ms for two seconds after each election. A new index leader began its leases as soon as one follower had told its clock. The other's was then missing from them, so
[barriers went by the first](../bugs/paused-clocks.md), which half of the time was the lossy node. A lease now waits up to 10 ms for the followers that are well.
On four shared CPUs, the lookups' p99 in the third and fourth seconds of the loss fell from 151 and 141 ms to 17 and 21 (one run each).

## The zone is cut off

The slow node is then in every majority of its copyset, and the third node leads all of it.

- **The slow node missed the leader 240 ms after its partner did,** since it had seen longer gaps, and it held its vote until then. A partner's report now ends that patience.
- **Candidates began again before its vote came,** so half of the shards had a leader after 0.3 s and the rest after 0.7. They now wait 0.4 s where they need a sick voter.
- **One stall of one node lengthened every node's timeout for all its peers,** and the next failover took 350 ms instead of 65. Each peer now has its own.

On six shared CPUs at 6,000 a second, the lookups' p99 in the cut's first second fell from 465 and 512 ms to between 154 and 185.

**What is left is the price of a promise.** A lookup needs an answer from a follower, since a paused leader cannot trust its clock. The only follower stands still for 16 ms in 20, so a third of all lookups have a p99 of about 20 ms
until the zone is back, and for the 2 s until its clocks are in all leases.

| Option | Verdict |
|---|---|
| The sick follower promises not to vote, and the leader times that by the clocks of another shard's majority | It would work, and costs no failover, since no election is possible then anyway. Not built: it is a second rule of safety for reads, for a time of three faults at once. |
| Move the slow node's replicas away sooner | Its zone has two other nodes, which would each get half as much work again. |
| Call the node's illness too harsh | A quota of a fifth of its CPU would seldom stop a node that only follows, whereas the scenario always does. But that is what an overcommitted host does, so it stays. |

The third node is also full then, with both lanes busy for nine tenths of the time, and it must send the returning node its backlog on top.

## Two controllers

The catalog's record of loads was to go. But [it halves the busiest node's excess](leaders-by-load.md) under a hot value, well before any lane is late, and `bench hot` has that as a goal.
Its harm was a third move during faults, when its plan supposes leaders on nodes that cannot lead. So it is no longer renewed while an active node is down or sick.

## Leaders that stayed away

On an overloaded machine `TestANodeRepairsDamageToAnyFile` waited in vain for leaders to return. A shard went back only to a lane that was no later than its own, and under noise any lane is often the latest.
It now goes unless that lane is twice as late, which is still short of the three times at which it would be given away again. A test of the policy shows the difference. We could not stage the original failure.

Near overload, lanes also passed shards to and fro, since a full lane's queue comes and goes. One that works for 85% of its time now tells a delay of at least 9 ms. In the policy's test that ends all 45 hand-overs.
`bench overload` on six shared CPUs had 79 and 67 elections before, and 18 and 48 with a first form of the rule, but its generator was seconds late in all four runs.

## The other pacers stay

`base/{brake,large,pressure}.go`, `snapshot/pace.go` and `ingest/chunks.go` were to move into the scheduler. No slow call or refusal in these runs was their doing, but for the waits for the slow node's index shards.
The last already takes its share from the scheduler's table. The others are flow control between one shard and a consumer on another node, [as was found before](one-scheduler.md#one-table).
