# Failing seeds after the features of format 4

**The problem.** Batches of simulated schedules left five failures. None was a wrong answer or a lost write. In each,
the store did what its design says and the simulation demanded more. Three checks were corrected, and one stays.
A sixth, at the end, was a panic of the store that had been fixed already.

A seed holds only for its commit. Seed 10225 first seemed mended on a later commit, but its trace had parted from the
failing one before the fault. So each change below was tried on the commit at which its seed fails.

## 10225, at 1377f13e: "waits to rejoin, although it can tell that it need not"

Shard 7 has voters on nodes 2 and 4, and a demoted one on node 1. Node 2's log is damaged, and nodes 3 and 5 lose power.
The catalog then rightly waits for an operator. Nodes 2 and 4 were also [long absent](../recovery/long-absence.md), which takes
1.5 s in this schedule, and only the catalog ends an absence. Node 2 grants node 4's pre-vote 37 times, and none counts.

The simulated operator acts only if every wait has a reason. It did not know this one, so it never rescued the catalog.
It now leaves such a replica alone, and the shard must serve unaided. The give-up comes at 44.3 s, the catalog has a
leader at 44.7 s, and shard 7 at 45.9 s with all its replicas. To excuse the wait instead would have given the replica
up, and hidden a shard that stays stuck.

A real `give-up` names a node, and takes all of its damaged replicas that wait. It would take this one too, without need.

## 2710807, at 1377f13e: "a write failed or was held up again"

An index shard is down, and each leader of a base shard may wait once for its lease. Shard 2 gets a new leader at 41.06 s,
which holds a write until 43.59 s. The next write starts just before the cutover at 43.60 s, and follows its record to
child 11. That serves from 43.68 s, waits out the leases as any new leader does, and answers at 46.29 s.

The check charged both waits to shard 2. It now charges the shard that answered. So a split beside a dead index shard
can hold writes up for 2.5 s, as an election can.

## 710141, at 89c22769: a put is `overloaded` while a majority is connected

Node 2 is given up, and shard 3 is copied to node 3 in chunks of 256 bytes, about 21 a second. The clients outrun that,
and the copy starts again at 7.56 s, now [paced](bug-53-slow-rebuilds.md). The put is refused at 8.46 s.

The check now repeats such a put, but only with tiny chunks, after that very refusal, and while the shard reports the slow
copy. All tries together get the 4 s that one had. This one is answered at 9.14 s, and the snapshot is installed at
10.63 s. Seed 600591 was reported to fail alike. It passes at 89c22769, and was not traced.

## 711107, at 89c22769: "does not finish its move" (open in the simulation)

An outage of 199 s holds two splits open, while a change feed keeps every write. Two merges follow, with 8 rows in each
pull. One ends at 235.8 s. Its child, with 397 KB of kept changes, is then moved in chunks of 256 bytes. At the deadline,
249.6 s, that transfer has sent 1,193 chunks in 11 s without starting again, and the other merge is advancing too.

With three times the deadline, as a trial, the move's snapshot is installed at 259.7 s, the merge ends at 273.1 s, and the
schedule passes. The deadline was left as it is, since more time for every move would be a weaker check. A check as strict
would have to derive each copy's time from its bytes and the schedule's sizes. Until then a long batch may show this again.

## 2720907, at 036c7409: "keeps 1 intents" (the same cause)

The message misleads: the clients still run, and that intent is 0.1 s old. It was only the first thing amiss at the last
look. After an outage of 228 s, a merge copies a parent with 1,322 idempotency records in tiny pulls, at 14 to 28 entries a
second throughout. It takes 108 s, and the doubled deadline is 90 s. With a longer one, as a trial, the cluster settles at
341.8 s and the schedule passes.

## 710404, at 89c22769: a nil writer in `raftlog`

A compaction evacuates a log that has just been deleted. That is the bug in [the wait for heirs](../cluster/eras-through-splits.md)
which 736d2fe7 fixed. With that commit alone added, the trace is the same until 3 ms before the panic, and the schedule
passes. Only the simulation holds that fix, and no test without a seed.

## 2730607, at 036c7409: "a write failed or was held up again"

An index shard is down, so shard 2 holds a record from about 2.4 s, until its lease runs out. At 4.53 s, just after another
table's parents were removed, shard 2 gets a new leader. That waits out a lease of its own, until 6.74 s. One write
waited through both, and its 4 s ran out. With that failure ignored, the rest of the schedule passes.

The first guess, that the split's children had waited again, was wrong: the split was of the other table.
Neither the store nor the check was changed, so the seed still fails. A leader could put off a voluntary hand-over while
it waits for a lease; that was not tried.
`TestAWriteWaitsForOneLeaseThoughItsShardIsHandedOver` was its expected failure, until [leaders logged their lapses](bug-two-leaders-leases.md).

## 2734107 and 2738507, at 036c7409: "does not settle after the outage"

In both a table is still being resharded at the deadline. Both pass with a tripled deadline, which was only a trial.
So they look like 2720907, but were not traced further.
