# What is left of an operation's CPU

**The problem.** An operation cost the nodes 95 µs at 150,000 a second, where a program that does only the necessary work takes 55 to 61. The profile was flat.

**How we measured.** The virtual machine has no hardware counters, and others were using it, so two runs of one build differed by 15%. Two clusters side by side were no better.
What worked is to switch a change on and off every 150 ms in one run, by the wall clock, and to compare each period's CPU with the next one's. That is good to about 1% in 14 s.
2d3bcc5e has the switches. The cluster was three nodes of two lanes and two CPUs, with a third of the shards, at 32,000 a second.

`perf record -p` inflates the cost of sleeping, since it sets a timer at each switch of threads. `perf record -C` does not.

## The account

| Layer | µs | Layer | µs |
|---|--:|---|--:|
| Writing to clients (kernel) | 12.0 | Working out writes | 7.9 |
| Reading from clients (kernel) | 3.5 | Lookups | 6.2 |
| Writing to peers; reading (kernel) | 6.9; 2.4 | Applying, on three replicas | 8.8 |
| Polls and sleeps (kernel) | 5.9 | Taking entries, acknowledgements and pushes | 10.4 |
| The syncer (kernel; under half of that on a node of seven CPUs) | 12.6 | Proposing, replays and saves; after a sync | 4.7; 2.0 |
| Sessions: in; out | 4.6; 2.2 | The loop; ticks | 4.0; 2.2 |
| Decoding frames | 4.2 | Collector; engine; the rest | 3.1; 1.5; 3.5 |

The runs were too short for the engine to flush. In a process's first 20 s, the first touches of its heap add up to 15%.

By line, the dearest places were the first reads of objects: a session, its map of open requests, a replica, its table's definition. Each cost 0.2 to 0.6%, and there are hundreds.

## What each change gained

| Change | Alone |
|---|---|
| A replica and a connection each list their objects, and prefetch them all at once (`sys/warm`) | 1.6 ± 1.1% and 3.9 ± 0.6%, in two runs |
| A table's shards share one copy of its definition (`schema.Prepare`); few latches, open requests and places need no map | Not switched. Working out a write went from 0.85 to 0.69 times the cost of writing to clients, with the row above. |
| Sessions use their requests again, replies stay on the stack, and small unsent replies are not charged to the node's pool | Not measured alone. It is five allocations and two of four node-wide locks fewer. |
| Usual Raft messages are decoded in one pass | Not measured alone |

## What gained little or nothing

| Trial | CPU with it |
|---|--:|
| The program's text on huge pages | 1.002 ± 0.008 |
| Writes wait until just before the group commit, and are worked out together while their code is warm | 0.989 ± 0.007, 1.008 ± 0.006 |
| Everything but lookups runs only every 400 µs; every 800 | 0.992 ± 0.008; 0.978 and 0.981 ± 0.006 |
| A cycle of 450 µs for everything, which lookups would pay for | 0.850 ± 0.008, 0.872 ± 0.006 |

**Wrong guesses.** That 20 MB of code on small pages makes the processor wait for its instructions: neither of the first two rows shows that.
That the congestion control paces our packets: it takes 0.25%, and no timer of its fired.

## First touches

On these virtual machines the host supplies memory when it is first touched, which takes 3 to 8 ms for a huge page. In runs of 10 to 30 s that was 7 to 15% of the nodes' CPU, since their heaps were still growing.
It also sets the lookups' tail. We traced every switch of threads on one node of seven CPUs at 42,000 a second, and added up what its five loops waited beyond 0.5 ms in 4 s:

| | Switches of the touching thread | ms |
|---|--:|--:|
| No page happened to be dear | 1 | 9 |
| `MADV_POPULATE_WRITE` | 245 | 353, of which 59 in `mmap` |
| A plain fault, which locks only its own mapping | 330 | 347, and none in `mmap` |
| And the touching thread keeps to the last CPU | 133 | 152 |

Each is one run, and we could not choose how many pages were dear. So the last row shows less than it seems to: for each switch it is no better than the third.
The waits in `mmap` are gone for certain. The allocator makes such a call a few times a second, for its mark bits, and holds its own locks meanwhile.

So the remedy is to touch less. Going from one collection in 10 s to one in 30 takes about 3 GB, or 4.5 s of CPU, and saves four collections a minute of about half a second each.
Where pages are dear the heap's room now grows by at most 256 MB at each collection, and not by half. That is reckoned, and was not measured alone.

## On 32 cores

Three nodes of seven CPUs, the full layout and 330,000 records, in steps of 3 s, under one generator. "After" has the others' work of the same hours too, and [shared threads](shared-threads.md), which do nothing at these rates. No step held the writes' limit.

| At 150,000 a second | µs | Slower lookup's p99, ms | Slowest write's |
|---|--:|--:|--:|
| Before (1ed7a5ee) | 91, 94, 90 | 3.9, 4.0, 3.2 | 61, 67, 60 |
| After | 89, 90, 88, 88 | 2.2, 4.8, 2.0, 3.2 | 35, 73, 42, 57 |
| And built with a profile (PGO) | 90, 87, 86 | 2.6, 2.6, 4.1 | 43, 39, 50 |
| And a cycle that goes to 500 µs as a loop's load goes from 0.55 to 0.85 | 85, 85 | 3.4, 2.5 | 80, 35 |

**So all of the above is worth about 3% there, and the goal of 80 µs is missed.** Probably a miss is cheaper where nobody else uses the caches, and a loop that has time to spare spends it on more cycles.
PGO gave about 1%, as [twice before](packets.md), and needs a second compilation of everything, so we left it out. We kept the longer cycle. At 100,000 it had 107 µs and 1.1 ms, against 108 and 1.5.

| With PGO: µs; lookups; writes | Cycle up to | At 150,000 | At 180,000 | At 200,000 |
|---|--:|--:|--:|--:|
| Five lanes | 250 | see above | 82; 8.1; refused | |
| | 500 | see above | 88; 5.3; 71 and 77; 3.6; 53 | 85; 25; refused |
| Six lanes | 250 | | 87; 5.0; 77 and 90; 2.2; 25 | |
| | 500 | 94; 2.8; 48 and 93; 2.1; 42 | 84; 6.0; 96 | 86; 10; 131 |

Six lanes answered all of 200,000, and cost a tenth more at 150,000. At 200,000 the generator was 8 and 23 ms late, which is most of those lookups' wait.
These steps were too short for compactions, which need the CPU that a sixth lane takes, so we left the default.

180,000 no longer collapses, as it once did to 145,000 with lookups of 457 ms. We could not bring that back, and so do not know its cause.
Three nodes of one lane that were offered 50,000 and 58,000 answered 38,000 and 39,000. They refused writes, and lookups took 10 and 42 ms, of which the generator's lateness was 1.5 and 21.
