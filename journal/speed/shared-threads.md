# Lanes that share a thread

**This design lost, and was taken out.** 0df5cc1e has it, with its tests (`sched/team.go`).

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
| **One thread runs several loops** | Built. Their timers, syncs and frames fall into the same cycles, and a hand-over between them wakes nobody. |

The joined loop's epoll set goes into its carrier's, so the carrier still polls and sleeps with one call. Its frames go by the carrier's link, in the same packets.
The peer hands them over to the right lane, which is free if it has gathered its loops too. Lookups of all the lanes interrupt any lane's turn.

## When to gather

Loads do not add up. Two loops that each work for a quarter of the time take about a third together, so a rule that goes by their sum would hardly ever gather.
The rule is a trial instead: halve the threads after 250 ms in which none was over one load, and double them once one is over another.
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

## What a quiet machine showed

On those figures we chose 0.7 and 0.5, believing that the waits had not suffered. **That was wrong:** the busy machine's own tail had hidden the cost.
These are three nodes of five lanes on 32 cores of their own, with 330,000 records, and one step of 3 s each. Each cell has the µs, the slower lookup's p99 and the slowest write's.
The cells in brackets are from a run in which the host kept our CPUs waiting.

| Spread at; gather below | Cycle, µs | At 12,000 a second | At 30,000 |
|---|--:|--:|--:|
| never gather | 100 | 401; 0.58; 5.9 (419; 0.83; 8.8) | 245; 0.73; 7.2 (260; 1.3; 17) |
| 0.55; 0.38 | 20 | (350; 0.84; 11) | 241; 0.72; 8.6 |
| 0.7; 0.5 | 20 | 361; 0.76; 8.4 (321; 1.1; 13) | 206; 0.78; 8.6 (240; 0.98; 15) |
| 0.7; 0.5 | 100 | 321; 0.94; 9.9 (300; 1.0; 12) | 192; 0.92; 9.3 (252; 1.6; 18) |

So a fifth of the CPU costs a quarter to two thirds more wait. We suspect the ticks, since one thread then does those of several lanes in a row. We did not try to stagger them.

Lookups rank above CPU, so we lowered the thresholds to 0.25 and 0.15, to leave both rates above as they were. **The goal of a cheaper operation there is missed.**
What remained was meant for nodes that have far more lanes than load, as several do that each take a whole machine for their own.
Nine such nodes of eight lanes, on ten shared CPUs at 4,000 a second, went from 1,501 µs and a lookup p99 of 8.6 ms to 928 and 2.4 (one run each, with the former thresholds).
At 12,000 and 20,000 those CPUs were short, and sharing gained nothing. A thread's load includes its waits for a CPU, so such a node spreads just when it should not.

With the lower thresholds we ran those nine nodes again, in turn with 1ed7a5ee, which also lacks the others' work of those hours. The first two runs of each were on a very busy machine.

| | µs at 1,000 a second | At 4,000 | Slower lookup's p99 at 4,000, ms |
|---|--:|--:|--:|
| 1ed7a5ee | 3671, 3576, 3234, 2976, 2968 | 1132, 1120, 1449, 1427, 1393 | 96, 120, 6.9, 4.3, 5.8 |
| Shared threads | 2496, 2456, 3255, 2758, 1996 | 720, 661, 1590, 1418, 1361 | 532, 1745, 40, 11, 5.8 |
| The same code without them (beside the last runs) | 3569, 2762 | 1488, 1406 | 19, 8.5 |

So it saves about a fifth on nearly idle nodes, and nothing at 4,000. The last row shows that the longer waits of the quieter runs may be noise, or have another cause.
But in both runs that were short of CPU it was far slower, and we did not trace that. Fewer threads get a smaller share of a crowded machine, which may be all of it.
That is too little gain for such a risk and for 300 lines. `--lanes` still gives the saving to whoever prefers it.
