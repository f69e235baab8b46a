# Overload

Most figures are from virtual machines with 8 slow cores, which ran 4 nodes, 36 base shards and the generator. Their capacity was about 16,000 operations a second, and varied with their neighbours.
Capacity is where the limits on p99 end. Batches go on growing beyond it, so twice the capacity can often be served in full, but slowly.

## The problem

The first rule refused writes whenever a lane's average delay passed 15 ms. One hiccup then refused a handful of clients on an idle cluster. The second waited for four ticks at 8 ms and
more than 64 open requests, and then shed a share that rose with the delay and fell by steps. On 22 cores a refusal still took 190 ms at p99, and the limits did not hold again within 5 s. A trace of each tick showed why.

- **A lane did not see its queue.** It measured 1 ms, while the number of open requests said that each took about 20. The rest was spent in sockets, while the process waited for a core.
- **The share outlived the load.** From its highest it needed 3.8 s to come down.

## What we chose

- **A lane probes itself.** A timer every 5 ms runs as late as a request that came at that instant would have been served. We did not take the requests' own waits as the signal:
  a slow disk, a distant replica or a failover would look like overload, and refusing cures none of them.
- **An allowance, not a share.** The lane steers how many requests it takes in a tick. Lookups draw on that first. When the load falls below it, nothing is refused any more.
- **Slow to begin, then tight.** With probes and one threshold, a refusal's p99 was 532 ms at 8 ms, 31 at 4 and 21 at 2 (four times the capacity, one run each). But 2 ms for four ticks is a hiccup.
  So it takes 0.2 s at 8 ms or 0.8 s at 2 ms to begin, and then the delay is steered to 2.

