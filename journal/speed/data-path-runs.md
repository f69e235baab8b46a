# The new data path as a whole

**The goal** is 150,000 operations a second within the limits on 32 cores, at 80 µs of server CPU each, and then 200,000. **It is not met.**
The limits hold to about 100,000 on a quiet machine, where 07279f2b already misses them at 50,000, and no rate has been run for ten minutes.
[long-runs](long-runs.md) has later and longer runs.
The parts are in [loops](loops.md), [commit-timing](commit-timing.md), [index-path](../indexes/index-path.md) and [asynchronous-client](asynchronous-client.md).

All runs had the full layout and data, 64 clients, and no wrong answer. Waits are p99s in ms.

    ledgerline bench sweep --nodes 3 --generator-cpus 11 --rates ... --duration 10s --warmup 2s

## In turn with 07279f2b and PostgreSQL, on a quiet machine (f22cf018)

Three runs of 6 s each. The first two groups had the asynchronous generator on 11 CPUs, and the last two the blocking one on 8.

| | Offered | Slower lookup | Slowest write | Nodes, µs | Generator, µs | Runs that held |
|---|--:|--:|--:|--:|--:|--:|
| Three nodes | 30,000 | 0.87–0.97 | 8.6–10 | 254–268 | 117–124 | 3 |
| | 100,000 | 1.5–2.0 | 19–23 | 112–118 | 58–62 | 3 |
| | 130,000 | 2.4–2.5 | 29–32 | 95–99 | 53–56 | 0 |
| | 150,000 | 2.6–4.4 | refused, 42, 36 | 90–99 | 50–54 | 0 |
| 07279f2b, nine nodes | 30,000 | 1.3–4.4 | 13–21 | 247–292 | | 3 |
| | 50,000 | 1.8–4.4 | 32–49 | 178–199 | | 0 |
| | 80,000 | 3.0–6.2 | 59–106 | 130–152 | | 0 |
| Three nodes, `--blocking` | 12,000 | 1.0–1.6 | 6.1–7.5 | 429–459 | 156–167 | 3 |
| | 30,000 | 1.2 | 7.4–7.5 | 253–261 | 113–117 | 3 |
| PostgreSQL 15 | 12,000 | 1.1–1.3 | 3.5–4.0 | 278–295 | | 3 |
| | 30,000 | 1.5–2.0 | 5.3, 6.0, 90 | 247–258 | | 2 |

Nine nodes get only 18 of the 21 CPUs, and three get all. Under its own generator 07279f2b held 50,000 with writes at about 21 ms, so this one costs it something, which we did not trace.

## One run on a quiet machine (95c70941)

| Offered | Answered | Slower lookup | Slowest write | Nodes, µs | Generator, µs |
|--:|--:|--:|--:|--:|--:|
| 100,000 | all | 1.8 | 23 | 114 | 55 |
| 130,000 | all | 2.6 | 29 | 103 | 50 |
| 150,000 | 149,700 | 4.7 | 94 | 98 | 49 |
| 180,000 | 145,000 | 457 | refused | 101 | 58 |

The next run on that machine, at 140,000 with profiles on, answered only 102,000. The three nodes were equally busy. Four threads were full, probably the generator's, and it sent 590 ms late. We did not trace that.

## In turn with 07279f2b, on a machine whose host was short of CPU

Three runs of 8 s each, under one generator (`--binary`). The CPUs waited 43 to 307 s for the host in each run, against about 2 on a quiet one. Waits follow that closely.

| | Offered | Answered | Slower lookup | Slowest write | Nodes, µs | Runs that held |
|---|--:|--:|--:|--:|--:|--:|
| 07279f2b, nine nodes | 50,000 | 32,000, 40,000, all | 46, 23, 3.4 | refused, refused, 39 | 186–341 | 0 |
| | 80,000 | 55,000–67,000 | 6.6–21 | refused | 181–197 | 0 |
| 5ebbf429, three nodes | 80,000 | 79,500 to all | 41, 4.4, 6.7 | refused, 39, 58 | 142–152 | 0 |
| | 100,000 | 99,800 to all | 17, 2.0, 4.6 | 175, 18, 50 | 115–125 | 1 |
| | 130,000 | 116,000–129,000 | 7.3–299 | refused | 113–122 | 0 |
| | 150,000 | 117,000, all, 132,000 | 725, 12, 92 | refused, 81, refused | 103–113 | 0 |

## Other ways in, and transactions (2ef21af4, a quiet machine, three runs of 4 or 5 s)

| | Offered | p99 | Nodes, µs |
|---|--:|--:|--:|
| HTTP, the slower lookup | 12,000 | 2.1–2.5 | 538–603 |
| | 30,000 | 2.9, 5.1, 19 | 369–392 |
| | 60,000 | 29–70 | 254–264 |
| Checkouts of three records, skewed items; 16 blocking clients on 8 CPUs | 10,000 | 13–16 | 749–820 |
| | 20,000 | 15–20 | 508–530 |
| Checkouts of one item | 500 | 5.8–6.6 | |
| | 5,000 | 12–13 | 929–960 |

No checkout failed, and the longest took 40 ms.

## What limits it

1. **The writes' tail.** A sign-up's p99 is 15 to 22 ms in most seconds up to 130,000, and 30 to 50 in about three of ten. At 100,000, a log in memory took it from 42 to 22.
   We suspect the engine's flushes on the disk that all three nodes share, and the collector, which stops pinned loops. Neither is shown.
2. **The kernel** has a third of the nodes' CPU and half of the generator's. Each request is a packet of its own each way.
3. **Cache misses.** Removing most allocations changed the total very little, and the profile is flat.
4. **Pinned loops do badly when the host takes CPUs away,** since no other thread can do their work.

At low rates an operation costs no less than before, since each loop that is not full spends about 0.3 of a core on waking.
