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
each took a 2,048th of `--memory`, and at most 2 MiB. (They are larger now: see [churn](../storage/churn.md).)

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

## Later: where 7% of CPU went, and why a bare echo is slow beside us

**The problem.** At 50,000 operations a second, 79ae78b used 7% more CPU than b829bca and its writes had a 20% higher p99 ([the figures](../results/round-trips.md)).
At 12,000, a bare echo had a p99 of 2.3 ms beside our cluster and 0.9 ms beside PostgreSQL.

### What was added

We compared b829bca with ac42a6d, which also has leases and one-hop logins, so this is not a profile of 79ae78b itself. The machine was busy with other work, and
three of these four runs were overloaded. Each figure is a share of nine nodes' samples, in a run at 50,000 and one at 25,000 a second.

```
ledgerline bench steady --rate 50000 --duration 10s --accounts 100000 --orders 300000 --audit=false --profiles DIR
```

| | b829bca, % | ac42a6d, % |
|---|--:|--:|
| Decoding commands, in all | 1.2, 1.0 | 2.9, 2.3 |
| Of that, the look for unknown fields | none | 1.0, 0.9 |
| The earliest proof among an index shard's sources | not told apart | 0.2, 0.4 |
| Reserving and releasing memory for requests | none | 0.3, 0.5 |
| Heaps, the router's among them | under 0.1, 0.2 | 0.2, 0.3 |
| Fingerprints | none | 0.2, 0.1 |
| Raft's `BasicStatus` | 0.1, under 0.1 | 0.1, under 0.1 |
| Allocation | 9.5, 8.5 | 9.5, 9.2 |

There is no one culprit. These come to about 2.5%, and we cannot name the rest of the 7%. The marker, summaries and probes of the disk did not show.
At 12,000 a second, an operation made 386 allocations, 36.3 system calls and 1.39 syncs before, and 357, 34.7 and 1.33 after (one run each, by `perf stat` and the nodes' metrics).

**One change.** The look for unknown fields now reads short tags, lengths and enum values without a call. In the best of three runs of `BenchmarkDecodeCommit` it adds 177 ns to a commit, where it added 295.
That is about 0.4% of a node's CPU, too little to see in a whole run. It gave the same answer as the old code for two million damaged commands. The other costs each buy a check or a bound, so they stay.

**The second sync.** Whenever a segment of the Raft log grows by 1 MiB, `log.end` is synced before that frame is confirmed. At 30,000 a second this followed 226 of 106,331 syncs.
They were already the slow ones, with a median of 1.44 ms against 0.28, and it added 0.40 ms to them. So it lengthens the tail of writes, but by less than the 2 ms that we were looking for, and only
until segments are used again. It is how a segment that was cut short gets noticed, so it stays.

### Old against new, on a quiet machine

b829bca ([patched](../results/b829bca.patch)) and 7b981fd ran in turn, three times, on 32 cores. No operation failed and no answer was wrong.
`perf stat` counted for 4 s of each run at 50,000, which slows both versions a little. Waits are p99s in milliseconds.

```
ledgerline bench sweep --rates 12000,50000,12001,12002 --duration 6s --warmup 2s --clients 64 --audit=false   # b829bca: the first two rates
```

| At 50,000 a second | b829bca | 7b981fd |
|---|--:|--:|
| CPU, µs an operation | 279, 246, 238 | 254, 249, 242 |
| System calls an operation | 10.6, 11.0, 11.1 | 9.7, 9.8, 9.9 |
| Syncs an operation | 0.23, 0.25, 0.26 | 0.24, 0.25, 0.27 |
| `login` | 11.3, 7.6, 8.0 | 10.4, 6.5, 5.7 |
| `list` | 10.2, 6.9, 7.4 | 11.9, 6.5, 5.5 |
| `create` | 21.0, 13.0, 12.0 | 23.8, 15.0, 13.3 |
| `signup` | 35.1, 23.7, 21.8 | 33.3, 26.8, 25.7 |
| Limits broken | 5, 0, 0 | 5, 1, 1 |

CPU is level. **Writes are still slower:** a create's p99 by 11 to 16%, and sign-ups broke their limit in the two runs in which b829bca kept it. We have not found all of the cause.

### The echo

The benchmark keeps each node to three CPUs of its own and leaves five for the clients, but it lets the generator and the echo run anywhere. So they also run on the nodes' CPUs.
Before the last rate of each run above, we moved both to the spare five, with `taskset -apc 27-31 PID`.

| At 12,000 a second, 7b981fd | Floor | `login` | `list` | `token_list` | `create` |
|---|--:|--:|--:|--:|--:|
| First, just after loading | 2.04, 1.81, 1.38 | 2.11, 2.32, 1.90 | 2.22, 2.32, 1.97 | 2.50, 2.70, 2.86 | 5.9, 5.9, 6.5 |
| Again, after the 50,000 | 2.03, 1.55, 1.31 | 2.25, 1.90, 1.57 | 2.33, 1.86, 1.74 | 2.73, 2.77, 2.29 | 6.7, 5.8, 5.2 |
| Then on the spare CPUs | 1.05, 1.19, 1.11 | 1.22, 1.22, 1.33 | 1.37, 1.32, 1.29 | 2.06, 2.17, 2.02 | 5.8, 5.5, 5.5 |

**Most of the echo's extra tail comes from sharing CPUs with the nodes**, and so does about a third of the lookups' p99. The confined runs always came last, so some of the gain may be from a warmer cluster.
We think that a thread which wakes on a node's CPU waits there for the node's turn, but we did not trace it. PostgreSQL, which uses half of our CPU at this rate, was not run confined, so these rows do not compare with its figures.

We left the benchmark as it is. At 50,000 a second the generator used 4.2 CPUs in our one local run, so five may be too few, and we did not try that.

**Wrong guesses.** We first blamed the touching of huge pages, which was 9 to 10% of the nodes' CPU in the short local runs at 50,000. But 7b981fd took at most 4 new huge pages a second
in the runs at 12,000. Nor is it the generator's collector: at that rate it ran once in 15 s, for 39 ms, which is too little to reach a p99.
