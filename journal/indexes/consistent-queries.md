# Consistent queries

**The problem.** A token shows a reader its own writes. A reader that hears of a write in another way, as from a queue or a
telephone call, has none, and a program for DynamoDB cannot read a global index consistently at all.

**The design.** The index shard fetches from every source, and reads once each has proved that it had nothing newer when the fetch was sent. That is the
wait that a unique index's validation already used, so splits, hidden changes and prepared transactions need no new rule. It leans on no clock's rate.
One round is under way at a time, and the queries that come meanwhile share the next. Each bucket of a spread value has its own rounds.

| Not built | Why |
|---|---|
| Rounds through the aggregators | They gather refreshes for a fixed time, which each query would wait. They would save calls when many index shards are read consistently at once. |
| A wait for each query and source | Fetches were shared too, but each query would cost 270 timers and list entries. |
| Writes that wait for their indexes | Every write would pay, and a dead index shard would stop them. |
| Consistent scans | An exact scan reads the table already, unless the index fits in one page. DynamoDB's `ConsistentRead` is still refused on the scan of a global index. |

**Measured** once, with three nodes on four cores, an idle table of 270 shards, and one caller by HTTP who asked for each of 300 writes at once.
Plain queries missed 178 of them, with a median of 0.7 ms and a p99 of 3.2. Consistent ones missed none, with 2.6 and 5.4 ms, and each cost the nodes 3 ms more CPU.
It has not been measured under load, where every index shard that is read in this way makes rounds of its own.

**Checks.** The checker takes a consistent answer to claim a lag of 0, whatever it reports. Two bugs are planted:
`consistent-query-does-not-wait` was caught by seed 1, and `consistent-query-joins-a-begun-round` by a scenario.
