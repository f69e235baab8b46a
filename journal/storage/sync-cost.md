# What a sync costs

**The problem.** On nodes that serve 3,300 operations a second each, `perf record -g` gave the Raft log's syncer 16% of the CPU, and the Go runtime's monitor thread (`sysmon`) another 6.5%.

**The measure** is `ledgerline bench steady --nodes 3 --rate 10000`, with a third of the shards and 130,000 records, on 12 CPUs of a busy virtual machine.
A thread's CPU and wake-ups are from `/proc/PID/task/*/schedstat` over 8 s. The builds ran in turn.

## The monitor

It sleeps for up to 10 ms, unless it has just taken a processor from a goroutine in a system call. Then it looks again after 20 µs, fifty times, before it slows down.
It takes the processor of any goroutine that it finds in a system call and that has not been through the scheduler for 10 ms. The syncer never went through the scheduler: it went from
its bell to the disk and back. So that happened every 10 ms, and again whenever a lane had waited that long at its own bell, or a compaction rested.

A waiter now yields once in 4 ms, and parks if no ring has come in 4 ms. A compaction rests in a raw system call, which a signal interrupts. No call that waits for the disk is raw, so a slow disk cannot hold up a collection.

| | The monitor's share of a core | Its wake-ups a second | µs/op |
|---|--:|--:|--:|
| Before, four runs | 5.2, 11.0, 9.5, 10.0% | 3,089 to 4,240 | 254, 249, 252, 290 |
| **After (4b1cf0a)** | 0.5, 1.6, 1.1, 0.9% | 202 to 550 | 240, 236, 245, 241 |
| At 1,000 operations a second, one run: before, after | 4.6, 0.2% | 2,402, 120 | 1,125, 1,013 |

## The write

A program in C overwrote a file that was already written, and synced. Each figure is the mean of 1,500 syncs.

| CPU for a sync, µs | Of 1.5 KB | Of 12 KB | Sleeps |
|---|--:|--:|--:|
| **Buffered, and `fdatasync`** | 65, 45, 47 | 54, 61, 65 | 2.1 |
| `O_DIRECT`, and `fdatasync` | 50, 44, 51 | 43, 45, 55 | 2.1 |
| `O_DIRECT` with `O_DSYNC` | 49, 51, 47 | 41, 54, 47 | 2.1 |
| Buffered, with `O_DSYNC` | 51, 47, 46 | 51, 64, 66 | 2.1 |

This disk has a write cache and cannot write through it (no FUA), so every way is a write and a flush, each with an exit from the virtual machine and a sleep. Those are the cost, and not the page cache.

We built the second row all the same (3a7a679). In `BenchmarkAppend` an entry cost 2.7 to 3.5 µs instead of 3.3 to 3.9 in new segments, and 3.0 to 3.2 instead of 3.1 to 3.4 in reused ones.
On nodes we saw nothing: 242, 237 and 240 µs/op against 236, 245 and 241, and the syncer's share was no lower. It would also make a restart, and a lane that catches a follower up, read the log from the disk. So it went again.

We did not build asynchronous I/O. The kernel would do the flush on a worker thread of its own, which moves the wake-ups out of our accounts but not off the machine.
What is left to gain is in syncing less often.

**Wrong guess.** That the syncer's system calls kept the monitor awake, and had to become raw or go. Ordinary ones are harmless once it has slowed down.
