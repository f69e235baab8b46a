# Verifying an index: a difference is drift only if its record stood still

**The problem.** An index always trails its table, and there is no snapshot across shards. Under writes, a plain comparison
reports entries that are merely on their way.

**What we tried.** The test has eight writers who move, change, delete and create 50 records without a pause.

| | False alarms |
|---|---|
| Read the record at LSN L, wait until the index shard has reached L, read the entry | In 5 runs of 5, at the first verify |
| The same, then read the record again, and believe the difference only if its version is unchanged | None in 15 runs, each of which verifies 10 times under those writes |

Waiting keeps the index from being behind the reading, but not from being ahead of it. An absent record has no version to
compare, and may have come and gone between the two reads, so there the entry must also be no newer than L. A suspect whose
record moves is looked at again, up to eight times, and is then counted as unsettled instead of being passed or blamed.

**Repair** is a write like any other at the record's base shard, under its latch, that changes one entry and leaves the
record alone. So it is ordered with live writes, and reaches every replica of the index shard.

- It mends one entry, not all of a record's. Otherwise two records whose stale entries hold each other's unique values would each refuse the other's repair.
- Extra entries go first, for the same reason.
- Putting back a unique entry takes a claim. If another record took the value while the entry was missing, the repair is
  refused and says so: only a person can choose between the two.

**Not covered.** Verify reads each shard's leader. It does not compare a shard's replicas with one another.
