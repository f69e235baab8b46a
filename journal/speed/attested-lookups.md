# Lookups in two hops again

**The problem.** Since the [fix for paused clocks](../bugs/paused-clocks.md) a lookup took four hops: to the leader, to a follower, back, and home. On one machine its median was 2.3 times the bare round trip,
and [on real ones](../cluster/machines-format-6.md) its p99 was 2.6 to 3.3 times the floor's, where the limit is 2.

## The limit

Any one node may have been paused with its clocks. So some second node must be heard after the call began, and the least is two hops to each, side by side.
That rules out every lease. The caller's clock cannot stand in for the second node: the application may be on the paused machine, or on another guest of the same host, and nothing tells it so.

| Option | Hops | Verdict |
|---|--:|---|
| The batched round | 4 | What we had. Quicker answers and shorter naps [gained nothing](lookups-without-a-lease.md). |
| A lease that the caller's clock confirms | 2 | Unsafe, as above. Not built. |
| The query goes by way of a follower, or the follower answers the client | 3 | One hop more than the least, and the client needs the same links. Not built. |
| **The client asks one follower beside the leader** | 2 | Chosen. |

## What had kept us from it

We had [rejected the last](lookups-without-a-lease.md#why-neither-rival-was-built) for two reasons. Both had a way out.

**"The client would have to time the leases."** It need not. The leader names the latest reading of the follower's clock that it accepts, 50 ms beyond what it expects, and times its leases and its lag as if the clock showed that.
The client compares five numbers. The price is that every page's lag is 50 ms higher, and a lease is of use for 50 ms less.

**"A page's barrier must follow its reading."** That is so only while the page may show a hidden close which a later leader could lack. We reckoned that a tenth of the pages would meet one, since a busy merchant always has a close under way.
So the close now takes its barrier *before* the index looks at it, and is acknowledged straight afterwards. To every other rule that is a slow network, and the close takes no longer.
A fetch can still bring such a change. Pages then take rounds until one has passed.

A client asks the follower that has not lately been late. If that one is late by 2 ms, it asks the other, and after 25 ms more it sends the query again for an ordinary round. A node that takes an HTTP call is often a follower itself, and then asks nobody.
Shards of five replicas, totals, shared pages and gets by key keep their rounds.

**Deleted:** an invalidation's wait for a lookup's round, since there seldom is one. And the third replica's copy of a round no longer waits 2 ms for a packet to share: it is not sent unless the second is late.
We had [rejected that](thrifty-replication.md) for its timer when every lookup made a round.

## What it gives

`bench steady --restore-load --audit=false --rate 100000 --duration 10s` on 32 cores, a92c8703 and the first form of this in turn. A star marks a run in which the host withheld over 1% of the CPU. No answer was wrong.
The load had spread the two top merchants in both. Waits are in ms.

| | Login, median | The floor's | Slower lookup's p99 | The floor's | Slowest write's p99 | Nodes' µs | Generator's µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| The round | 1.20, 1.17, 1.18\* | 0.52, 0.52, 0.55 | 7.0, 5.3, 2.9\* | 5.3, 5.9, 2.0 | 27, 27, 20 | 153, 146, 144 | 62, 62, 61 |
| **Attested** | 0.73, 0.70\*, 0.71\* | 0.62, 0.64, 0.69 | 6.0, 2.7\*, 3.2\* | 5.5, 2.5, 3.3 | 33, 24, 32 | 158, 147, 143 | 68, 68, 67 |

So the median went from 2.2 times the floor to 1.1, and the p99 is now the floor's. The tails of these short runs were the machine's, and do not show a gain by themselves.
The client pays 6 µs an operation, or 15 a lookup, which also raises the floor.

The two deletions were timed together, twice in turn, for 8 s each. No value was spread, and the host withheld at most 0.13%. The differences are within the noise.

| | Login, median | Slower lookup's p99 | The floor's | Close, median | Slowest write's p99 | Nodes' µs |
|---|--:|--:|--:|--:|--:|--:|
| Attested | 0.67, 0.62 | 4.2, 1.9 | 6.8, 1.5 | 5.5, 5.1 | 26, 17 | 151, 141 |
| **And the deletions** | 0.60, 0.62 | 1.5, 2.2 | 1.6, 1.9 | 4.9, 5.1 | 12, 18 | 139, 141 |

By [slowed clocks](slow-clocks.md), one run each on 24 nodes of six lanes at 200,000 a second. The first row is from [before](thrifty-replication.md#where-the-packets-stand).

| For each operation | Packets | The clients' | Rounds' | The top merchant's lane, priced |
|---|--:|--:|--:|--:|
| The round | 5.00 | 2.01 | 1.25 | 38% |
| Attested | 5.19 | 2.81 | 0.60 | 28% |
| **And the third left out of rounds** | 4.99 | 2.81 | 0.42 | 26% |

The busiest lane at 1,000,000 a second on 99 nodes has not been counted again. Of two tries on five shared CPUs, one failed in its load, and the other's generator sent only a quarter of the rate.
A first run of the second row had a generator that fell behind too, and counted 5.36 packets at 146,000 a second.

## The other ways in

Runs of 8 s on the same machine, with all of the above. The first two rows took turns. The host withheld at most 0.7%, but 2.5% in the starred run, which also had a profile on.

| | Offered | Login, median | Slower lookup's p99 | Slowest write's p99 | Nodes' µs | Limits |
|---|--:|--:|--:|--:|--:|---|
| HTTP, a92c8703 | 70,000 | 3.0, 2.8 | 11, 14 | 27, 45 | 239, 228 | missed twice |
| HTTP | 70,000 | 2.0, 1.7 | 11, 3.7 | 47, 14 | 238, 217 | held once |
| HTTP, the first form\* | 100,000 | 7.7 | 3.6% failed | | 188 | missed |
| DynamoDB's protocol | 60,000 | 2.3 | 13 | 69 | 266 | missed |
| The same, the first form | 80,000 | 5.2 | 30 | 182 | 217 | missed |
| The Go client with TLS, the first form | 100,000 | 0.74 | 1.9 | 15 | 148 | held |
| With TLS and an API key, against `dev --tls` | 100,000 | 0.83 | 2.2 | 16 | not measured | held |

## What stands in the way

- **Of a p99 of 1.5 ms at 100,000.** The bare round trip's own p99 was 1.5 to 6.8 ms in these runs, and the lookups' within 0.6 to 1.25 times that. The generator sends 0.5 ms late at its p99, and that is counted in both.
- **Of 100,000 by HTTP.** CPU. At 188 µs an operation that takes 19 of the nodes' 21 CPUs, and writes then waited for 0.4 s. In that run's profile, writing a reply took 22 µs, of which the system call was 14, and a request's handler 18.
  Two calls in three also cross to another node. Nothing else stood out. The Go client costs about 145, so the way in adds 40 to 45 µs, and DynamoDB's protocol more. Only callers that route by themselves would save the second hop.
- **Of 3.2 packets on 24 nodes.** With one follower heard in every lookup, the clients' packets alone are 2.8, and appends 1.0.
- **Of a lookup beside a lone slow follower.** It still waits for that one, since no other node can attest.

## How it is checked

`model/proviso.pml` holds with 1.1 million states for an election and 4.0 million for a pause, and breaks without any of its seven rules. The simulation's clients ask a follower in three queries of four,
and every proviso that they accept is held to the latest term. The tests of the fix for paused clocks pass unchanged. Four planted bugs are caught: one by seed 46, and three by tests.
A minute of `chaos` with freezes, cuts, deposed leaders and stopped clocks broke no promise in 28,923 calls. The simulation shares the client's comparison, but not its timer or its choice of follower, which have tests of their own.

**A bug that a test found before it was released.** We took a feed's `revealed` to say which closes are no longer hidden. It speaks only of those that are hidden for *another* shard's sake, so a deposed leader showed a close too early.
The model could not see that, and 30 schedules had not. `TestADeposedLeaderShowsNoHiddenCloseUnderAProviso` did.

## What the model left out

- **An election beside a pause.** `proviso -DPAUSE -DELECTION` now holds, with a lease of one tick and 8.5 million states. With the usual two ticks we stopped it at 43 million.
- **Unique lookups,** by reading. Under a proviso a lookup reads only the logged state, which every later leader has. The one way to a change that is not yet logged, `lookUpSuccessor`, always takes a barrier.
- **Spread values,** by reading. Only the first bucket is offered a proviso, and it is held to the same doubt as any page. The other buckets pass their own barriers.
