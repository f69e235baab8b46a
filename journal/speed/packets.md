# Fewer packets and wake-ups

**The problem.** On 27 four-core machines at 100,000 operations a second, an operation cost 20.4 packets and a page's p99 was 14.5 ms. On the same machines the *skeleton*, a program that sends the
main job's messages and syncs but does no other work, needed 7.8 packets and 3.5 ms. So our own traffic between nodes set the lookups' tail.

Five changes took the packets to about 11. Three have pages of their own: [copysets](../cluster/copysets.md), [aggregators](../indexes/aggregators.md) and [invalidation](../indexes/invalidation.md). This page is about when a node sends and sleeps.
[Every run](../results/packets.md) is kept. Each row below is one run of 15 s, and on these machines a p99 can double from one run to the next. Packets and a process's CPU repeat within about 5%.

## Frames with patience

Most changes go to an index that nobody is waiting on. Such a frame now leaves with its link's next write, and causes one only when the link has been silent for 50 ms. So it is free on a busy link, and does not wait on a quiet one.
A change that a write is waiting for goes at once, as does one for a unique index that is settling a race. A query with a token fetches what it lacks, as before.

## Group commit, or a window on the links

A node leads so many shards that a Raft entry held 1.7 commands. Each entry costs two frames, two acknowledgements and three syncs. We built two ways to share them (both in ba6f826, behind switches).

- **A window:** a link between nodes is written at most every 2 ms, except for lookups. This is what the skeleton does.
- **Group commit:** a busy node proposes for all its shards together, every 2 ms. Nothing waits on the links.

| A quiet set of machines | Packets | Syncs | Machine's CPU | Process, µs | Create: median; p99 | Close p99 | Sign-up p99 | Page p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The skeleton | 7.8 | | 31% | 84 | 4.5; 7.6 | 7.8 | 10.5 | 3.5 |
| 7519856 | 20.4 | 0.50 | 55% | 208 | 5.3; 17.4 | 26.1 | 36.4 | 14.5 |
| Neither (13 of 16 generators ran) | 12.0 | 0.64 | 48% | 189 | 3.5; 10.9 | 19.5 | 33.0 | 5.0 |
| Window of 2 ms | 9.3 | 0.56 | 42% | 193 | 5.9; 13.1 | 18.6 | 36.1 | 5.0 |
| **Group commit, 2 ms** | 11.2 | 0.42 | 46% | 190 | 4.7; 11.6 | 17.2 | 28.8 | 5.3 |
| Group commit, 4 ms | 10.3 | 0.27 | 38% | 177 | 5.8; 12.3 | 20.4 | 42.5 | 4.9 |
| Both, 2 ms (the machines had turned noisy) | 9.4 | 0.39 | 39% | 192 | 7.1; 27.8 | 42.0 | 58.1 | 8.5 |

Packets, syncs and µs are for one operation, and waits are in ms. The row with neither counts too little, since its figures are divided by the full rate.

**We kept group commit.** A window makes a write wait on each of its hops, and saves only packets. Group commit makes it wait once, and saves syncs and Raft's work too: for the same median wait it left the machines less busy
than the window did. The window is better at the count of packets, and only with it did we come within 1.2 times the skeleton's. But no lookup was quicker for that.

The interval is `--commit-interval`. We chose 2 ms because sign-ups, which commit twice, are the first to break their limit. A node that is not busy proposes at once.

## Where the packets still go

We counted each write to a socket by the message that caused it, at about 44,000 operations a second on 27 machines.

| Cause | Writes for one operation |
|---|--:|
| Answers to clients | 1.07 |
| Raft entries and their acknowledgements: tables; indexes | 0.86; 0.14 |
| Invalidations and marks, and their answers | 0.43 |
| Heartbeats of nodes and of Raft, and commit notices | 0.16 |
| Changes that found no company | 0.08 |
| Claims and their answers | 0.08 |
| Refreshes, fetches for tokens, and barriers | 0.09 |

The machines count about 4.5 packets for each write, since their traffic goes through tunnels. Freshness has become cheap. What is left is the answers, replication, and one round trip for each close.

## How the loop sleeps

A parked goroutine costs two threads and the runtime's scheduler to wake. The loop now waits in the kernel while its sleeps are short, and parks otherwise (ba6f826).
Always parking cost 214 µs an operation, against 190 to 198. Doing without the naps of a busy loop changed nothing that we could measure, so they stay.

Group commit made turns longer, and the loop gave any lane whose turns took over 0.3 ms to another thread. Lookups interrupt a turn anyway, so the loop now takes turns of up to 1 ms itself (fb7f29d, whose parent has 0.3 ms). The trials of 3 ms and of PGO changed only that constant or a build flag, and were not committed.
Twice in turn on 27 noisy machines, that cost 225 and 225 µs an operation instead of 244 and 249, and a third less time waiting for a core. The waits differed by less than the noise.
With 3 ms, nine full machines saved 17%, but their writes' median rose by half, since one core then did the work of two.

Building with a profile (PGO) gave 246 and 243 µs in the same turns, so we do not. The time goes to the kernel and to cache misses, which inlining does not help.

## One Raft group for each copyset

Not built. We estimated it by giving nine machines 18 base shards instead of 300, so that each leader had one group for each table: 8.6 commands to an entry instead of 2.4, and 156 µs an operation instead of 194.
The lookups' p99 hardly moved (12.8 against 14.5 ms), and more writes were refused (9,600 against 2,900). A fifth of the CPU is much, but a group is also our unit of moving, rebuilding and leading, and one group runs on one lane.
**So shards stay Raft groups,** and resharding should get most of that gain by letting a table begin with few shards and split them as it grows.

## The result

On 27 noisy machines at 100,000 a second, as the median of three runs in turn, with the worst in brackets ([series h](../results/packets.md#the-result)).

| | The skeleton | 7519856 | 5257f64 | Times the skeleton | Goal |
|---|--:|--:|--:|--:|--:|
| Slower lookup's p99, ms | 13.0 (13.6) | 40.2 (40.2) | 17.0 (17.3) | 1.3 | 1.5 |
| Create's p99 | 19.0 (27.1) | 81.9 (failed) | 35.1 (37.1) | 1.8 | 2 |
| Close's p99 | 19.8 (27.7) | 115 (failed) | 47.9 (52.2) | **2.4** | 2 |
| Sign-up's p99 | 25.1 (36.5) | 126 (failed) | 68.6 (73.2) | **2.7** | 2 |
| Packets | 7.8 | 18.4 | 10.9 | **1.4** | 1.2 |
| Machine's CPU | 33% | 54% | 45% | **1.4** | 1.3 |
| Failed, of 1.5 million | | 6,219 (11,397) | 0 | | |

A fourth run of ours had only 13 of its 16 generators, and is left out: its lookups' p99 was 18.4. The skeleton overlaps a claim or a mark with its commit, and we do not, which is most of the gap in closes and sign-ups.

## Wrong guesses

- We expected the process's CPU to fall with the packets. It fell from 208 µs to 190, while the machine's fell from 55% to 46%. The profile is flat: a third is system calls, and no function of ours has over half a percent to itself.
- Stalls of 50 to 100 ms in a run's first seconds looked like the network. They were Pebble zeroing a new memtable on the lane, on all three nodes of a copyset at once ([sync-cost](../storage/sync-cost.md)).
- Nine machines at 60,000 a second gain little from any of this, since their links were always full. There the lookups' p99 went from 30 ms to 14, where the skeleton has 6 to 8.