| `bench overload`, 15 s | Served, of capacity | Lookups served | Lookup p99, ms | Refusal p99, ms | Limits hold again after, s |
|---|--:|--:|--:|--:|--:|
| Twice the capacity: the share (581f73a's rule) | 192, 195, 200% | 99.5, 100, 100% | 375, 102, 52 | 243, 93, 112 | 1, never, 0 |
| The allowance (b799fee) | 168, 152, 174% | 100% | 20, 23, 18 | 13, 12, 11 | 1, 0, 0 |
| The same for a whole minute | 162, 169, 198% | 100% | 23, 19, 13 | 15, 11, 27 | 1, 0, 0 |
| Four times: the share | 354, 326, 304% | 100, 96, 98% | 420, errors, errors | 305, 1,532, 1,212 | |
| The allowance | 230, 238, 232% | 100% | 55, 49, 65 | 47, 40, 56 | |

None of these runs had an election. **The price is throughput:** the old rule served more writes, and made everybody wait for them. Two earlier runs of the old rule at twice the capacity were better than these,
with refusals at 19 and 11 ms and lookups at 45 and 49; one at four times never recovered. An earlier form of the allowance once took 6 s to hold the limits again. After four times the capacity there is a second slow moment, one or two seconds after the fall, whose cause we did not find.

## On 32 cores, half of it was the generator

`ledgerline bench overload --capacity 90000`, so 180,000 a second, for 12 to 20 s. One run each, on 9 nodes, and none had an election.

| | Served, of capacity | Lookups served | Refusal p50, p99, ms | Limits hold again after |
|---|--:|--:|--:|--:|
| At first | 148% | 95% | 239, 1,466 | 14 s |
| The generator keeps its schedule on four goroutines, not one (two runs) | 164, 160% | 99.4, 99.2% | 2, 165; 3, 169 | never; 13 s |
| It lets idle workers go. With 30,000 of them its collections took 50 to 335 ms, and now 7 to 21. | 152% | 97.3% | 1.3, 27 | 1 s |
| Lookups are shed only beyond 32 ms, not 8 | 168% | 100%, p99 24 ms | 0.8, 15 | 1 s |

At 401eaaa, for a whole minute at 180,000 a second (`bench overload --capacity 90000`, one run, [raw](../results/scenarios/hot-and-overload.txt)): about 140,000 a second were served, every lookup
among them, at a p99 of 29 ms. Refusals took 0.9 ms, and 16 at the p99. There was no election, and the limits held again in the first second after the fall.
At 067629a it was 162,000, at 22 ms; refusals took 18 ms at the p99, and the limits held again after 1 s.

## What we got wrong on the way

- **Lookups were refused beside writes,** up to 2% of them. The allowance had sunk to the number of lookups, and then a few more came. Now they go only after four ticks at 32 ms with no write taken.
- **The controller ran on the lane that it was to save.** Under a flood a turn took 700 ms, so it acted once in fourteen ticks, and the flood outlasted it. A tick now counts for some that were missed, and the queue is bounded between ticks.
- **A bulk load fell from over 110,000 rows a second to 30,000.** Its 2,048 writers wait 12 ms behind each other, and those refused came back out of order, which costs more. A lane without lookups now allows 32 ms, and 10 million rows went into one shard at a steady 90,000 a second, on another machine.
- **Hanging up on a slow reader was a livelock.** It asked for all its pages again at once, and was cut off again: 740 answers a second out of 60,000. It now gets `overloaded` instead of a page.
  That is no cure for a client that offers twice what it can read: one that offered 90,000 got 8,000.

## Refusing while the machines had room

Nine four-core machines at 60,000 a second refused 39,000 writes in 15 s while they were 64% busy. Virtual machines stall for some milliseconds now and then, and that lifted the *average* wait of a lane over the limit.
Refusing cures no stall. So it now begins only when even the *least* wait of a tick is over the limit, as in CoDel, and goes by the average from then on (ab749dd). On the same machines the refusals fell to 2,900.
Those writes then waited instead: their p99 was 71 to 136 ms. One run each ([series b and c](../results/packets.md)).

## Back-pressure

An index shard tells its sources, in each fetch, how long a change that arrives now would wait. From 100 ms on they delay the writes bound for it, and between 250 and 750 ms they refuse a growing share.
Lag is deliberately not the signal: a dead source, a dead index shard and one that is catching up all have lag, and refusing writes would help none of them. With a shard that could take a third of its writes, lag peaked at 751 ms.

The estimate is the queue divided by the recent rate, and just after a stall that rate is nearly nothing. One hiccup of 100 ms so became a backlog of seconds, which the sources believed until their next refresh:
73 to 325 writes of 900,000 were refused on 27 half-idle machines. Now the estimate is at most twice the age of the queue, and its end is announced as its start is (b968170).

## An index shard that is down for minutes

One simulated schedule in a hundred silences an index shard for two to four minutes, and demands that every write succeeds. It found that a leader which can fetch but not log
won a new lease every few seconds, and held the closes up each time. Our first version of the test was wrong too: it expected the one permitted wait within the first 4 s, and an idle shard notices later.

In `chaos`, our first fault made every index fall off the change log at once. That found builds that stood still for minutes ([bugs](../bugs/how-they-were-found.md)). But it also failed for answering too few queries, rightly refused:
under that load, six rebuilds over a few thousand rows took 35 to 65 s. The fault now takes one index shard.

**On two cores, with the race detector,** 64 readers that each waited for their answer were refused. Tries that the client had given up count as open too, which put them just over the 64 that are never refused.
For lookups that floor is now 256. The demo's shoppers, who never pause, met back-pressure there and gave up; they now wait as the refusal asks, and the demo says so.

## Elections, checked again

`bench overload` at about twice the capacity for 12 to 15 s, on five cores of a machine whose load average was 60 to 70. One run each.

| | Elections |
|---|--:|
| Three nodes with a core each, and the generator on two others: the Go client; HTTP; HTTP with a flood of new connections | 0; 0; 0 |
| Nodes and generator on the same five cores, by the Go client: 3 nodes; 6 nodes; sign-ups of 4 KB | 0; 0; 0 |
| The same by HTTP, 3 nodes, with up to 30,000 calls open | **960** |

In the last, the nodes took each other for down five times, and called themselves sick three times. We suppose that the generator starved them, which no node can tell from a pause, but did not trace it.
In the flood of connections only 8% of the capacity was served, since most were closed before their first request.
