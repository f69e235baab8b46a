# Tests that had been run again until they passed

Before 0.2.0 some tests failed on busy machines, passed later, and were never traced. We ran them again under set conditions, and kept every result. The Go tests had the race detector.

| | Four shared CPUs at a load average of 55 to 135, e880fc8d | One CPU for all processes, 01ed8023 | The same, 0.2.0 |
|---|---|---|---|
| The script of a busy large record | 6 of 6 | 4 of 4 | **3 of 4** |
| `TestTransactionsOfMegabytesCommitOrAreTooLarge` | 6 of 6 | 4 of 4, in 18 to 22 s | 4 of 4, in 20 to 35 s |
| `TestANodeRepairsDamageToAnyFile` | 6 of 6 | 2 of 2, in 175 and 230 s | 2 of 2, in 393 and 268 s |
| `TestAMajorityThatForgotDeniesNothing` | 6 of 6 | | |
| `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` | 6 of 6 | | |
| `TestARollingRestartFailsNoRequest` | 6 of 6 | | |

The one CPU was given to them before other work, but was not theirs alone.

**The busy record** failed once, with 0.2.0: 4,770 increments waited for their deadlines, and 2,364 were made. The limit is a fifth. In the later runs that we looked at, 0.3 to 2% were late, and once 12%.
That run made a quarter as many as the others, which fits a record whose pace fell after its queue had been let in. We did not trace it, so the later versions' passes do not show that it is gone.

**The others did not fail, so nothing could be traced.** A test that fails 4 times in 75, as the one of shelved replicas did, passes six runs seven times in ten. They stay unexplained.
