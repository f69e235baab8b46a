# Conditions, updates, batches and expiry

**The problem.** A small application, written as a new user would, met a wall in its first hour. 1,000 increments by read and `if_version` cost 5,522 conflicts.
Setting `meta.os` made a top-level field. Python loaded 1,500 records a second. Nothing could expire or be counted.
DynamoDB's protocol needed the same things, so one set of additions had to serve both.

The options below were weighed by argument. Only the chosen ones were built, so only those have numbers.

## Where an update is worked out

| Option | |
|---|---|
| A loop of read and `if_version` in the gateway or the client. | No change to shards, but the conflicts stay, and each go needs a new request id: a retry could count twice. |
| Log the actions, and have each replica evaluate them. | A smaller log, but the evaluator could then never change without a new data format. And the leader needs the result anyway, to claim unique values. |
| **The leader evaluates a tree under the key's latch, and logs the record.** | Chosen. `Apply` is as it was, and a retry finds its result as any write does. Large records are logged as [patches](../storage/write-cost.md) already. |

Filters use the same tree and evaluator, so a condition and a filter cannot disagree. A plain `set` of top-level fields keeps its old way, so the shop's writes pay nothing for paths.

A limit on a tree's size does not bound its work: 300 terms can each walk a record of 400 KB, on a lane that others share. So the evaluator also counts steps (`BenchmarkCostly`).

In the tree, absent is not null, as DynamoDB needs. Our filters had always taken the two for equal. That is kept by translation, in `expr.Compare`, and not by a flag in the evaluator.

## Batches

A batch that a shard knew of could share one Raft command, but would need its own rules for retries, partial failure and splits. Ours is just its calls, made at once by the gateway.
They still share frames and syncs. What Python lacked was not a cheaper commit, but a way to have many writes under way.

Python's blocking and asyncio clients share all their logic, as generators that yield each exchange and pause. Only the sockets differ.

The goal was 20,000 records a second. `bench/python_load.py` was run five times, with three nodes and Python on four cores, of which other work took from one to all.
On 14 cores of a less busy machine `load` then gave 20,900, 18,100 and 18,000, and on an idle one 17,800; with an index, 16,800 to 18,000. So the goal is missed by a tenth.

| | Records a second, run by run | Python's CPU for each |
|---|---|---|
| One put at a time | 301, 504, 614, 548, 249 | 400 to 660 µs |
| `load` | 7,600, 18,100, 16,400, 23,000, 14,800 | 18 to 29 µs |
| `load`, with an index | 6,800, 18,400, 13,400, 10,500, cut short | 20 to 29 µs |

The nodes together took about 90 µs for each. `load` encodes a batch only once the last is answered, so overlapping the two is the next thing to try.

## Expiry

| Option | |
|---|---|
| Hide expired records on read, and drop them in compactions. | Every reader would need a clock, entries and unique values would outlive their records, and replicas would differ. |
| A stored index by time. | Exact, but each renewal of a session would move an entry. |
| Sweep the table again and again. | Its cost and its delay both grow with the table. |
| **Timers in the leader's memory for the records due soonest, and a conditional delete.** | Chosen. One scan fills them, and a renewal costs nothing, since the old timer finds the new time. The price is a scan of the shard by each new leader. |

A wrong clock here destroys data, which no other use of time in the store can. So expiry goes by a time that most of *all* nodes' clocks have reached, and waits while nobody can tell it.

## Checking it

The checker has an evaluator of its own, and a test compares the two on 30,000 drawn writes. A *rich* table in chaos and in one schedule of six gets conditions, actions, batches, local indexes and expiry.

An expiry is a delete that no client sent. The obvious model is one more open write for each version, but each open write can double Porcupine's search. So the checker lets a record expire only when the next step is impossible otherwise, which loses no order.
That needs a unique value to have one owner at most, so no unique index is *built* over an expiring table in these tests; one is there from its birth.

The first chaos run with a rich table failed: the router refused a query whose `match` spelled a dotted key field as a nested one, which the shard accepts. The simulation had passed, because its client did not route by the same function. It now does.

Ten planted bugs in conditions, retries, expiry and local indexes were each caught by the first 14 rich schedules, and one in batches by 8 s of chaos. Two were missed at first.
One patch changed nothing, which we took for a weak workload. The other, expiry by a node's own clock, outlived 100 schedules, since a clock seldom jumps ahead by so little that its node still trusts it. A quarter of the schedules with expiry now begin so.
