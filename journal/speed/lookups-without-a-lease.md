# Lookups without a leader's lease

We later [built the first of the two rivals](attested-lookups.md) after all.

**The problem.** The [fix for paused clocks](../bugs/paused-clocks.md) gave every lookup a round trip to a follower again. We looked for a design that saves it and is still right when a pause stops all of a node's clocks.
The round stays. It was already batched: the reads of one turn share a round, and the rounds of all shards share a packet.

## What there is to gain

Two unsafe switches in bb2c9f66 give bounds. One leaves every round of an index out, as a perfect lease would. The other leaves out those of queries, and has the client send each follower a ping for which it does not wait.
The [method](../storage/one-sync.md#what-it-gave) is that of the runs of one sync. Times are in milliseconds.

| At 12,000 a second | Login, median | Page, p99 | The floor's p99 | Nodes' µs |
|---|--:|--:|--:|--:|
| The round | 0.50, 0.54, 0.51 | 1.2, 2.1, 1.2 | 1.1, 1.5, 0.9 | 605, 586, 551 |
| No round (one run) | 0.34 | 1.1 | 1.0 | 466 |
| The client asks | 0.35, 0.35, 0.37 | 0.9, 1.3, 1.1 | 1.2, 1.4, 1.2 | 509, 519, 531 |
| The round, with a slow network between the nodes | 1.9, 1.9, 1.9 | 3.1, 3.7, 3.4 | 1.0, 1.1, 1.0 | 519, 533, 542 |

At that rate the round costs 0.16 ms of the median, and little of the tail. Between zones it costs a whole round trip.

42013cb7 has two more switches, both safe. One sends a follower's answers before its lane's turn, where they may wait for a slice of that. The other shortens a loop's nap while its round is out.
These runs took 7 s each. A star marks one in which the host withheld over 1% of the CPU.

| At 100,000 a second | Login, median | Slower lookup's p99 | The floor's p99 | Nodes' µs |
|---|--:|--:|--:|--:|
| The round | 1.2\*, 1.1, 1.3\* | 3.6\*, 2.6, 3.5\* | 2.0\*, 1.3, 3.0\* | 151\*, 144, 145\* |
| Answers sent first | 1.1, 1.1, 1.1 | 2.6, 2.5, 2.6 | 1.6, 1.2, 1.4 | 144, 144, 146 |
| That, and shorter naps | 1.0, 1.1, 1.1 | 2.5, 2.9, 2.9 | 1.4, 1.7, 1.3 | 144, 146, 146 |
| The client asks | 0.62, 0.71\*, 0.62 | 2.0, 2.7\*, 2.1 | 2.1, 3.6\*, 1.9 | 144, 146\*, 145 |
| No round | 0.54\*, 0.46, 0.51 | 2.5\*, 1.5, 1.8 | 4.0\*, 1.3, 1.6 | 132\*, 134, 136 |

So under load the round costs 0.6 ms of the median, **1 ms of the p99,** and 10 µs an operation. That is still to be won back. We had expected the two safe changes to halve it. They gained nothing that we could see, and were left out.
The client's asking gets half of the p99 back at best, and raises the floor, since the generator then has more to do.

## Why neither rival was built

These are arguments, and no runs.

**The caller asks the followers** ([7089f1b](leader-leases.md#the-rival-the-client-asks)). That shows that the leader led when the call began, which is enough for a login. But a page's barrier must come *after* its reading,
since it may show a hidden change that has arrived meanwhile ([how the model found that](../indexes/invalidation.md#what-we-got-wrong)). So a page of a value with an unacknowledged invalidation would still need a round.
With 1 ms between nodes we reckon that to be 4% of the pages at 12,000 a second, and more at higher rates. The median would gain, and the pages' p99 would not. The bound above leaves that out.
The client would also have to time source leases and lag, in code that the simulation does not run.

**A lease that the caller's clock must confirm.**
- A caller on the leader's machine is paused with it. That is so of every call by HTTP that reaches the leader's node.
- The leader needs a reading of that caller's clock from before the lease began. Clocks may differ in rate by a quarter, so the reading must be about as recent as the lease is long.
  With 64 clients at 12,000 a second, a client sends a lane something about every 80 ms. Far more than 1% of the lookups would still take a round.
- The followers' promise would again be added to each failover.

**What we would try next.** A follower that passes a query on to its leader can attach its own term and clock, which with three replicas is a whole round. The leader judges as it does now, so the simulation would cover it.
That spares most calls by HTTP their round in a small cluster. A Go client that sent its lookups to the replica in its own zone would pay one round trip between zones instead of two. Pages have the limit above.
