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

## The zone heals

After a cut of 9 s the leaders began to return 7 s later, and after one of 30 s only 24 s later. We blamed the catching up, but the trace showed detours that lasted just as long, and a node with a detour is handed nothing.
The times were those of TCP's backoff. A link's watchdog is set as a write begins, once the peer has been unheard for a second. A busy link's socket is full before then, so its last write never ended and the connection outlived the cut.
The kernel now ends a connection whose data has waited for 4 s. `TestAConnectionThatStallsInTheMiddleOfAWriteIsGivenUp` fails without that.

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

## Ten minutes

`ledgerline bench worst-hour` on a quiet machine with 32 cores, with the trace and `--log-slow 20ms`, and with all of the above but the fix for stalled links. One run, seed 714518280. The host withheld 0.12% of the CPU. No answer was wrong, and the audit passed.

| | Goal | Found |
|---|--:|--:|
| Failed calls; token holders among them | 0.001%; 0 | 0; 0 |
| Lookup p99, ms | 10 | **15.5** |
| After the freeze; the slowness; the kill; the return | 10 | **10.6**; 4.8; 9.3; 4.3 |
| After the cut; the healing | 10 | **78; 29** |
| The slowest lookup after the freeze; the kill | 100 | 75; **238** |
| A match appears; in `by_status` | 2,000 | 159; 500 |
| The build's rows a second | 200,000 | 261,000 |
| Writes' p99 meanwhile | 25 | **50** |
| Most moves of a leader after the kill; after any other fault | 2 | **3**; at most 2 |

- The minute with the cut had a lookup p99 of 38 ms, the first minute 10.6, and the other eight 3 to 8. Some seconds of the first minutes had a floor of 14 to 74 ms, among them the one that spoilt the freeze's p99.
- The kill strikes during the build. Writes also had seconds of 50 to 70 ms every five or ten seconds without any fault. We suspect the collections, and did not trace that.
- The third move probably came while the frozen node's replicas were rebuilt, which begins in the kill's stage.

## The other scenarios

One shortened run each on the same machine, with three nodes and `--capacity 100000`, when only the slow node's replacement and the first two changes for the cut were in. `reshard` was not run.

| Scenario | Met | Missed |
|---|---|---|
| `failover` (void) | The p99s, the token holders, the worst second | The slowest lookup was 100 ms after the kill and 129 after the freeze. After the kill and both returns the p99 was 2.5 to 3.6 times the calm one, and the limits held again only 8 to 10 s after a return. |
| `slow`, 7 s each (void) | No call failed after the first 2 s of an illness; 28 did at the slow disk's onset | The p99s were 2.2 to 8.5 times the calm ones, and the lookups' 43 times under loss, which led to the fix for barriers. |
| `overload`, 15 s | All was served, so 200,000 a second was no overload | 27 elections |
| `hot`, 25 s | The time to spread, visibility, the page's p99, the nodes' CPU | The busiest shard had 2.7 and 4.1 times the mean, which [takes longer to settle](../indexes/hot-values.md). 1,742 writes were refused. |

## Traced again (705a3b54)

The branch's nodes logged each election and each warm-up of an index leader. One run each, on 32 cores, with lookups in two hops and [the rules for noise](../recovery/noisy-hosts.md). No answer was wrong.

| Run | Host withheld | Failed calls | Lookup p99, ms | Slowest after the kill | Writes' p99 in the build | The generator sent late by (p99) |
|---|--:|--:|--:|--:|--:|--:|
| 140 s | 11%, void | 3.1% | failed | 19,137 | 19,792 | 25 s |
| 60 s | 1.5%, void | 0 | 71 | 123 | 48 | 57 ms |

**What stands in the way.**

- **The machine is full before any fault.** The nodes took 231 µs for an operation and the generator 73, which is 15 cores of what behave as 16. In the calm seconds logins had a p99 of 92 ms, but pages with tokens, which are timed from their write's answer, had 4.6.
  So that wait was the generator's. In the stage without such a wait, after the return, lookups had 4.4 ms at a floor of 5.1.
