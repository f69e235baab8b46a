# A fault run could fail for lack of answers while none was allowed

**Found by** running the fault tests again and again with the race detector, on four CPUs that other work shared.

**How it showed.** `TestEveryPromiseHoldsThroughCopiesThatNobodyAdopts` failed, since 14 of 48 scans of an index were answered and it demands 30%. No answer was wrong, and 36% of the puts were answered.

**Cause.** For 40 of its 120 seconds every machine was off or ran on an old copy, and the copies must answer nothing. Those calls counted against the store, and so did those made while all nodes were killed.
How many they are depends on how long the machine takes to copy a disk or to start a node. That brought the shares near the limit, where those of the rare kinds pass it by chance.

**Fix.** The run records each time in which no two machines run on their own disks. A failed call is left out of the shares only if it lies wholly within such a time, and the same goes for a slice of time without writes.
The limit is the same, and the time that a cluster takes to recover still counts against it. So the rule demands less of these runs than before, but only by calls that no correct store could answer.

**Runs since,** of the fault tests on those four CPUs. No run had a wrong answer or a cursor refused without cause.

| Nodes | Passed | Failed |
|---|--:|--:|
| With the race detector, one cluster at a time, the machine's load about 100 to 160 | 15 | 0 |
| Without it, beside other clusters, load about 200 | 17 | 0 |
| With it, beside other clusters, load about 200 | 13 | 2 |

In the first row the test of the copies had writes in 63 to 69% of its time, which the old rule counted as 43 to 48%.

**What is left.** A cluster that is starved of CPU still fails the rule, and rightly so. Both failures were of the same test, whose worst shares were 11 of 58 and 14 of 82 consistent queries.
About half of its calls were failing before the first fault. The tests allow six cores for a cluster.

**Test.** Three cases of `TestProgress`.
