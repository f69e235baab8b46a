# What a loop waits for, and what a lane costs

**The problem.** At 100,000 operations a second three nodes took 145 µs an operation, where 00d62b12 took 134. The targets were 120 µs, and a lookup p99 of 1.5 ms with a p99.9 of 6.

**The target for CPU is missed at the default, by choice.** Four lanes meet it, and then carry less. One change is kept, for the p99.9.

**How we measured.** Three nodes of seven CPUs on a virtual machine of 32. *Quiet* runs had that machine to themselves, and others shared it with builds. A run is void if its host withheld over 1% of the CPU.
94a48a00 has the switches, which change each second, and the scripts (`tools/trial`).

## Where the 11 µs came from

Three quiet runs each, in turn, of `bench steady --rate 100000 --duration 30s --audit=false`. A star marks a void run. The CPU hardly moves with that, but the waits do.

| | Nodes' µs | Login p99, ms | Its p99.9 | Slowest write's p99 |
|---|--:|--:|--:|--:|
| 00d62b12 | 134\*, 133, 135\* | 2.4, 1.3, 1.6 | 8.3, 7.6, 5.9 | 42, 21, 26 |
| e3f7414d (0.2.0) | 144\*, 145\*, 143 | 2.8, 2.1, 1.8 | 7.7, 5.2, 4.7 | 21, 14, 13 |
| 7c3d58db, with the fixes since | 145\*, 146, 144 | 4.3, 2.3, 1.9 | 8.9, 6.7, 5.4 | 28, 18, 12 |

So the fixes since 0.2.0 cost no CPU that shows. At 2,000 a second the last two took 1,404 and 1,411 µs by the medians, and their writes had a p99 of 3.2 and 3.9 ms.

## Lanes

Quiet runs in turn, at fb36a495, with `-- --lanes N`. The first block took 30 s and the second 20.

| Offered | Lanes | Nodes' µs | Login p99, ms | Slowest write's p99 | Failed calls |
|--:|--:|--:|--:|--:|--:|
| 100,000 | **6** | 150, 148\*, 145 | 2.3, 2.7, 1.8 | 15, 23, 12 | 0 |
| | 5 | 135, 129, 128 | 2.6, 2.0, 2.0 | 18, 13, 13 | 0 |
| | 4 (one run of 20 s, at cf54311a) | 113 | 2.3 | 15 | 0 |
| 150,000 | **6** | 115\*, 115, 114 | 14, 4.7, 4.4 | 221, 43, 44 | 0 |
| | 5 | 105, 103, 99 | 6.7, 11, 4.5 | 92, 356, 53 | 0; 1,758; 0 |
| | 4 | 94, 89, 90 | 18, 7.2, 7.4 | failed, 97, failed | 76,664; 1,979; 38,081 |

By HTTP at 70,000, five lanes took 201 µs and six 228, by the medians of three runs. A login's p99 was 10.0 to 11.1 ms with five, and 6.7 to 10.0 with six.

**Six stay.** The lookups' tail ranks above CPU, and the goal is a higher rate on these cores, not a cheaper 100,000. `--lanes` gives the saving to whoever has the room.

**Why a lane is so dear** is only partly known. In a profile of four lanes beside one of six, nearly every function took 15 to 60% longer with six, in the kernel too.

- We took it for shared cores. But six busy programs on the spare CPUs, switched each second, added only 1% to four lanes' cost. A loop of arithmetic took 0.47 s alone, and 0.61 to 0.65 with a copy on all 32 CPUs. That is about 1% for each CPU, and so at most 6% here.
- Four lanes have twice as many requests in a cycle. [Cycles that long](what-holds.md) saved six lanes 8%.
- We suspect the caches for the rest, since six lanes have half as many connections again. The machine has no hardware counters.

## The pacing has nothing left

Lookups no longer make rounds, so we expected that the writes' packets could now be spaced out cheaply. One quiet run of 100 s, just void at 1.02%. The figures are percent.

| | CPU | Login, median | Page, p99 | Close, median | Slowest write, p99 |
|---|--:|--:|--:|--:|--:|
| *Error* | *0.5* | *0.8* | *2.9* | *1.7* | *3.4* |
| Cycles of at least 300 µs | −2.1 | +7.6 | +2.9 | +4.8 | +6.1 |
| A link is written every 700 µs at most, but for lookups | −0.7 | +0.2 | +0.2 | +5.4 | +2.5 |
| Groups every 4 ms | −1.2 | −1.3 | −0.7 | +8.5 | −2.8 |
| All but lookups runs every 700 µs at most | −0.3 | −0.7 | +2.3 | +13.8 | +9.6 |
| No thrift | +0.6 | +1.6 | +3.6 | −3.5 | −6.0 |
| No second reading of the sockets in a turn | −0.5 | +1.3 | −2.7 | −1.6 | −0.4 |
| No hurried commits | +0.2 | −0.4 | −6.6 | −1.8 | −1.8 |
| No groups that clock themselves | +0.3 | −0.5 | −3.3 | −0.1 | −1.9 |

