# What a collection costs a busy node

**The problem.** At 120,000 operations a second, [spikes of about 85 ms](long-runs.md#before-and-after) decided the writes' p99. We had guessed that they were collections.

**They are.** We sampled one node's seven CPUs at 130,000 a second (4f2335ca), in the third minute. These are ms of CPU in each 100 ms.

| | The loops' own work | Their write barriers | Marking | Sweeping | All else | Idle |
|---|--:|--:|--:|--:|--:|--:|
| On average | 425 | | | | 115 | 150 |
| While it marks, for 220 ms | 240 to 285 | 60 to 115 | 170 to 205 | | 80 to 100 | 50 to 140 |
| While it sweeps, for 1.2 to 1.8 s | 340 to 470 | | | 50 to 100 | 110 | 70 to 180 |

So for 220 ms the loops do a third less than they must, which leaves them 80 ms behind. Two thirds of that loss is write barriers, and one third CPUs that the markers have taken.
Marking took 400 ms of CPU for 1.1 million objects. Nearly all of it is the first read of each object's span, since the few live objects are scattered over 7 GB of garbage.

## Fewer objects

| Of the 1.1 million | Why | Now |
|---|---|---|
| About 100,000, each in a span of its own | Each commit in the write buffers had its own allocation for its values. | A space's commits share slabs of up to 128 KB (`pebblekv/slab.go`). |
| About 200,000, with 40 MB of pointers | The last collection's stall had queued thousands of deliveries, and their pool kept them all for the next. | Only the last 16 for each lane are kept. |
| About 150,000, on a node that leads every shard | Each pair of an index shard and a source kept its last waiter in an empty queue's array, and with it a whole request. | `fifo.Pop` clears the element. |

The first two together took a mark from 131–192 ms to 106–167, in one run each at 150,000 a second on a busy host. With the third it took 77 to 104, at 130,000 a second and with the heap of the table above. We did not time any of them alone. A node that leads every shard now has about 500,000 objects, and no kind has a tenth of them.

## Letting the loops keep up

One node of six CPUs, at 40,000 a second, was made to collect every 2 s, with two ideas switched on and off (ae95b445). Each cell is the median of twelve seconds' p99, in ms. The machine was busy, and the quartiles overlap.

| | Sign-up | Login |
|---|--:|--:|
| Neither | 184 | 19 |
| Loops at nice −15 | 101 | 16 |
| **Cycles of up to 1.5 ms, as a loop's load goes from 0.85 to 0.95** | 62 | 12 |
| Both | 60 | 13 |

We kept the longer cycles. The priority adds nothing to them, needs a privilege, and would take CPU from other programs.

**Not tried.** Huge pages for the runtime's own records of spans, which only a hack could find. Reusing the buffers of received frames, which are a sixth of the garbage: too much points into them.

## Collecting together

**They still make the p99.** At 100,000 operations a second, on 32 cores and without a disk (f4eca8c5; void, as the host withheld 12% of the CPU), a sign-up's p99 was 8 to 15 ms in the seconds far from a collection.
It was 28 to 67 in the five of twenty seconds that had one, and 27 for the run. A mark took 50 to 80 ms. The nodes collected at 8, 15 and 25 s, since the heap's room grew by only half each time.

A mark can hardly be made cheaper. A node with all 380 shards had 177,000 live objects. The write buffers' runs were 19% of them, and no other kind over 5%. The caches hold no pointers.
Less garbage does not make collections rarer either, until the room reaches its bound. So we changed when they come:

- **The room doubles at each step.** That is two collections fewer on the way to 7 GB. Where pages are dear, the steps are as small as before.
- **Nodes collect at round times of day,** every 60, 30, 20, 15, 10 or 5 s, whichever their room lasts. A write waits for three nodes or more, and now meets one collection in place of each one's.
  [An early trial](lookups-first.md) of this gained nothing, but collections then came every 3 s, and even one spike in that time is within the p99.
- The room is now planned for 40 s, so that 30 fit. A node under a middling load therefore takes a third more of it. The bound of a third of its memory stands.

To have a node announce its collection would waste no room, and would suit uneven loads. It needs a message that reaches every node, so we tried the clock first.

## The end of a turn

A busy lane's turn takes about as long as a sync, so most syncs end during one. Their acknowledgements used to wait for the next turn, and left at its end. A turn now takes them in before it sends.
That should save a commit up to one cycle of the loop, which is 0.5 to 1 ms at a heavy load.
