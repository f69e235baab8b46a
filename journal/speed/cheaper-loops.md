# What lies between the sockets and the state machines

**The problem.** The goal was 150,000 operations a second on 32 cores, at 80 µs each. An operation cost 148 µs at 100,000, and about 600 at 12,000.
[An earlier profile](../storage/large-data-on-32-cores.md) had put two thirds of that down to the loops, and we expected to find naps and timers.

## The account

These are three nodes of b8402dd9 with seven CPUs each, on a quiet AMD EPYC virtual machine, with 400,000 records and 64 clients. Each column is one step of 4 s under `perf record -C`, in µs for an operation.

| | 12,000 | 100,000 | 100,000, four lanes | 150,000, cycles of 0.7 ms | 200,000 |
|---|--:|--:|--:|--:|--:|
| **All** | 640 | 153 | 112 | 109 | 92 |
| Writes: working out, Raft, applying, pushes | 81 | 43 | 36 | 35 | 31 |
| Lookups and their rounds | 27 | 13 | 11 | 10 | 8 |
| Sending to peers; reading and decoding | 119; 77 | 16; 17 | 10; 10 | 7; 9 | 5; 6 |
| Sending to clients; reading and decoding | 37; 13 | 13; 10 | 11; 8 | 11; 8 | 10; 8 |
| The syncer | 81 | 14 | 9 | 6 | 3 |
| Naps, sleeps and polls | 57 | 3 | 2 | 2 | 1 |
| Go's scheduler | 20 | 3 | 2 | 2 | 1 |
| The engine, the collector and first touches | 5 | 3 | 0 | 9 | 11 |
| Packets to peers | 4.9 | 1.2 | 0.8 | 0.5 | 0.3 |

- **Naps cost next to nothing under load.** What a cycle costs is its packets to peers: about three, at 17 µs each for both ends.
- **The 32 CPUs are about 16 cores.** A loop in Python took 0.56 to 0.73 s alone, and 0.86 to 1.2 s with a copy on every CPU. So what the generator spends, about 50 µs, slows the nodes too.
- **The rest is flat.** No function has 3%. Code that runs once for a request takes several times as long as it does in a benchmark of its own.

## Pings

A client pinged any connection that had owed an answer for 15 ms. But a busy client has one for each lane, and each of those carries a call only every 8 ms or so.
So slow writes brought pings just when a node was behind. An overloaded run sent clients 1.05 packets for each operation, although replies share packets then.
A connection now gets 120 ms while its node speaks on another. A frozen node is silent on all, and is suspected as soon as before.

## Sleeping

A loop slept in `ppoll` on its epoll set, asked that set what was ready, and read its bell. It now waits on the set itself, and the next poll uses what that found.
In a program in C a wake-up went from 13.0 to 9.7 µs. **Leaving the timeout out gained nothing** (9.1 and 10.0), so the timer of a sleep is not what it costs.
On three nodes of one lane at 2,000 a second, sleeps and polls went from 41 and 41 µs to 30 and 26.

## Syncing two files

[A frame and its copy](../storage/one-sync.md) were synced by two threads. Now the kernel begins the copy's write, and one thread syncs both files in turn. If the second sync takes over 0.4 ms, the other thread takes over again, for twice as many commits each time.
Switched each second on three small nodes at 3,000 a second, that saved 8.7 ± 1.0% of their CPU, and a close's median changed by −2 ± 4%.

## HTTP and DynamoDB's protocol

| Change | What it gained by itself |
|---|---|
| A parser of our own for the plainest heads. A signed request never repeats its head, so the cache did not help it. | From 9.6 of 237 µs to 6.2 of 282, in two profiles on a busy machine |
| Quick paths for short fields, plain strings and whole numbers | A row of six fields: 480 to 330 ns as JSON, 870 to 410 as an item, and 340 to 165 for its size |
| A call that has ended no longer searches its context; the last date is remembered | About 1.2 and 1 µs in a profile |
| A body without a list is decoded without the checks of lists | Under 1 µs |
| A full lane writes the gateway's requests for a peer together | See below |
