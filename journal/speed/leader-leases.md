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

**What it gave.** On one machine, as medians of three runs in turn ([all runs](../results/round-trips.md)):

| At 12,000 a second, ms | Before (79ae78b) | With the lease (08c7d5c) | Bare round trip |
|---|--:|--:|--:|
| A page's median | 0.92 | 0.59 | 0.38 |
| A close's median | 2.59 | 2.21 | |
| A page's p99 | 3.4 | 3.3 | 2.4 |

On [27 machines](../results/round-trips.md#on-27-machines) a page's median went from 2.8 times the bare round trip to 1.3.

**A wrong guess.** We expected the p99 on one machine to halve, as it had in a trial with one client. With 64 clients most of that tail is in the bare round trip already.

**What a page still waits for.** A row that is marked is read at its base shard. A busy merchant nearly always has a close under way, so we take those pages to be why a page's p99 on
27 machines is 1.4 to 1.7 times the bare one's, where a login's is 0.9 to 1.1. We have not counted them.

**A hand-over** releases the followers, so its leader renounces the lease for the rest of the term: the message may arrive at any later time. If the hand-over fails, the leader makes
another to any fit follower, since only a new term can have a lease again.
It does that when a lookup next wants a lease, which on an idle shard may be much later, and costs two changes of leader, during which lag is unknown. Seed 910050 at 1f4dfe0 met that in its audit.
The first hand-over had failed for no good reason: the word to campaign came in one frame with the commit of a change of the group, and Raft ignores it until that is applied.
That seed had twelve such campaigns, and has none now that the successor applies first. A hand-over that is lost on the way still has the late cost.

## The rival: the client asks

The Go client sends a query to the index shard's leader, and at the same time asks that shard's followers for their terms. A follower's node answers straight from
the session, without its lane. The leader answers at once, and names its term, its voters and the hash of its crash vector. The page stands once a majority of
those voters, asked by this very call, know no later term. If they disagree, or are silent for 25 ms, the query is sent again and the leader makes the round. So it does for any try but
the first, and for coalesced queries. No clock is trusted. Calls between shards work this way.

7089f1b has it, and d139dd0 removes it. At 7089f1b `LEDGERLINE_LOOKUPS` chooses `round` (neither), `lease`, `client` or `client-one`, which asks only one follower, drawn at random.
In all but `lease` no promise is given or presumed, and a leave mark needs a round. Recorded histories under cuts, freezes and hand-overs were clean for `client` (60 s, 3 nodes)
and, without hand-overs, for `client-one` (40 s, 5 nodes). With the check disabled, the same recorder found 246 stale or missed logins in 40 s. The simulation never ran it.

**Steady load.** Nine nodes and 64 clients on 32 cores that ran nothing else, three runs each in turn, with 50,000 accounts and 150,000 orders:
`bench sweep --rates 12000,50000 --duration 6s --warmup 2s`. Each cell has the median run, and the range where it matters. Waits are in milliseconds, and CPU in µs for each operation.
Packets are all TCP segments on the machine, replication and the floor's included, for each operation. No run had an error or a wrong answer.

| Rate | Mode | Login p50 | Page p50 | Slower lookup's p99 | The floor's p99 | Close p50 | Servers' CPU | Generator's CPU | Packets |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 12,000 | `round` | 0.86 (0.82–0.88) | 0.88 | 2.7 (2.4–2.9) | 1.7 | 2.5 | 636 (634–666) | 182 | 10.7 |
| | `lease` | 0.54 (0.48–0.57) | 0.56 | 2.4 (1.9–2.5) | 1.8 | 2.2 | 631 (610–640) | 189 | 8.3 |
| | `client` | 0.64 (0.59–0.68) | 0.66 | 2.9 (1.9–3.2) | 2.3 | 2.5 | 660 (638–671) | 263 | 10.9 |
| | `client-one` | 0.65 (0.58–0.66) | 0.67 | 3.1 (2.3–3.2) | 2.0 | 2.5 | 652 (616–663) | 224 | 10.1 |
| 50,000 | `round` | 1.69 (1.67–1.93) | 1.72 | 7.5 (7.0–10) | 5.4 | 5.8 | 243 (242–273) | 130 | 6.3 |
| | `lease` | 1.01 (0.92–1.14) | 1.04 | 6.1 (6.1–7.5) | 5.5 | 5.6 | 234 (229–246) | 129 | 5.3 |
| | `client` | 1.25 (1.09–1.38) | 1.29 | 6.9 (6.0–12) | 5.2 | 7.2 | 252 (243–262) | 159 | 7.3 |
| | `client-one` | 1.25 (1.16–1.29) | 1.29 | 6.9 (6.5–7.6) | 4.6 | 6.5 | 249 (236–254) | 151 | 6.5 |

**Faults.** The same machine at 20,000 a second. The busiest node was killed, and restarted 5 s later. Then the busiest was stopped by SIGTERM, which hands its
leaderships over, and restarted likewise. That is `bench failover --token-holders 500`, altered to send SIGTERM and to allow 5 s instead of 10. All three runs are shown. No request failed.

| | `round` | `lease` | `client` |
|---|--:|--:|--:|
| Lookup p99 in the 3 s before, by second | 2.9–5.5 | 2.1–4.6 | 2.3–5.7 |
| Kill: lookup p99 in its second | 4.0, 3.3, 4.4 | **132, 59**, 5.2 | 4.5, **75, 46** |
| Kill: the worst of the next four seconds | 14, 15, 11 | 10, 8.3, 13 | 16, 12, 23 |
| Kill: slowest lookup | 44, 43, 33 | 222, 110, 92 | 38, 178, 237 |
| Kill: slowest create or close | 45, 65, 121 | 244, 103, 93 | 41, 176, 164 |
| Hand-over: lookup p99 in its second | 3.9, 3.7, 4.0 | 7.3, 20, 3.1 | 6.8, 4.6, 3.1 |
| Hand-over: slowest lookup | 18, 12, 10 | 305, 342, 27 | 246, 317, 14 |
| Hand-over: slowest create or close | 340, 319, 328 | 328, 360, 146 | 289, 332, 163 |
| Restart: the worst second's p99, of six restarts | 5.1 | 4.5 | 9.5 |
| Restart: slowest lookup | 20 | 14 | 24 |

We also killed a node at 3,000 a second, on a machine whose load average was 30 to 40. There the slowest lookup took 36, 23 and 11 ms with `round`, 98, 95 and 79 with `lease`,
and 18, 15 and 6 with `client`. In a hand-over it took 8, 7 and 14; 12, 60 and 7; and 74, 13 and 15.

**What it shows**
- The lease wins while all is well. The client's round saves about two thirds of what the lease saves of the median. But it costs the application 23 to 39% more CPU than the lease,
  the servers 5 to 8% more, and a third more packets. Asking one follower saves part of that. The p99s' ranges overlap, since the floor's own tail is most of them.
- The lease pays when a node dies: about 60 to 80 ms more for the slowest lookup than with `round`, and once 180. One run in three had a second whose p99 was over 100 ms.
- We expected the client's round to fail over as `round` does. It did at the light load, but in two runs of three at 20,000 it was as slow as the lease. We did not find out why.
- Nor do we know why a stopping node holds some write for 150 to 360 ms in every mode, and in two runs of three some lookup too, with `lease` and `client` alike. A restart costs nothing that we could see.
- Not measured: a frozen node, real networks, and `client-one` under faults. HTTP and gRPC callers got nothing from the rival as built, while the lease serves them too.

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

**Found by reading the code.** The first could give a stale answer, and the other two cost only time. Each had a test, which was deleted with the lease.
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
that had just become the fourth voter rebooted while another was lost for good, which takes an operator. In 4414 the router passed on a refusal that held only for retries ([bugs](../bugs/how-they-were-found.md)).

**Chaos** has `depose-under-lease`, and `failpoint-clocks`, which has real processes' clocks gain, jump, or stop while they are frozen. Forty seconds of those two, and twice 100 s of all faults, broke no promise.
It is much blunter than the simulation, for it sees only what clients do, and an election and a write must both fit into the lease. One minute of `depose-under-lease` on a busy machine:

| Planted bug | |
|---|---|
| `lease-ignores-wall-clock` | caught |
| `campaign-despite-promise` | caught with the data in memory, and missed with it on disk |
| `vote-despite-promise` | missed, on disk |
| `lease-kept-in-hand-over` | missed both ways |
