# Lanes that share a thread

**The problem.** An operation cost the nodes 440 µs at 12,000 a second and 260 at 30,000, against 95 at 150,000 ([data-path-runs](data-path-runs.md)).
[loops](loops.md) had found that each loop which is not full costs a third of a core, and had put that down to waking.

**How we knew more.** We ran `perf record -C` on three nodes of two lanes at 5,000 a second, which loads a lane as 12,000 does on the whole machine (1ed7a5ee, a busy machine, 509 µs).
In one second the nodes slept 15,000 times, sent 11,400 packets, rang 3,700 bells and synced 1,700 times.

| Share of the CPU | |
|--:|---|
| 20% | Writing to peers and reading from them |
| 15% | The syncer, with the bells that tell each lane of a sync |
| 10% | Sleeping, and the runtime's scheduler |
| 5% | Ticks and reports |
| 15% | Reading and answering clients |
| 35% | Shards and Raft, at about three times their cost under load, since every cache is cold |

So sleeping itself is small. Most goes to the steps of a group commit, which each lane takes by itself although all take them at the same moment.

| Option | |
|---|---|
| Fewer lanes | The cheapest, but a node then cannot grow without a restart. |
| Move replicas between lanes as the load changes | Clients and peers connect by lane, so every connection would be in the wrong place. |
| Longer naps | A cycle of 450 µs saved 13 to 15% at a medium load, but every lookup waits for it. |
| **One thread runs several loops** | Chosen. Their timers, syncs and frames fall into the same cycles, and a hand-over between them wakes nobody. |

The joined loop's epoll set goes into its carrier's, so the carrier still polls and sleeps with one call. Its frames go by the carrier's link, in the same packets.
The peer hands them over to the right lane, which is free if it has gathered its loops too. Lookups of all the lanes interrupt any lane's turn.

## When to gather

Loads do not add up. Two loops that each work for a quarter of the time take about a third together, so a rule that goes by their sum would hardly ever gather.
The rule is a trial instead: halve the threads after 250 ms in which none was over half full, and double them once one is over 70%.
A halving that is undone within a second doubles the wait for the next, up to 4 s. A thread that has had no pause for 10 ms doubles them too. After 20 ms, or a takeover, all loops spread at once.
At first 10 ms spread them all. On a busy machine stalls then did that about once a second, and gathering again took most of that second.

Two nodes of four lanes on four CPUs each, with the thresholds switched between steps of 3 s (the trials' commit is named in [cache-misses](cache-misses.md)).
The machine was busy, and in the second half the generator was up to 22 ms late, so its waits say nothing.

| Operations a second for a lane | Spread at; gather below | µs | Slower lookup's p99, ms | Slowest write's |
|--:|---|--:|--:|--:|
| 800 | never gather | 324, 359 | 2.4, 4.0 | 18, 48 |
| | 0.6; 0.35 | 274, 208 | 2.6, 2.5 | 17, 12 |
| | 0.75; 0.5 | 251, 226 | 2.5, 1.8 | 18, 13 |
| 2,000 | never gather | 181, 209 | | |
| | 0.75; 0.5 | 158, 166 | | |
| | 0.9; 0.7 | 117, 122 | | |
