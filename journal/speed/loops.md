# A loop for each lane

**The problem.** One thread polled all of a node's sockets and took most lanes' turns ([wake-ups](wake-ups.md), [packets](packets.md)). So one core limited a node.
Three nodes of six cores broke the writes' limit at 50,000 operations a second with two thirds of their cores idle. Handing turns to other threads sooner cost 30% more CPU,
since each request was then read on one core and served on another.

**How we measured.** On a quiet machine of 32 cores, with `bench sweep --generator-cpus 14`, 380 shards, 64 clients and 250,000 to 400,000 records. So three nodes have six cores each, and nine have two.
Unless it says otherwise, a figure is **one step of 4 or 5 s**. That is enough for the choices below, and too little for a capacity. Waits are p99s in ms, and µs are the servers' CPU for an operation.

## The design

Each lane of replicas has a loop: a thread, an epoll set, and a list of what it has yet to write. A shard's lane is a hash of its id, so it is the same on all nodes that have equally many.

- **Clients** name a shard in their hello, and that shard's loop reads the connection. Any connection serves any shard. A request for another lane is posted there, and that lane writes the reply itself, so there is one hand-over and not two.
- **Peers** begin with one main link, which the first loop reads. A lane that writes to a peer 64 times in a second gets a side link to the same lane there. So connections follow traffic:
  two nodes have at most one for each lane, and the many quiet pairs of a large cluster have one. While a side link is missing or broken its frames take the main link.
  That one rule also serves nodes of 07279f2b, which name no lanes. Its price is that the first loop reads all quiet links. We did not measure that beyond nine nodes.
- **Order.** Frames of different lanes may now overtake each other. No rule rested on their order, since [detours](../recovery/detours.md) had already given it up. The fence is stamped on each frame,
  revocations go ahead on each connection, and what one shard sends in one turn is still one frame. A side link ends when its main link breaks or is replaced, so a dead process is not heard after its successor.
  One that alone fell silent used to lose its lane's messages for about 4 s, although the peer counted as up. Side links are now acknowledged within 25 ms, and frames take the main link while that is 75 ms overdue.
  Hanging up so soon would have lost the frames in flight whenever a peer was merely slow. What was sent in that tenth of a second is still late or lost.
- **The node's own lane** shares the first loop, and takes its turns in the middle of long ones. A thread of its own would have been a second wake-up for each heartbeat. We did not build that.
- **A blocked turn** still has its loop taken over by a new goroutine after 50 to 100 ms, which answers rounds and runs the node's lane. Offers, stolen turns and the estimate of a turn's cost are gone.
- **One log and one syncer** stay. A sync costs 50 to 60 µs of CPU whatever its size, and a log for each lane would multiply that. We did not build it.

## What it gains, and how many lanes

At 6b8e81a7, which is a1792f80 with this change and no other speed work. Its client did not choose a lane yet, so most requests were handed over.

| Nodes × lanes | At 30,000: lookups; writes; µs | At 90,000: writes; µs | Answered of 120,000; µs |
|---|--:|--:|--:|
| 3 × 3, a1792f80 | 3.4; 48; 159 | refused; 114 | 104,000; 113 |
| 3 × 2 | 3.6; 25; 170 | refused; 101 | 71,000; 90 |
| 3 × 3 | 2.3; 14; 225 | refused; 107 | 94,000; 103 |
| 3 × 4 (two runs) | 1.9, 2.5; 12, 15; 241, 250 | 44, 54; 127, 129 | 114,000, 116,000; 109, 112 |
| 3 × 6 | 2.3; 14; 322 | 45; 163 | all; 133 |
| 9 × 1, a1792f80 | 4.0; 17; 259 | 70; 115 | 107,000; 123 |
| 9 × 1 | 3.1; 21; 264 | refused; 117 | 101,000; 97 |
| 9 × 2 | 2.1; 12; 307 | 48; 163 | 117,000; 141 |

**A loop that is not full is dear.** Each further one cost about a third of a core, in wake-ups, packets and smaller batches. That cost shrinks as the loop fills, so it takes idle time and little capacity.
We rank waits and capacity above CPU at a light load, so the default is three lanes for four cores. Three large nodes then cost about as much at 30,000 as nine small ones, and half as much again as they did.

With the client that chooses lanes and the other speed work, a second lane on two cores still cost 258 to 322 µs against 198 to 228, at a load that stands for 30,000 on nine nodes (three runs each on a busy machine).
In a profile, a third of the difference was more syncs, a fifth more sleeps, and an eighth more packets. `--lanes 1` is the cheaper choice for a small node that stays below about 8,000 operations a second.
Once group commits were aligned and the syncer lingered, that was 270 to 273 against 215. A further wait of 150 µs before each sync gained nothing (6d6ddc9c).
There TLS cost no more than we could measure (133 against 133 µs in overload, and 481 against 509 at a light load). HTTP cost 468 µs with two lanes and 420 with one, against 445 at a1792f80. One run each.

An idle node costs the same: 3.4% of a core with one lane and 3.5% with three at a1792f80, and now 3.3%, 3.4% and 3.6% with one, two and five (three nodes without tables, on a busy machine).

