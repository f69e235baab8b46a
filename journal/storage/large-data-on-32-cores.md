# Why 32 cores serve little more large data than six

**The problem.** With 40 million records and memory for a fifth, 32 cores kept the limits only at 20,000 operations a second, for 550 µs each. Six CPUs of another machine served 18,000 at about 205 µs.
The goal is 100,000 at 150 µs. **It is still missed.**

**The answer is mostly wake-ups, and not large data.** On the larger machine it is dear for a thread to sleep and be woken, and 18 loops that are each lightly loaded do that all the time.
A read off the lane adds several more.

**The larger flushes (b993d9db) and the larger block cache (70f235bf, with its test in 097349b6) below are in the history, but were not put in the product.** The text speaks of them as tried.

## How we looked

Three nodes with 21 cores of an AMD EPYC virtual machine had the data of [the earlier run](cold-reads.md#forty-million-records-the-goal-is-still-missed), under a cap of 2,288 MiB by eviction.
Each variant began from a copy of one loaded cluster, with the tables as hard links. It warmed up for 10 s and ran for 14 or 16. `perf record -g` ran for the last 10, and we sorted its stacks by cause.

**Each row is one run, and by our rule all are void:** the host withheld 2 to 20% of the CPU during the commands that held them. The last column is what the guest saw in the measured seconds.
Counts can be trusted, CPU roughly, and tails hardly. The runs are too short for compactions to settle. No answer was wrong, and we did not audit.

| | Offered | µs | Lookup p99; slowest write's, ms | Garbage, KB | Table bytes, KB | Cores stolen |
|---|--:|--:|--:|--:|--:|--:|
| No cap, so that nothing is read from the disk | 50,000 | 274 | 5.3; 26 | 16.5 | 0 | 0.6 |
| Flushes of 76 MB, as before | 20,000 | 593 | 5.8; 21 | 25.4 | 0.5 | 0.4 |
| The same | 50,000 | 367 | errors | 21.5 | 1.2 | 3.2 |
| With cgo | 50,000 | 350 | 57; 256 | 13.0 | 1.4 | 1.7 |
| With cgo and flushes of 152 MB | 50,000 | 326 | 25; 84 | 12.7 | 0.6 | 0.8 |
| That, without the further processors of a cold node | 50,000 | 338 | 35; 134 | 12.4 | 0.3 | 1.3 |
| That, with four lanes and not six | 50,000 | 285 | 46; 303 | 12.6 | 0.6 | 4.0 |
| That, with `--memory` 1,700 MiB, a block cache of 300 and 16 arenas | 50,000 | 389 | errors | 14.8 | 0.5 | 8.5 |
| The last, with five lanes | 75,000 | 228 | 26; 106 | 11.7 | 0.6 | 0.04 |

The rows of 76 MB already had room for only two flushes, where the old code had three.

| µs for an operation (in the kernel) | No cap, 50,000 | 20,000 | 50,000 | The last row, 75,000 | One node on 3 Xeon CPUs, 9,000 |
|---|--:|--:|--:|--:|--:|
| Loops, without the engine | 209 (84) | **402 (212)** | 169 (60) | 121 (40) | 72 (15) |
| The engine's gets and scans | 28 | 59 | 77 | 44 | 49 |
| Waking readers, their sleep, and Go's scheduler | 5 | **49** | **45** | **27** | 7 |
| Flushes and compactions | 0 | 11 | 25 | 4 | 8 |
| The syncer | 12 | 29 | 7 | 7 | 12 |
| The collector | 1 | 8 | 10 | 3 | 2 |
| Of all these: the kernel's `finish_task_switch` and `spin_unlock_irqrestore` | 34 | **143** | 69 | 38 | about 14 |

The machine has no cycle counter, so the profile charges time with interrupts off to the two functions that turn them on again. We take that to be switching, waking and setting timers.
The last column has one replica and not three, so compare only its third and last rows.

- **Two thirds of the 593 µs are the loops',** and half of that is in the kernel. Small data costs 440 µs at 12,000 on this machine too. That cost falls with load, and with fewer lanes.
- **0.41 to 0.48 of the operations are prefetched, and about 0.27 read the disk.** Changing threads costs 65 to 105 µs for each prefetch, against 15 on the Xeon. That is over half of what the read itself costs.
- **Pebble's part is flat.** Locally a scan spent 40% of its time on getting blocks, and the rest on opening and seeking each level.

**Wrong guesses:** that the collector's workers or the further processors took the CPU, and that the disk did.

## What each change gains by itself

One node on three CPUs of a busy machine held 8 million records under a cap of 800 MiB. The figures are for an operation.

| | Runs | Result | |
|---|---|---|---|
| **Flushes twice as large** (53 MB and not 26) | 200 s at 9,000; at 12,000 | Table bytes 1.4 to 1.1 KB; 1.2 to 0.9. Blocks looked at: 6.3 to 5.1; 6.6 to 6.2 | **Undecided.** See below. |
| Pebble with cgo, linked statically | 40 s at 7,000 | Garbage 18.3 to 9.5 KB, collections 1.0 to 0.8 a second, 200 to 198 µs, the same p99s | Not adopted |
| With cgo, a block cache twice as large | the same | Misses 0.82 to 0.68, and the same reads from the disk | Not kept |
| Blocks of 4 KB | 40 s at 9,000, twice in turn | Bytes read 2.3 and 2.5 KB to 1.8 and 1.9; a third more misses; the reads' CPU was the same | Not kept: index blocks would double |
| Level 0 half as deep again | 200 s at 12,000 | Table bytes 0.9 to 0.6 KB, but 8.3 blocks looked at, and the run was overloaded | Not kept |

**Flushes.** The write buffers had room for three flushes in half of the engine's memory. They now have room for two in two thirds. A node of 9.4 GiB or more was at the ceiling of 640 MB already, and gains nothing.
What a restart replays is still bounded by that ceiling, by the log's request after each 512 MB, and by the timer of a minute. We raised none of them, since 256 MB already takes 3.3 s.
A flush of 53 MB put 33 MB in tables. The rest was overwritten or trimmed values, the unused ends of slabs, and the entries themselves.

**The larger flushes may harm a small node.** All three runs of 200 s at 12,000 that had them were overloaded, and refused over 100,000 calls each. The one with small flushes had no error.
Without cgo the node collected 3.2 times a second, so the buffers may leave a heap of 400 MiB too little room. But the floor's p99 was 137 to 1,147 ms in those runs, against 9, so the machine may be to blame.
Both runs at 9,000 had errors too, beside other work of ours. The two sizes must be run in turn on a quiet machine before this change is kept.

**cgo** halves the garbage, but the heap then gets less memory, so collections were only a fifth fewer. We saw no gain beyond the noise, and a release would need a C compiler for each architecture.
It deserves a run that is not void. `go build -tags netgo,osusergo -ldflags '-extldflags=-static'` gives one static binary.

**The block cache** now grows by a 64th of the tables and not a 500th, since filters and index blocks are 1.4% of them. With 250 GB it gets 4 GB, and had 0.63. We did not measure this:
at our sizes a third of the engine's memory is the lower bound of the two. An earlier trial with a cache cut to the old proportion reloaded nine times as many index blocks.

## What we would build next

The second has been built since, [in another way](resident-tables.md).

1. **Fewer wake-ups of loops,** for example by letting one thread drive several lanes while the load is light. That is the largest part, and it is not the engine's.
2. **Try each read on its lane.** A read with `RWF_NOWAIT` that misses the page cache has already started the disk. The engine could give up there, and the lane try again a little later, with no thread.
   We estimate that this saves 20 to 35 µs for an operation on the larger machine. Pebble shares a failure to open a table with all who wait for it, so reads of a table's last kilobytes must never give up.
   The error must stay fatal outside such a try, and `memory.Disk` must count abandoned reads, or it would find the data warm.
