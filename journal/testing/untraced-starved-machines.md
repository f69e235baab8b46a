# Old failures on starved machines

**The problem.** Several failures in [checks](checks.md) were put down to a lack of CPU, without a trace. Their logs are gone, so we staged their conditions.

## E6, E8 and E9: stopping every node at random

Three nodes ran for turns of 30 to 60 ms between stops, for 40 s, under eight writers with a timeout of 20 s. Each cell has two runs. No write failed.

| Mean stop | Program | Writes | Looks at `status` with every shard whole | Whole again after the last stop |
|--:|---|--:|--:|--:|
| 150 ms | 0.1.0 | 1,336, 1,346 | 153 of 153 | 0.1 s |
| | Today's | 1,398, 1,400 | 172 of 172 | 0.1 s |
| 550 ms | 0.1.0 | 288, 306 | 13 of 34 | 0.1 s |
| | Today's | 292, 319 | 8 of 28 | 0.1 s |
| 700 ms | 0.1.0 | 198, 236 | 6 of 25 | up to 0.4 s |
| | Today's | **113, 165** | **0 of 22** | 0.1 s |

- **E6: the missing leaders repeat, and are no stall.** A node that is silent for 350 ms counts as down, so the cluster is seldom whole while the stops go on.
  `TestAClusterThatWasStarvedHealsUnaided` plays that in the simulation. In 100 such runs no promise broke. One took 13 s to settle, and the others at most 3.
  It also found [a timer that spun](../bugs/bug-paused-node-spins.md). The write that failed after 30 s did not repeat.
- **E8: not traced, but the releases have now been compared while starved,** though not under those plans. They are alike up to 550 ms.
  At 700 ms today's program made a third fewer writes, and we have not found out why.
- **E9: still not each traced.** Tests that wait for a whole cluster would fail at such stops, as the table shows.

## The others

| | Verdict |
|---|---|
| E7, the lag of 2.7 s | **Repeats.** With all three simulated nodes stopped for 2.2 s, 12 seeds of 12 show over 2 s, and at most 2,703 ms. That is the stop and the 500 ms between refreshes, so the lag is truthful. |
| E7, the unknown lag | Did not repeat in 48 simulated stops of one node, of 0.2 to 2.2 s. |
| E2 | We did not have its history. `TestEveryPromiseHoldsThroughAnUpgrade` now checks random tables across the upgrade from 0.1.0, unfiltered: 9,050 calls, 3,382 of them on those tables, and no violation. |
| E18, the ports | **Fixed.** Those machines began outgoing ports at 16384. Local clusters now read the kernel's range, and draw below it. Only the arithmetic has a test. |
| E5 | **Not tried.** It needs 900 nodes. |
| E16 | **Not tried.** It needs 24 servers, or a machine to itself. The first of its collapses [did not recur](../cluster/scale.md) on other machines. |