## Which link a message takes

A base shard and an index shard are usually on different lanes. Their messages can go by the sender's link and be handed over at the peer, or by the link of the receiver's lane, which the sender then writes too.
The second spares the hand-over, but makes up to lanes squared packets. Both are in 6b8e81a7.

| 3 × 4 | At 30,000: lookups; writes; µs | At 90,000: µs | Answered of 120,000; µs |
|---|--:|--:|--:|
| **The sender's link** (two runs) | 1.9, 2.5; 12, 15; 241, 250 | 127, 129 | 114,000, 116,000; 109, 112 |
| The receiver's | 2.2; 12; 259 | 134 | 113,000; 114 |

The sender's is about 4% cheaper, no slower, and shares no buffer between loops.

## What lookups wait for

We timed each stretch between two polls, beside the thread's own CPU time. Hardly any long one was work: the loop was waiting for a CPU. This kernel wakes a thread on a busy CPU while others are idle, and leaves it there.
73497f32 switches between these remedies while one cluster runs. It has the client that chooses lanes, and the generator on event loops.

| Lookups at 30,000 | 3 × 4 | 9 × 1 |
|---|--:|--:|
| Nothing (three steps) | 1.19 to 1.40 | 1.11 to 1.33 |
| Each loop keeps to its share of the CPUs, on whichever thread it runs | 0.84 | |
| **The same, on a locked thread** | 0.86 | |
| A time slice of 100 µs for the loops, beside any share; on a locked thread | 0.80; 0.82 | 1.11; 1.20 |
| A CPU for each loop that no other thread may use; on a locked thread | 0.76; 0.62 | 1.18; 1.01 |

**We kept shares.** They are safe when several processes have the same CPUs, since every CPU is in some share. A locked thread is the simpler way, and no thread inherits its share. A loop lets go of its thread when it parks.

CPUs for the loops alone gave the best figure, and the worst. With five lanes on six cores at 150,000 a second, the syncer, the engine and the collector outgrew the one that was left, and the nodes answered 24,000 to 47,000.
Without that they answered all 150,000, for 94 to 99 µs, but writes took 65 to 110 ms and the generator was 7 ms late or more.

### Beside a collection

A short time slice showed no gain above, since few collections fell in those steps. But a busy node marks for 30 to 40 ms in every 10 s, on all processors that are idle, and a confined loop cannot move away.
`cmd/stall` in d2efae85 times that with loops that work for 60% of the time. These are the ms of each collection in which a request would have waited over 3 ms (means of 30):

| Loops on CPUs | Nothing | Shares | Locked | Shares and a short slice | **All three** |
|---|--:|--:|--:|--:|--:|
| 5 on 6 (two runs) | 0.9, 1.4 | 2.8, 4.1 | 3.7, 4.7 | 1.1, 1.6 | 1.0, 1.2 |
| 2 on 2 | 11.7 | 14.4 | 13.6 | 7.6 | 3.9 |
| 1 on 2 | 8.9 | 9.6 | 7.6 | 3.5 | 3.0 |

So shares alone made collections worse, and a confined loop now has the short slice too. It loses about as much time in all, but in small pieces: a quarter of a collection on six CPUs, and over half on two.

## The length of a cycle

| | Lookups | µs |
|---|--:|--:|
| 9 × 1 at 30,000: no naps; 100 µs; 250 µs | 1.07; 1.18; 1.25 | 221; 214; 187 |
| 3 × 4 at 30,000: 100 µs; 250 µs | 0.76; 1.02 | 225; 181 |
| 9 × 2 at 120,000: 100 µs; 250 µs | (the generator was full) | 124; 115 |

So a loop with time to spare keeps 100 µs, and one that works for over half of the time goes towards 250 (`sched/pace.go`). That later became 500 ([cache-misses](cache-misses.md)).

## The way in and out

Of about 30 µs that an operation spends there, over two thirds are the kernel's: 11 to write the reply, 7 to read, 4 to write to peers and 5 to sleep and poll (a profile on a busy machine).

- Frames are decoded into reused memory and dealt to the lanes in one pass. One of 20 Raft messages takes 13 allocations where it took 89 (`BenchmarkFrameReader`). Timers allocate nothing.
- Answers to lookups are written before the rest of a turn, and frames for peers before a burst of answers. Sockets use `recvfrom` and `sendto`. We did not measure these alone.
- The node-wide lock of `quota` costs under 1 µs, and all reads of the clock about 1.3. We left both.
- Holding Raft's frames until the end of a turn, instead of sending them whenever a lookup interrupts it, showed no gain beyond the noise (73497f32).

## Wrong guesses

- That sharing nothing would make an operation cheaper. It makes a node larger. The cheapest node is one whose few loops are full.
- That a locked thread is harmful, as [lookups-first](lookups-first.md) had found. Probably that was because the loop then parked at every sleep.
- That writes were refused below capacity. Clusters ran at 44 to 118 ms for writes, far beyond their limit, and refused none. We left the rule alone.
- That tails can be measured beside jobs of idle priority. A trace showed woken loops waiting 1 to 4 ms behind those.