None is worth its price. The last four mechanisms gain nothing at this load. They were made for light loads or for large clusters, where [thrift saves a packet in five](thrifty-replication.md) by counts, and we did not time them there. So they stay.

## Stalls

We timed each stretch between two polls. In a calm second of a quiet run, half of a loop's time was in stretches under 0.29 ms, and 99% in those under 0.7. The generator sends 0.5 ms late at its p99.
So the calm p99 of 1.5 ms is ordinary cycles, at the generator, the leader and the follower. What lifts a run's p99 to 1.8 is the seconds with a collection or a flush.

A trace of every switch of threads showed what the long stretches are. These are the ms beyond 0.6 of each, for 18 loops in 8 s at 80,000 a second (shared, void).

| | ms | Times |
|---|--:|--:|
| **Parked for a lock** | 288 | 1,046 |
| A nap or a sleep that ended late, which we put down to the host | 399 | |
| Preempted by Go's runtime | 130 | 5,843 |
| Behind another thread | about 200 | |

**Locks.** The sections are short: the pool of memory (44% of the waits), the stamps against rollbacks (25%), the published terms (15%), the log (7%) and the write buffers (4%). But a holder is interrupted now and then,
and `sync.Mutex` parks after a few microseconds. A loop is bound to its thread, so two other threads must then run before it is back. Those locks and the lanes' queues now spin for up to 300 µs (`sys/spin`).

| Quiet | Parking (fb36a495) | **Spinning** (8096167f) |
|---|--:|--:|
| ms a second that the loops waited for these locks (one switched run) | 38 | 4 |
| Login p99.9, ms, in five runs of 30 s in turn | 6.2, 6.8\*, 5.2, 5.1, 6.9 | 5.9\*, 3.7, 4.5, 4.6, 4.0 |
| Its p99 | 2.3, 2.7\*, 1.8, 1.9, 1.9 | 2.5\*, 1.8, 1.9, 1.7, 1.8 |
| Nodes' µs | 150, 148\*, 145, 147, 144 | 148\*, 144, 145, 143, 144 |

The last two pairs ran on another such machine. In the switched run the p99s did not move, and the CPU rose by 0.7 ± 0.3%. Once one waiter has given up, the others park at once. Otherwise a holder that had lost its processor would wait for the spinning of every goroutine before it in the queue.
We did not try to do without the locks, since two of them guard rules of safety.

**Preemption: tried, and dropped.** The runtime preempts any goroutine after 10 ms, and one that is bound to its thread then takes 0.1 ms to come back, or several on a full machine. We had a loop unbind itself every 4 ms, and yield by the runtime's private `goyield`.
In 0.7% of the yields it woke on another thread. That could be one which another loop had just left, still pinned, and our trial then bound it twice and made things worse: the writes' p99 rose by 6 ± 2%.
We did not mend that. With a collection in every second, preemptions beyond 0.6 ms were only 0.06% of the loops' time.

## What stands in the way

| Of an operation's 145 µs, in a node's first 30 s | Share |
|---|--:|
| Writing to clients; reading from them (kernel) | 11%; 4% |
| Writing to peers; reading from them (kernel) | 5%; 2% |
| Polls and naps | 3% |
| Decoding, and handing to the lanes | 11% |
| Working out writes | 8% |
| Lookups | 6% |
| Raft, applying, and feeding the indexes | 21% |
| Ticks, the loop itself and the rest on the lanes | 9% |
| The log's syncer and zeros; the engine | 6%; 5% |
| First touches of the heap; the rest | 5.5%; 3% |

On the lanes no function of ours but the prefetching takes 0.5% by itself, and in the kernel's sending none but the wake-up takes 4% of that. It is all first reads of memory that has left the caches: a connection is used every 8 ms, and a shard every 5.
The roofline of 60 µs has one loop and one stream of entries for each node. To come near it would take one Raft group for each lane, and [that changes the unit of moving and rebuilding](packets.md#one-raft-group-for-each-copyset).
