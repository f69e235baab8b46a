# What lies between the sockets and the state machines

**The problem.** The goal was 150,000 operations a second on 32 cores, at 80 µs each. An operation cost 148 µs at 100,000, and about 600 at 12,000.
[An earlier profile](../storage/large-data-on-32-cores.md) had put two thirds of that down to the loops, and we expected to find naps and timers.

**The goal is missed.** The changes here save small nodes about a tenth at a light load, and nothing that we could measure at a heavy one. [125,000 did not hold for three minutes.](#three-minutes)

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
With 0.7 ms added to each sync, one commit in 3,000 went without the thread, and nothing was slower.
With about 1 ms between those nodes it saved 3.9 ± 1.0%, but a close's median rose by 3 ± 2%, and a sign-up's p99 by 18 ± 9%. Others were using that disk.
On 32 cores at 100,000 it saved no CPU, but [took a fifth off the sign-ups' p99](#what-was-tried-and-left-out).

## HTTP and DynamoDB's protocol

| Change | What it gained by itself |
|---|---|
| A parser of our own for the plainest heads. A signed request never repeats its head, so the cache did not help it. | From 9.6 of 237 µs to 6.2 of 282, in two profiles on a busy machine |
| Quick paths for short fields, plain strings and whole numbers | A row of six fields: 480 to 330 ns as JSON, 870 to 410 as an item, and 340 to 165 for its size |
| A call that has ended no longer searches its context; the last date is remembered | About 1.2 and 1 µs in a profile |
| A body without a list is decoded without the checks of lists | Under 1 µs |
| A full lane writes the gateway's requests for a peer together | At 100,000 a second on 32 cores, switched each second: 1.0 ± 0.5% of the CPU, and 9 ± 5% of a login's median |

**Neither holds 100,000.** These are single short runs on 32 cores, with the slower lookup's p99 and the slowest write's in ms. "After" has the other changes of the same hours too.

| | Before (b8402dd9), for 4 s | After (5b2e0981) |
|---|--:|--:|
| HTTP at 100,000 | 179 µs; 15; 47 | For 26 s: 177 µs; 25; 179. The median second had 11 and 31. |
| DynamoDB's protocol | At 60,000: 277 µs; 9.7; 30 | At 80,000 for 5 s: 216 µs; 30; 117 |

TLS was not run there. On three small nodes its ciphers took about 4 of 138 µs.

## What was tried and left out

e36e2c63 has every switch, and the script (`tools/trial`). Each switch changed every second by a hash of the clock, so one run compares them all. The figures are percent, from neighbouring seconds.
The host withheld 1.6% of the CPU in the run of 80 s at 100,000, **so that is void.** The other took 60 s at 150,000. The errors are too small, since slow seconds come in runs.

| | At 100,000: CPU | Login, median | Page, p99 | Sign-up, p99 | At 150,000: CPU | Login, median | Page, p99 | Sign-up, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *Error* | *0.7* | *3* | *9* | *7* | *0.6* | *4* | *12* | *14* |
| The copy is synced without a thread (**kept**) | +0.6 | −1 | −5 | −23 | | | | |
| No copy at all | | | | | 0 | −8 | −2 | −3 |
| A write's steps wait 0.5 to 0.7 ms for a lookup's packet | −1.0 | −1 | −12 | +5 | +0.3 | −2 | +21 | +26 |
| Short cycles up to a load of 0.75, and not 0.55 | +4.9 | −18 | +8 | +10 | +2.5 | −10 | +10 | +20 |
| A long turn is interrupted every 100 µs | +1.0 | −7 | +8 | +11 | | | | |
| The latest replies are written first | −1.2 | +6 | +22 | +9 | | | | |
| A tick is spread over several turns | +0.9 | −2 | +3 | +8 | −0.1 | −5 | −25 | −19 |
| A loop yields by itself, so that the runtime never preempts it | +0.3 | +4 | +27 | +18 | | | | |
| Loops at nice −10 | −1.7 | −3 | **−30** | +5 | −0.6 | −8 | −9 | −9 |

- **The priority is the best lead,** but it needs a privilege, a close's median rose by 9% at 100,000, and on a busy small machine the pages' p99 rose by 21%. It needs a run that is not void, with the syncer above the loops.
- **The round's cost is not won back.** Short cycles buy a fifth of the median, and none of the tail. In 0cd8b2d4 a leader asks only the follower that answered first, and the other after 0.8 ms.
  On three small nodes that saved 0.7 ± 1.1% of the CPU, and added 17 ± 8% to the pages' p99. A cruder form took 667 µs to 631 at 12,000 on 32 cores. [Thrift](thrifty-replication.md) does the like where packets are dear.
- **Fewer lanes are cheaper:** at 100,000 four took 112 µs, five 136 to 150 and six 153 and 154, and at 150,000 they took 84, 104 to 111 and 115 to 119. The steps of four came early in their run, before any flush.
  Four are full at 150,000, and HTTP at 100,000 needs all six, so the default stays.
- **Cubic in place of BBR** changed nothing at 100,000. One step at 150,000 took 99 µs against 104.
- **In a collection,** neither the priority nor fewer processors shortened the loops' stalls (one small node that was made to collect each second, twice each).

**Not built:** one link for all lanes to a peer, which whichever lane comes by writes and reads. We reckon that it would save 4% at 150,000, and would allow short cycles at today's cost.

## Three minutes

    ledgerline bench steady --rate 125000 --duration 180s --audit=false

**5b2e0981 did not hold that.** Lookups had a p99 of 8.3 ms, and writes of 122 to 136, at 135 µs. No call failed, no answer was wrong, and the run was not void. We tried no lower rate.

- A sign-up's p99 in a calm second rose from 15 ms to 25 as the data grew.
- In a minute at 150,000 the seconds with a collection had 38 to 136 ms. The 18 loops then spent 0.2 to 1.2 s in all in stretches of over 3 ms.
- Twice, for about ten seconds, most seconds had 60 to 330 ms. We suspect compactions and the disk, and did not trace it. At 150,000 the disk took 290 to 510 MB a second.
- Five lanes at 150,000 had 9.2 and 116 ms for 50 s (b8402dd9). Six refused writes in a void run of 110 s, with several switches on.
