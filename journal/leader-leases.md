# Leader leases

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

A hand-over that fails leaves its leader without a lease until the term ends. Lookups then cost a round again.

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
