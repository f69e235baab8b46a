# The nodes' garbage, counted again

**The problem.** Allocation was 5% of the nodes' CPU, first touches of the heap up to 5.5% more, and three nodes took 28 GiB for 1.3 million records. We meant to cut all three. **We cut a tenth of the objects, which no run shows, and left the pacing alone.**

**How we measured.** As in [clients-garbage](clients-garbage.md), at 100,000 operations a second. Counts are the difference of two heap profiles, 8 s apart. 35d166d6 has the probes.

## The account

For each operation, all three nodes of 7c3d58db together made 33 objects and 8.2 KB.

| | Bytes | Objects | Why it stays |
|---|--:|--:|---|
| Write buffers | 1,570 | 0.2 | They are live until the next flush. |
| Received frames and requests | 1,350 | 2.2 | Entries, changes and requests point into them for as long as they like. |
| A request, decoded and wrapped | 970 | 4.6 | A shard may go on with it after its answer, and timers ask about it later still. |
| A query's plan, scan, closures and answer | 800 | 4 | |
| Entries, and the log's index | 690 | 2.3 | They are live until applied, or trimmed. |
| Envelopes between shards | 650 | 4 | |
| Caches of records and answers | 410 | under 0.1 | They are live. |
| Others, none over 160 bytes | 1,800 | 16 | About four objects are the Raft library's replays. |

A node had 1.1 GB live after 15 s. Half was write buffers, and a sixth caches. Only 55 MB had pointers, in about half a million objects, and no kind had a tenth of those.

**No site is worth much.** The dearest, the frames, takes 0.8% of the CPU, the next 0.3%, and all but three under 0.2%. To use a client's request again, with its message and its reply, would save about 1.3%.
That needs every queue and timer of a shard to say when it is done with one, and a mistake would answer one caller with another's record. We did not build it.

## What we removed

A ping or an attestation is no longer wrapped as a request. Messages of several entries are decoded into memory that is used again, as those of one were. A page's reading keeps its counts in its scan, a plan has one allocation for its two bounds,
and a replica's state is encoded into a buffer that is kept. That left 30 objects and 7.8 KB. A new write is also not emptied a second time, and a frame looks only at the lanes that it has something for.

All together, on the quiet machine: 145, 147, 146, 141 µs before (2ee08133), and 148, 143, 142 after (83cd7793). All are valid, and **no gain shows.** We had reckoned on 1%.

## The pacing stays

| Quiet machine, 30 s | Nodes' µs | GiB | Login, p99 | Its p99.9 | Writes' p99 |
|---|--:|--:|--:|--:|--:|
| As it is (129ac262) | 143, 142, 140 | 25, 28, 29 | 1.8, 1.7, 1.7 | 3.9, 4.6, 4.2 | 10.3, 9.9, 9.8 |
| `GOGC=100` | 143, 143 | 11, 11 | 2.0, 1.9 | 5.2, 5.5 | 12.1, 12.7 |

So the large heap buys a shorter tail, and nothing else. The tail matters most, and `--memory` is there for those who would rather have the memory.
That machine's memory had been touched before. Where it has not, first touches took 3.5% of the CPU in the third ten seconds. They end once the heap has its size, so a smaller step would only put them off.

## What a collection costs

With two forced collections a second, each took 85 ms of CPU to mark, and about as much in write barriers. The login's p99 was then 5 ms. So one collection makes about 200 lookups wait longer than that, which is 0.03% of those in 20 s.
Unforced ones, in a heap of 4 GB, lasted 60 to 160 ms.

In traces, loops stood still for up to 12 ms of a mark. Each had been preempted, or had waited for a lock that a preempted loop held, and the thread that was to hand it a processor then had no CPU.
We tried the remedies below in turns of one second, with two collections in each. These are the medians of the seconds' p99, in ms, on the shared machine.

| Login; close | Six lanes (1.0% withheld) | Six lanes (5.6%, void) | Four lanes (0.8%) |
|---|--:|--:|--:|
| As it is | 5.2; 26 | 10.7; 65 | 5.5; 39 |
| Time slices of 100 µs for all threads | 5.3; 26 | | |
| Of 400 µs | 5.6; 27 | | |
| Two processors fewer | 9.0; 48 | | |
| Two more | | 10.5; 54 | 6.4; 41 |
| Five more | | 9.3; 55 | 6.6; 47 |
| Five more, and slices of 100 µs | | 9.2; 54 | 5.8; 41 |

None helps. The spare processors that a node has are needed, though.

**Faults in the mark bits.** While a heap grows, the runtime maps new pages for them, and each first mark there is a fault that interrupts the other CPUs. One node of three had a goroutine supply every new small mapping beforehand.
In one void run that took a collection's faults from about 600 to 100. But its marks lasted 63 to 141 ms, and the others' 58 to 157. We dropped it.

**A wrong guess.** The runtime's scavenger took 0.5% in our profiles, and we blamed the address space that a node reserves. Releasing that at once changed nothing. Our own forced collections were the cause, and a profile without them has no scavenger.
