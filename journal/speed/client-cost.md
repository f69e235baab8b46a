# What the Go client and the generator cost

**The problem.** `bench steady` reported 130 µs of CPU for each operation in the generator, which holds 64 clients. We wanted half of that, and a client that adds little to a lookup's p99.
**We did not get half.** What follows says where the time goes, what each design gave, and a collapse that we found on the way.

Figures marked *quiet* are from a 32-core virtual machine that ran nothing else of ours: nine nodes on 27 CPUs, the generator and the echo on five, 130,000 to 230,000 records, and only 2 to 4 s a rate.
The others are from a busy one, with three nodes. CPU on the two does not compare. Waits are in milliseconds.

## The client and the generator, told apart

One profile at 12,000 a second, on the busy machine, after the first two changes below. The process took 93 µs an operation.

| | µs |
|---|--:|
| The client: a call | 26, of which 15 are the `write` |
| The client: reading replies | 8, of which 4 are the `read` |
| The generator: pacing | 9 |
| The generator: drawing, decoding, checking and recording | 6, of which the check of pages is 0.6 |
| Go's scheduler, for both: threads that wake, look for work and sleep | 21 |
| The rest, mostly what a profile does not see, such as the runtime's monitor thread | 23 |

So the client's own code takes about 15 µs, and its two system calls 19. On the quiet machine, whose CPUs sleep more, those two took 45 of 132. An operation makes 2.6 context switches.

## The generator's CPUs

The generator and the echo now have five of 32 CPUs to themselves, beside any system, once the data is loaded. [cpu-per-operation.md](cpu-per-operation.md) had found that sharing made a third of the lookups' p99.
Five are enough for 50,000 a second, with little to spare. They are not enough for 50,000 by HTTP, where the generator takes 250 µs an operation.

## What we tried

| | What we saw | |
|---|---|---|
| **One timer for a client** (31036c6). Each of its 32 routers and each link had its own, and with many clients about one fired for every call. Sockets are also read without telling the runtime. | With the next row: 116, 97 → 106, 91 µs with 64 clients, and 93, 85 → 83, 79 with one. | Kept. |
| **A node's heap for the generator** (0ed31a8), in place of a ballast. | Page faults fell from 0.05 an operation to none. With `--loaded`, all of the first 512 MB of garbage had been new pages. | Kept. |
| **Links are checked on a beat** that a process's clients share. | At 5,000 a second, 4.7, 4.4 → 3.3, 3.4 context switches an operation. It does nothing for a lone client. | Kept. |
| **A kernel timer for each worker** (fffd356), so that no goroutine wakes another. | Busy machine: 104 → 70 µs, with the first row. Quiet, at 12,000: 178, 164, 163 → 155, 150, 141, and the median send 0.07 late instead of 0.12. But its p99 went from 0.5–0.8 to 0.8–1.0, and at 50,000 the lookups' p99 from 3.4, 4.2 (and one collapse) to 8.5, 10.6, 8.0. | Dropped. |
| **A call reads its own reply** if it has the connection to itself (1a40b29), so that no reader wakes it. | Quiet, at 12,000: 155, 150, 141 → 141, 142, 154. At 50,000: 83, 80, 79 → 86, 82, 89. No difference with one client, or in the p99. And nobody would see an idle connection end. | Dropped. |
| **One kernel timer for the schedule**, which wakes at most every 100 µs (01b582a), in place of `nanosleep`. | Quiet, at 12,000: 174, 177, 139 → 161, 142, 138, with the same p99 of lookups. Busy: 97, 99 → 90, 81. We have no quiet run at 50,000, where the last such timer failed. | Dropped for now. It also keeps our schedule the same as the earlier versions'. |
| Fewer threads (`GOMAXPROCS=3`) | Quiet, one run each at 12,000: 142 to 148 µs against 161 to 174, and the same p99. One thread cannot keep up. | No: it would have to follow the rate. |
| A process for each CPU | The same CPU, and a p99 of 11 ms or more. This was before the change to the heap. | No. |
| Spinning at idle priority, so that the generator's CPUs never sleep | A fifth more CPU, and a p99 of 1.2 to 1.7 against 1.3 to 1.8. | No. |

