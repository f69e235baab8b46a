# One router, without I/O, for the client, the gateway, the shards and the simulation

**The problem.** Finding a leader was written three times: in the Go client, in the calls between shards, and in the simulation's client.
So the rules that keep a write in doubt from being denied ran in no simulation. There were three ways to send a message by way of another node.
HTTP and gRPC calls entered through a client that dialled its own node. And in an outage each waiting call of the client retried by its own timer.

## Options

| Option | |
|---|---|
| Share only the rules for a write in doubt | Leaves three searches for a leader, each to be taught about sick nodes. Not built. |
| One goroutine owns the client's router | Two more wake-ups for each call ([wake-ups](wake-ups.md) has their cost). Not built. |
| **A state machine that takes the time as an argument; the client has 32 of them, by shard, each behind a lock** | A call's own goroutine takes the lock twice, and no longer sets a timer. Kept. |
| The gateway sends over the links between nodes, as shards do | Large pages would queue in front of Raft's messages, and accounts, admission and cancellation would have to be built again there. Not built. |
| **The gateway is the client's dispatcher, with the local host as one more link** | Kept. |

The options that were not built have no numbers. The drivers still differ, in one small `Policy`: links between nodes lose messages without notice, shards handle `unavailable` themselves,
and only clients probe a leader whose node is up.

**Waiting.** A call that has no leader to go to is parked on its shard's route, and the router keeps its calls in a heap by when each is next due. One parked call at a time is sent
to every replica. A hint releases the others, three times at most, and a real answer always does. The health of a node comes in by one method, with four values, so a node that is sick needs only a driver that says so.

**Forwarding.** A try names its replica, and perhaps a node to go by. That node passes it on once, now or at its next tick. It used to run a whole search for a client; now the client's router does, and marks such a write as a retry.

## Numbers

All on one machine of 32 cores, with a load of 35 to 85 from other work, before and after in turn. Latencies under that load say little, so these are mostly CPU.

| | Before | After |
|---|---|---|
| 5,000 calls wait for a shard with no leader (`BenchmarkOutage` in `client`): cores | 1.14 to 1.30 | 0.04 |
| tries a second | 61,000 to 72,000 | 126 to 140 |
| from the election to the last answer | 154 to 217 ms | 23 to 38 ms |
| `bench steady`, 3 nodes, 10,000 a second: the servers' µs for each operation | 220, 277, 252 | 304, 254, 260 |
| the generator's | 112, 150, 130 | 154, 139, 141 |
| HTTP, 3 nodes, 5,000 a second, by a throwaway generator: the servers' µs | 468, 555, 597 | 594, 537, 538 |
| `BenchmarkWrite` in `client`, all on one shard, with the fake nodes: µs of CPU | 17.2 to 22.5 | 17.2 to 22.5 |
| allocations | 22 or 23 | 22 or 23 |
| A call between shards (`BenchmarkCall` in `shardrpc`) | 313 to 405 ns, 3 allocations | 409 to 514 ns, 2 allocations |
| The longest wait of a write when a node is killed (`BenchmarkFailover`) | 21 to 60 ms | 23 to 67 ms |
| frozen | 333 to 376 ms | 307 to 384 ms |

So the outage is thirty times cheaper, a call between shards costs 0.1 µs more, and the rest is within the noise. We had expected HTTP to gain from not dialling itself, and cannot show that it does:
only a third of those requests are local. `BenchmarkWrite` was 5% slower at first, until the table of links was read without a lock.
One run of `bench steady` after the change reported a peak of 17 GiB, where the other five had 2.3. Its CPU and latency were ordinary, since the cause was in how a node starts ([bugs](../bugs/how-they-were-found.md)).

The code is not shorter. The router has 1,000 lines and its two drivers in the product 700, where the two old searches had 970 together.

## What the simulation now catches

It still records every try. If the router says that nothing was written, the call's unanswered tries are recorded as refused, and the checker holds it to that.

| Planted | Caught by seed |
|---|--:|
| `open-try-denied`: a try that is still out is no cause for doubt | 2 |
| `lost-try-forgotten`: nor is one whose connection broke | 20 |
| `undecided-try-denied`: nor one that the shard could not decide | 12 |
| `forwarder-denies-write`: nor one that was forwarded | 3 |

The last went uncaught for some hundreds of seeds at first. A client was cut from one node only, and its direct try, which never ended, kept the write in doubt anyway.
Now it is cut from half of the nodes, and often refused by them. That bug also needs two edits now, since both the router and the node in the middle guard against it.

Writing the rules in one place showed a gap. A first try's *logged refusal* ended a write while a retry under the caller's own id was still out, though only a success was known to need a tombstone then. Now both do.

Queries to an unfinished index, and the cost of HTTP, have notes of their own: [unfinished-indexes](../indexes/unfinished-indexes.md) and [http-cost](http-cost.md).
