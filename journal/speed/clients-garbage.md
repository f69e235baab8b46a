# The client's garbage, and stalls of 40 ms

**The problem.** At 100,000 operations a second the lookups' p99.9 had gone from 6 ms to about 50 between 00d62b12 and e3f7414d. The generator sent as late as that, so the stall was in the process that holds the Go clients.

**How we measured.** Three nodes and 64 clients on a virtual machine of 32 CPUs. Runs on the *shared* machine had other work beside them, and most are void. Those on the *quiet* one had none. 35d166d6 has the probes.

## The cause

**It is the generator's collection.** In a run of 78 s with `GODEBUG=gctrace=1` (7c3d58db, shared, void) there was one. It marked for 143 ms, and in that second the generator sent 58 ms late at its p99. No other second had over 11.

**One reason that it took so long.** The same heap is marked in 3 ms at rest. But while the collector marks, a goroutine that allocates anything must first mark 64 KB, unless the background workers have that much credit to spare.
Each call under way is a goroutine, and each made 13 objects. So every operation did its share, the loops fell behind, and each further call that they then had under way was one more goroutine with a share to do.
The worst of three forced collections had 470 ms of such assists. An application with many goroutines is under the same rule.

**Why it was new.** The generator used the nodes' rule of [collecting at round times](collections.md#collecting-together), once the next minute's garbage would not fit. We reckon that this put a collection into one run of 30 s in five,
and into one in twenty without the quarter of the garbage that attestations made. The stall itself is older: [what-holds](what-holds.md) saw it. In nine more runs of 30 s of the old code on the quiet machine, it did not come at all.

## What we changed

| For each operation | Whose | Objects | Bytes | Now |
|---|---|--:|--:|---|
| Closures for the callback and for finding the shard | The client's | 3.5 | 160 | The call has its request and its callback. |
| A proviso, an attestation and an inquiry | The client's | 2.8 | 200 | An inquiry decodes them into its own memory, and is used again. |
| A key or an indexed value, and a page's lag and version | The client's | 0.9 | 25 | On the stack, or allocated with the page |
| Numbers given to `Doc.With` | The client's | 1.8 | 30 | On the stack. The compiler lost track of them in a generic function. |
| A task's callback, its texts, and a copy of each token | The generator's | 3.5 | 185 | Made once, on the stack, or copied only if needed |
| **All, before** | | **13.0** | **760** | |
| **After** (129ac262) | | **0.8** | **200** | Logins' emails, the oracle's books, histograms, and buffers after a burst |

A usual asynchronous write or query with `LendReplies` now allocates nothing in the client. Any other still allocates its reply. The generator also collects only when its heap is full, or the runtime's two minutes are up, and that heap is a third as large.

An inquiry counts its holders, since a link may wait for an attestation long after the call has ended. If it served another query by then, an attestation from before that query began would count for it.
A holder that never lets go only leaves it to the collector. It is wiped when it is given back, and the last holder's count has a test.

## What it gave

Three forced collections in one run of each, on the shared machine. The first run is void.

| | Marking, ms | Assists, ms of CPU | Sent late in that second, p99 ms |
|---|--:|--:|--:|
| 7c3d58db | 114, 24, 47 | 470, 55, 79 | 100, 5.4, 24 |
| 129ac262 | 49, 23, 29 | 135, 14, 22 | 11, 0.6, 2.3 |

**The quiet machine did not bear that out.** With one forced collection in each run of 20 s, in turn and all valid, the stall was smaller twice and larger once. So assists were not all of it, and a collection still stalls the generator.
It now comes every 100 s or so, and not every 60.

| | Sent late, p99.9 ms | Login, p99.9 |
|---|--:|--:|
| 7c3d58db | 5.8, 8.6, 10.8 | 7.9, 10.6, 15.2 |
| 129ac262 | 5.2, 3.3, 29.2 | 11, 6.4, 30.5 |

Runs of 30 s on the quiet machine, in turn. None had a stall, and **they show no gain outside the old version's range.**

| | Login, p99.9 | Its p99 | Generator, µs |
|---|--:|--:|--:|
| 7c3d58db | 10.6 (void), 4.2, 6.8 | 2.8, 1.7, 1.7 | 70, 63, 63 |
| The client's part (3a0b0bf5) | 4.9, 6.1, 6.1 | 1.8, 1.8, 1.7 | 64, 66, 63 |
| And the generator's (129ac262) | 3.9, 4.6, 4.2 | 1.8, 1.7, 1.7 | 65, 64, 62 |

It does show where the generator is full, as on its five CPUs in a worst hour of 32 s. Three valid runs each, in turn, on the quiet machine. The later version also has [a fix for logins](../bugs/bug-logins-wait-for-a-dead-third.md), and the two were not run apart.

| | Sent late, p99 ms | Lookups' p99 | In the 10 s after the kill | Generator, µs |
|---|--:|--:|--:|--:|
| Before | 913, 293, 104 | 926, 299, 119 | 197, 5.6, 137 | 72, 71, 71 |
| After | 1.0, 1.5, 1.3 | 19, 17, 19 | 3.0, 3.0, 3.5 | 63, 67, 66 |

## A link's cache misses

The generator's clients have over a thousand links, so each call finds its own out of the caches. We switched two changes off in turn, for a second at a time, within three runs on the shared machine. The host withheld 0.1%, and 0.4% of the last two together.

| µs more for each operation, of 54 to 59 | | | |
|---|--:|--:|--:|
| Without fetching a connection's objects all at once (`sys/warm`) | 0.8 ± 0.3 | 1.1 ± 0.2 | 1.1 ± 0.2 |
| With a map for those who wait for replies, and not four places in the link (`owed.go`) | 1.2 ± 0.3 | 0.5 ± 0.2 | 0.6 ± 0.3 |

Whole runs on the quiet machine cannot tell that from their drift: 65, 66, 67, 63 µs before, and 68, 64, 62 after.

## What is left

Of the generator's 55 µs on the shared machine, 23 are system calls, and 15 of those the writes. The rest is flat, and mostly cache misses in the clients' 64 copies of the catalog and its routes.
A loop that has time to spare naps and polls more often, so less work shows only in part.

Go preempts a loop every 10 to 20 ms, and since it is bound to its thread, another thread must hand it its processor back. In a trace that took 0.9% of the loops' time: 70 µs as a rule, and up to 1.6 ms. While the collector marks it took a fifth, and up to 9 ms.

**The best lead for the stall** is that the markers share the loops' CPUs as equals. We switched remedies each second, with one collection in each. Both runs are void (9% and 13% withheld), so none is kept.

| Sent late: the median of the seconds' p99, ms | First run | Second |
|---|--:|--:|
| As it is | 34 | 127 |
| **Loops at nice −10,** as a node's are | 10 | 37 |
| Four processors fewer; and with that | 38; 39 | |
| Eight more; and with that | | 48; 27 |

It would be one call of `raisePriority` in `affinity.Pin`.

**A wrong guess.** That attestations were the cause. They only moved the collection into shorter runs.
