# The work for a request must not grow with its wait

## The problem

An outside test of e3f7414d made three nodes collapse in four ways, and found a fifth that doubled the work. They have a file each:
[full pages](../bugs/full-pages-beyond-capacity-collapse.md), [a frozen node](../bugs/frozen-node-at-the-peak-stops-all-pages.md),
[a crowd on a spread value](../bugs/crowd-on-a-spread-value-gets-no-page.md), [many clients](../bugs/probes-of-many-clients-stop-shards.md) and
[attestations](../bugs/queries-run-twice-beside-a-slow-follower.md). In each, being late made more work.

**How we measured.** Three nodes of one CPU each, and five CPUs for the load, on a virtual machine that others were using. For much of the time its host withheld
25 to 30% of the CPU, and runs of one program then differed several times over. Each figure below is one run unless it says otherwise, so only large differences mean anything.

## The timers that resend, fall back or begin again

| Timer | Was | Is |
|---|---|---|
| A call between shards | Sent every 700 ms, and every copy served | After 0.7, 2.1 and 4.9 s. A copy is dropped while the call is being served. |
| A read whose caller makes the round | Any copy or probe voided the first answer | The first answer stands. |
| The same, if the followers are 25 ms late | Read once more, with a round | Unchanged: twice at most |
| Turns of unleased pages | Four a shard, each ending after 50 ms | A gate for the lane. A hold lapses after 400 to 800 ms. |
| A shared page with tokens | Made again for 128 askers after 100 ms | Only at a relay, and after four times the usual page besides. Over buckets, for eight after a second. |
| A window with pages under way | A further page every 10 ms | Up to 160 ms, and none while one is at the gate |
| A client's probes | Every 5 to 25 ms for each shard | A tenth of its calls, and a few for each call |
| An attestation that is late | Every query ran twice | One in 5 s does. |
| A relay that is out | The call waited to its deadline | It goes to the value's shard, but never for mere slowness. |

## The options

**Copies.** We could resend only after a link has broken. But a lane that is full drops frames at the receiver, and the sender cannot know. We also thought of TCP's rule, which takes a message for lost once a later one is answered.
Calls overtake each other here, and some wait on purpose. So the receiver drops the copy, which is right whatever the cause.

**Costly pages.** The shard that is read could refuse when its queue is long. But a page of 45 reads fails by one refusal, and the other 44 are wasted. So the queue stands where the page begins.

| Offered six times the capacity in full pages | Full pages a second | Plain pages answered | Writes |
|---|--:|--:|--:|
| e3f7414d | 84, and 2 of 600 afterwards | | |
| Copies dropped, a fixed gate of 2,048 rows, the lower floor | 1,817 | 17% | none |
| The gate narrows to 256 while the lane is behind | 2,700 | 100% | 85% |

With a fixed gate the lane stays full, and admission, which counts requests, refuses the cheap with the costly. With the host withholding CPU, the narrow gate then refused some of 400 pages a second on nodes that had time to spare.
So it narrows only if lookups are what keeps the lane behind.

A second outside test then closed the gate with 60 pages a second that waited for a locked record, and another table's pages on that lane were refused. So each table has a gate of its own
(`TestReadsThatAreStuckHoldUpNoOtherTablesPages`). Beyond about 3,400 stuck rows a second, the costly pages of the same table on that lane still waited, [until such reads gave up their holds](../bugs/bug-locked-record-closes-the-gate.md).

**The crowd.** We were wrong three times here.

| 80,000 pages a second offered | Pages a second, under the crowd |
|---|--:|
| A fixed gate, and a wait for tokens that follows the usual page | 10,000, with 2 s of none |
| Also a narrowing gate, and a quota that grows faster | 1,300, with 4 s of next to none |
| Also no further page while one is at the gate | none for 8 s |
| Also tokens awaited first, admission within long turns, and writes kept out while lookups ebb | 4,000 |
| Also writes refused for helpless peers, and lookups kept while they are a small part of the load | 80,000 |

The narrow gate made the pages that were served alone stand before everybody else's. A trace of admission's every tick then showed turns of 1.6 s, with 61,000 requests open and no lookup refused.
Once that was mended, it showed two nodes that refused 98% of their lookups and stayed behind, since the third took 6,000 writes a second.
The machine was also quieter in the last run, so that row overstates its change.

We did not cut long turns short. The timers would then run ahead of the heartbeats that wait in the queue, and start elections.

**Probes.** A rule for each call alone, such as a pause of half its age, still allows 17 probes of three tries each. A budget alone leaves a lone call unable to find its leader. So there are both.
In the simulation, a call to a shard without a majority made 46 tries among 64 clients, and now makes 13.

| One node frozen, one starved, 7,000 calls a second | 256 clients | 4 clients |
|---|--:|--:|
| e3f7414d | 4% | 38% |
| The budget, and refusals that name the leader | 85% | 100% |
| Also a longer queue beside a missing peer, in three runs | 24%, 19%, 100% | |
| Also a sick node that stays sick, with 25% of the CPU withheld | 3% | |

The runs fall into two kinds. While the starved node counts as sick, it leads nothing and all is answered. When it does not, it leads shards, falls behind with its log, and elections follow.
That happened when its peer was busy, and when the whole machine stalled so often that no node stood out.

A trace of the starved node's judgement showed why. Among noise it must be late for a second with little CPU, and one tick above a quarter began that count anew. Once found, it ended its rest as the peer went down.
Both are mended. A peer that is strained now counts as at most 10 ms late, and a sick node whose lane is behind sends clients on without that lane.
**We could not show that these help.** By then the host withheld 20 to 54% of the CPU, and the starved node could not even follow. At 4,000 calls a second, 256 clients had 2, 2, 1, 21 and 5% answered as these changes went in, and 4 clients 14 and 81%. With e3f7414d it was 7% and 0%. 2,000 clients had none, in one run.

**Four times the capacity,** with about 40% withheld, so that the capacities are too low. No run fell, and all was answered in the next.

| Call | Capacity | Answered at four times that |
|---|--:|--:|
| `create`, by the Go client | 15,680 | 121% |
| `create`, by HTTP | 6,000 | 133% |
| `list`, by the Go client, which could not send it all | 33,600 | 155% |
| `list`, by HTTP | 10,552 | 109% |

## The last runs

These had all the changes, and began when the host withheld next to nothing.

| Script | e3f7414d | Now |
|---|--:|--:|
| Full pages a second, at six times the capacity | 84 | 11,968, since identical ones that wait share a page |
| Pages answered 7 to 13 s after a frozen node's return | 0% | 100% |
| Pages a second under the crowd | 12,037 | 32,590, 64,420 and 67399 |
| 256 clients beside two faults, at 7,000 calls a second | 4% | 41, 99 and 97% |
| The same at 10,000 | | 44, 69 and 61% |
| Queries for 2,000 logins, with the host still withholding CPU | 3,340 | 2,048, 2,051 and 2,049 |

So many clients still do worse than few. The worst hour, shortened and at 3,000 calls a second, ran only while 43 to 54% was withheld. It ended with a catalog that did not answer, before the change and after it.
