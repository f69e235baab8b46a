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

## The durability tests

Five tests of test/durability had [failed once at a load of 100 to 200](checks-format-5.md), and neither their names nor their logs were kept. So we ran the package at aea99f96 under the race detector,
five tests at a time on three CPUs, beside builds and other work. The machine's load was 110 to 260. A node got 0.1 to 0.3 of a CPU, and its threads together waited for one about ten times as long as they ran.
We stopped it after 27 minutes, when 31 of about 83 tests had passed and four cases had failed. None lost or denied a record.

| Case | What failed | Cause |
|---|---|---|
| `TestAMajorityThatForgotDeniesNothing`, "empty" | No shard had a leader a minute after all nodes were back, and `status` asked for a give-up. | **Traced: the staging.** Its 60 writes took 23 s, so the stopped node was demoted. One of two voters then lost its disk, which is a documented wait. A pause of 13 s there repeats it on calm CPUs. With the new `--demote-after 1h`, all six cases pass with that pause. |
| The same, "copied running, after C froze" | The index was 2.5 s behind at the deadline. | Starved. Calls took seconds throughout, and no shard waited for a node. |
| `TestANodeRepairsDamageToAnyFile`, "the rest" | A write had no answer within its minute, before any damage was done. | Starved. Claims took over their 3 s, and later tries waited up to 19 s for the record. |
| The same, "no log" | The cluster was not healthy within a minute. | Starved, as far as its logs show: the nodes were answering, in 0.2 to 0.9 s. Each look at the status there also reads all accounts, so few looks fit into the minute. |

We cannot tell whether these are the five of that time. The last three are left as they are, since a healthy cluster is not promised on so little CPU.