- **The slowest lookup after a kill is a chain.** The connections broke after 23 ms, all elections had ended after 40, and the new index leaders had heard from all 270 sources after 63 to 93. The pages that had waited then came together.
  On the void host the last step took 210 ms, so it is the one that stretches. We take the earlier 238 ms for the same, since the build keeps the sources' lanes busy.
- **In the cut, the slow node is in every step.** The elections that needed its vote ended after 190 ms, and the warm-ups after 520 to 650. Lookups then had 17 to 26 ms in each second until 5 s after the healing, when the returning nodes could stand in for it.
  Only [a second rule for reads](#the-zone-is-cut-off) would end that.
- **The third move is the rebuild's.** With `--away-after 65s`, two shards went to a follower at the kill, back at the return, and away again 7 s later, when the catalog chose new preferred leaders after rebuilding the frozen node's replicas.
  That is one move for the freeze, which the scenario counts with the kill's two. We left both the scenario and the catalog as they are.

| Scenario, one run | Met | Missed |
|---|---|---|
| `failover --faults kill`, 60,000 a second | All goals for the kill: 1.6 times the calm p99, and 67 ms in the worst second | The return: 3.75 times the calm p99, and the limits held after 5 s. It is one second, the fourth after the start, when the first leaders go back (pages 27 ms, closes 154). We did not trace it. |
| `hot --runs on`, 30 s | Spread after 0.85 s, and a page's p99 of 9.9 ms | 4,315 writes were refused, all in the first 4 s, and the busiest shard had 3.8 times the mean. We take it that closes of rows from before the spread still go to the one shard, whose rate the scenario limits. |
| `reshard`, 4,000 a second on six CPUs of a busy machine, with 30, 16 and 8 shards | All six changes ended, no answer was wrong, and the audit passed | 3,529 calls failed, and the lookups' p99 was up to 7.5 times the calm one. The floor's p99 was 338 ms in that run, so it says nothing of the waits. |

`slow` and `overload` were not run again, so their misses stand. Nor was a worst hour with more CPUs for the generator (`--generator-cpus 8 --share-cpus`), which is the next thing to try.

## The last run collapsed

`ledgerline bench worst-hour` at 5f4d7925, on 32 cores, seed 746009659. The host withheld 0.13% of the CPU. No answer was wrong, and the audit passed. **It is far worse than [the run before](#ten-minutes), in which no call failed.**

| | Goal | Found |
|---|--:|--:|
| Failed calls; token holders among them | 0.001%; 0 | **2.67%; 73,978,** all from the cut on |
| Lookup p99 after the freeze; the slowness; the kill; the return | 10 | 4.1; **18.7**; 9.3; 4.2 |
| After the cut; the healing | 10 | **failed; failed** |
| The slowest lookup after the freeze; the kill | 100 | 83; **112** |
| A match appears | 2,000 | 89 until the cut, and then **not always** |
| The build's rows a second; writes' p99 meanwhile | 200,000; 25 | 358,000; **39** |
| Most moves of a leader after the kill; the cut | 2 | **4; 7** |

In the cut the slow node is in every majority of its copyset. Leaders there stepped down 602 times for want of one, and 359 times more after the healing, and one node refused 358,000 writes.
Over the minute of the cut 18,600 calls a second were answered. The generator fell 47 s behind, and took two minutes to catch up, so part of the later waits is its own.

**We have not traced it, and do not know whether it is new or a matter of chance.** The [runs on machines](../speed/where-the-time-goes.md#what-the-runs-found) had the same collapse at a92c8703, beside one dead and one starved node.
Changes since then that bear on it are the rules for noisy hosts, the clients' calls to followers, and eight entries in flight. The next step is to run the cut alone with each of those taken out.
