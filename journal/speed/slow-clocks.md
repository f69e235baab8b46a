# Counting a large cluster on a few cores

**The problem.** Packets and the busiest lane limit a large cluster, and both depend on how many requests meet in one batch. So a run at a lower rate counts the wrong thing,
and the full rate needs more cores than one machine has.

[bench/scale](../../bench/scale/README.md) slows the clock of every process by the same factor. Timers, ticks and batches keep their proportions, and four cores can carry 200,000 operations in a slow second.

| Where the clock is changed | Verdict |
|---|---|
| A switch in the product | It would have to reach Go's own timers, and would be in every release. |
| A library that is loaded first | Go reads the clock without libc. |
| **An overlay for `go build`** | Chosen. It edits five lines of the runtime and a dozen of ours, by their text. So it breaks when one of those changes, and says which. |

**What it cannot tell.** Work takes next to no time by the slow clock. So lanes are never busy, batch less than real ones, and start nothing that depends on their load. Its
counts of packets are on the high side: 27 real machines made 2.9 socket writes an operation [where it counted 4.1](packets.md).

**The price of a lane's counts** was fitted to eleven runs in real time at 00d62b12, within 11%: 5.8 µs a page, 4.2 for another message, 6.9 a socket call and 11.5 a cycle. It has not been fitted again.
