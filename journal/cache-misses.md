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