A reader that naps and polls, as a node's loop does, was not built. Each reply must still wake its caller's goroutine, and so a second thread, and the nap would add to every lookup.

**All that was kept** saves about a tenth: on the busy machine 116, 97 → 106, 91 µs at 12,000 a second, and 73, 61 → 68, 55 at 30,000. On the quiet one, single runs at 12,000 do not tell old from new:
185, 168, 156 against 177, 139. The final code has had no quiet run at 50,000.

## A client that was short of CPU never caught up

Started cold at 50,000 a second on five CPUs, the generator fell seconds behind in 24 of 25 runs, the old one too. A third of its profile was the client's timer.
Go looks at sockets only when it has nothing else to run, or every 10 ms. So a busy process leaves replies unread, the client took that for silent nodes and slow calls, and it asked the other replicas too. That made it busier yet.

Now a link that seems silent first asks the kernel whether anything lies unread. If so it sends no ping and suspects nobody, and the timer sends no further try of a call that waits on that link, or whose answer has been read already.
The next check, 15 ms later, asks again, so a node that has really gone is suspected as soon as its last words are read.

We kept the generator to two CPUs of the busy machine at 20,000 a second, and stopped it for 0.4 s. Two runs each, in turn:

| | Before | After |
|---|--:|--:|
| CPU, µs an operation | 185, 137 | 43, 41 |
| The timer's share of it | 44%, 41% | 10%, 5% |
| Three seconds later | still collapsed, both times | caught up once; the other time every CPU was full, and it was 2 s behind |

A cluster that is itself slow still gets up to three tries of each slow call from lightly used clients, since each probes for its own routes.

## Wrong guesses

- That wake-ups were most of the cost, and that a design without them would halve it. Each one that we removed saved about 10 µs, and two of the designs made the tail longer.
- That a busy machine could judge a design by its CPU. There the timer for each worker looked like a third off, and we landed it. On the quiet one it more than doubled the p99 at 50,000.
- That much of the lookups' tail is the client's. Once the generator has its own CPUs, a bare round trip from the same schedule has a p99 of 0.9 to 1.3 at 12,000, and a lookup 1.2 to 1.6. At 50,000 the two are equal. What is left is the schedule's lateness and the machine.
- That the generator's collector mattered. It marks for 5 to 18 ms in about every 7 s, at 30,000 a second.

## Later: a program with its own structs

The generator reads documents in place, but most programs use `Table.Put`, `Index.Lookup` and `Decode`, which went by way of JSON. Reading one order took 5.8 µs and 14 allocations,
so a page of 50 cost far more to decode than to fetch. `record/plain.go` now sets a struct's strings, integers and booleans directly, in 0.7 µs, and leaves every other field to the JSON library.
A fuzz test holds the two ways to the same result.

We timed one client with blocking calls from many goroutines, on four CPUs beside three nodes of two. Half of the lookups are logins, and half are decoded pages. The CPU is the whole program's.

| | | Calls a second | µs each | Lookups' p99, ms |
|---|---|--:|--:|--:|
| 200 goroutines that pause, 60% writes | Before | 9,000 | 157 | 1.5 |
| | **After** | 9,100 | 119, 110 | 1.1, 0.9 |
| | With shared packets | 9,000 | 109, 101 | 0.9, 0.8 |
| 256 that never pause, only lookups | Before | 25,000 | 148 | 39 |
| | **After** | 67,000, 66,000 | 53, 55 | 15, 15 |
| | With shared packets | 65,000, 71,000 | 55, 50 | 14, 12 |
| 1,000 that never pause, 60% writes | Before | 47,000 | 82 | 63 |
| | **After** | 87,000 | 42 | 21 |
| | With shared packets | 76,000 | 41 | 13 |

Second runs of the last two rows are left out, since the nodes refused writes in them. A later run of the second row, with a profile on and the machine busier, cost 142 µs and had a p99 of 4.2.

**Shared packets** (13a983f6) had a caller yield before it wrote, whenever several other callers had replies and were waiting for a CPU. On contested CPUs it seemed to save an eighth or more.
On free ones the difference was no larger than in the first case, where it should hardly ever act. In a program that is busy with other work, it could add a turn in Go's queue to a call. So we dropped it.

At a low rate most of what remains is the write, and threads that wake each other.
