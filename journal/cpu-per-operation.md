# Less work for each operation

**The problem.** At 70,000 operations a second the nodes' profile was flat: system calls 18%, allocation 14%, Raft 9%, the engine's
reads 10% and its commits and flushes 7%. Much of the time was spent waiting for memory, so we looked for reads and copies to leave out.

**The measure** is `bench steady` on three nodes with a third of the shards and data, at 10,000 a second, on ten cores that other work
also used. Several runs were overloaded and refused up to a sixth of their writes. So we compare shares of the nodes' CPU profile, of about 1,900
samples each, and a difference under half a point means little. Latency could not be judged at all.

| Change | What was measured | Before | After | |
|---|---|---|---|---|
| A base leader keeps the records that it last read or wrote (`recent`) | reading records, and keeping the cache | 8.4%, 8.7% | 3.4%, 3.3% | Kept. |
| A unique index keeps the values last asked for | lookups | 4.1%, 3.9% | 3.1%, 2.8% | Kept. |
| | judging claims | 2.6%, 2.3% | 3.4%, 2.9% | No gain: a new value misses on all three replicas. |
| Outboxes have their own pool, since gRPC's clears 4 KB for each frame | queueing frames and replies | 3.1%, 3.3% | 0.9%, 1.2% | Kept. |
| Pending writes are sorted when read or committed, not as they are made | sorting them | 2.2%, 2.1% | 0.3% | Kept. |
| `Locate` guesses the range before it searches | `Locate`, in the run below | 1.1% | no samples | Kept. |
| Scratch messages at apply, and no closure for each lane and frame | applying commands | 10.2% | 9.2% | Kept, though within the noise. |
| One allocation for all of a frame's envelopes | decoding frames | 2.7% to 3.1% | 3.0% | Dropped. The bodies cost more than the envelopes. |

**All together,** two builds ran side by side at 5,000 a second, once. The nodes took 207 µs an operation without these changes and 190 with
them, and made 336 and 315 allocations. The bytes allocated stayed at 23 KB. Their peak memory rose from 2,436 to 2,654 MiB, for the caches:
each took a 2,048th of `--memory`, and at most 2 MiB. (They are larger now: see `churn.md`.)

**Why the caches cannot be stale.** Every commit of a term passes through that term's leader as it is applied, and the records go with the
term. A unique index forgets a value in the one function that writes entries. Each has a planted bug that leaves this out, and
the simulation caught both at its tenth seed.

**Wrong guesses.** We meant to judge by allocations for each operation, as a number that a busy machine would not disturb. It ran from 234 to
283 between builds that hardly differed: a starved node makes larger batches, and so fewer Raft entries and messages. And the cheapest gain was not on our
list of ideas, but in a library's pool.

**Not tried.**
- Point lookups for unique values. Entries would need a second layout, and a `Get` cost about 15 µs where the scan cost 22.
- Letting followers take the leader's word that a claimed value has no entry. It would save about 1%, and change the rule that P2 rests on. (Built later, in 826cd53.)
- Raft's own allocations, about a third of the time spent allocating. They are inside the library, which also clones each proposal by reflection.
- Spreading ticks and commits over more turns. By the profile a lane's tick takes about 0.4 ms on average, and we could not time the longest ones.
