# A short stall of a node failed `replicas verify`

**Found by** CI. In two runs of three, `TestAClusterUpgradesFromFormat5UnderLoadAndCanGoBack` had five or six replicas on n1 "down or behind". A tester had seen the same message twice.

**Cause.** A peer had logged n1 as down at that moment. A check left a replica out at the first tick at which its node counted as down.

## Why n1 was silent

| Guess | What we saw |
|---|---|
| It stood still for 350 ms. | 50 ms is enough. A node with 25 commands and rounds in a tick sends fast heartbeats, and is then missed after 39 ms and a second look. We saw a peer miss n1 after 51 ms, for 41 ms. |
| The pause of [a driver that stands in](bug-surge-collapses-a-lane.md), which both runs had | 10 runs with it passed, and 6 without. Its gain had not been shown either, so it is taken out. |
| The check holds up the loop that sends the heartbeats. | No. We timed each event of the lanes during three checks on a busy machine. Those that we could measure took at most 10 ms of CPU, and lost the rest to other processes. A snapshot flushes nothing, and hashing is off the lane. |
| The collector | It stopped the world for up to 34 ms, and at other times than the stalls below. |
| The race detector | **Likely.** n1 stood still for 84 to 141 ms about every 35 s, whether or not a check ran, and each time its resident memory fell by 230 to 280 MB. A program of ten lines without a collector does the same with `-race`, and not without. So the detector drops its shadow memory after some amount of work. |

n1 is the one node of that step which has the detector and has not just been restarted. In CI it fell silent 22 and 18 s after its start. The test always does the same work until then, which would explain the same step.
We have no such measurement from those two runs, and 24 repeats of the step on a busy machine all passed.

**So any node that is built with the race detector may count as down for a moment, at any time.** No test may rule that out.

## The fix

An operator's check waits for a node until that has been down for 1.5 s. At first it waited for 1.5 s from the start of each shard's first span. That missed a stall in any later span, which is where a long check
spends its time, and beside a dead node it cost 1.5 s for each 16 shards.

**Tests.** `TestAnOperatorsCheckWaitsOutAShortStall` and `TestNoCheckWaitsForANodeThatHasLongBeenDown` both fail with that first fix. The test of the upgrade is unchanged.

**Cost.** A check takes up to 1.5 s longer if a node dies meanwhile.
