# Leader leases

**The problem.** A page was two round trips: one from the client, and one from the leader to a follower, to learn that it still led. On 27 machines a page's
median was 2.8 times a bare round trip. Every close paid the same again, since its leave mark needs that round too.

**The options.**

| | Messages for each page | Leans on clocks | What a failover pays |
|---|---|---|---|
| A round for all waiting reads (b829bca) | up to four between nodes | no | nothing |
| **A lease for each shard, renewed by its rounds** (08c7d5c, chosen) | none; 20 rounds a second for each shard that is being read | on their rate | up to 125 ms, and only for such shards |
| A lease between nodes, on their heartbeats | none | on their rate | the same, for every shard of the node |
| The client asks the followers itself | four from and to the client | no | nothing |

The lease between nodes was not built. It needs epochs, and a second handshake by which each shard ties a follower's promise to a term. It would save only the renewals, and
those are few: 80 index shards here, against 300 base shards that need no lease at all and keep their instant failover. The last row was built, and is told of below.

**Why 125 ms.** A busy node that freezes is missed after 140 ms, so a promise that is shorter costs a freeze nothing. A killed process is missed at once, and there the promise is the whole
wait. It must outlast two ticks of 50 ms, with a fifth for drift, or a late tick would end it. A lease that lapses costs one round, which renews it.

**What it gave.** On one machine, as medians of three runs in turn ([all runs](../bench/results/round-trips.md)):

| At 12,000 a second, ms | Before (79ae78b) | With the lease (08c7d5c) | Bare round trip |
|---|--:|--:|--:|
| A page's median | 0.92 | 0.59 | 0.38 |
| A close's median | 2.59 | 2.21 | |
| A page's p99 | 3.4 | 3.3 | 2.4 |

On [27 machines](../bench/results/round-trips.md#on-27-machines) a page's median went from 2.8 times the bare round trip to 1.3.

**A wrong guess.** We expected the p99 on one machine to halve, as it had in a trial with one client. With 64 clients most of that tail is in the bare round trip already.

**What a page still waits for.** A row that is marked is read at its base shard. A busy merchant nearly always has a close under way, so we take those pages to be why a page's p99 on
27 machines is 1.4 to 1.7 times the bare one's, where a login's is 0.9 to 1.1. We have not counted them.

**A hand-over** releases the followers, so its leader renounces the lease for the rest of the term: the message may arrive at any later time. If the hand-over fails, the leader makes
another to any fit follower, since only a new term can have a lease again.

## How it was checked

**The model** (`model/leader.pml`) says that nobody is elected while the leader counts on its lease. Followers' clocks gain a quarter, the leader may be suspended or
have its wall clock set back, any follower may restart, and a hand-over may be delayed or fail.

| Scope | States | |
|---|---|---|
| Three replicas | 70,502 | holds |
| and a twin of any one | about 225,000 | holds |
| A fourth voter that the candidate may not know of | about 3.2 million | holds |
| Five replicas and a twin, with sound clocks, no restarts and one candidate | 2.4 million | holds. Without those limits it had not ended after ten minutes. |

Each of ten rules breaks it when taken out. One was a surprise. We took it for mere caution that a leader forgets the promises of a fenced replica, since the twin waits out a promise
after it recovers, and with three replicas the model held without it. With five, the twin can recover without the leader. The original goes on promising, and once the leader
hears of the twin it adds that promise to one from a follower that had fenced the original long before.

**Found by reading the code.** No test holds these three.
- A new replica was never silent. But it can promise before its log is synced, so a process that was killed then could create it again and vote at once. It is now silent until 125 ms after its node started.
- A request for a vote that came after its election was over stopped a follower's promises for the rest of the term. That cost only rounds.
- A deferred request whose sender had won meanwhile passed for a sign that the leader had stepped down.

**The simulation** (`sim/depose.go`, `sim/clocks.go`) holds every barrier to the latest term, whether or not the answer would have differed. In four schedules of ten some monotonic clocks gain a quarter.
Half of all schedules depose an index leader behind its back while clients pester it. That caught seven of the bugs below, but neither drift nor the restart in some minutes:
amid other faults, and with slow disks, an election seldom fits into the end of a lease. So one schedule in twenty does nothing else, twelve times, on a quick network.
Our first readers were too many. Dozens of overlapping lookups of one value kept the checker's search from ending, so at most four are open now.

| Planted bug | A seed that caught it, at `37df465` |
|---|---|
| `vote-despite-promise` | 42 |
| `campaign-despite-promise` | 15 |
| `promise-lost-in-restart`, which is also the silence after a recovery | 16 |
| `lease-kept-in-hand-over` | 42 |
| `lease-from-answer` | 51 |
| `lease-ignores-wall-clock` | 2 |
| `lease-ignores-monotonic-clock` | 95 |
| `lease-ignores-drift` | 77 |
| `get-under-lease` | 1 |

No client can see the last while clocks keep their bounds, so the simulation looks at the barrier itself. Forgetting a fenced replica's promise is held by the model alone.

Seeds 1,000 to 5,999 passed 1.76 million barriers under leases, and none wrongly. Three failed for other reasons. In 1164 a shard of five had too few nodes left. In 4685 a replica
that had just become the fourth voter rebooted while another was lost for good, which takes an operator. In 4414 the router passed on a refusal that held only for retries ([bugs](bugs.md)).

**Chaos** has `depose-under-lease`, and `failpoint-clocks`, which has real processes' clocks gain, jump, or stop while they are frozen. Forty seconds of those two, and twice 100 s of all faults, broke no promise.
It is much blunter than the simulation, for it sees only what clients do, and an election and a write must both fit into the lease. One minute of `depose-under-lease` on a busy machine:

| Planted bug | |
|---|---|
| `lease-ignores-wall-clock` | caught |
| `campaign-despite-promise` | caught with the data in memory, and missed with it on disk |
| `vote-despite-promise` | missed, on disk |
| `lease-kept-in-hand-over` | missed both ways |
