# One transaction of checks held a lane for two seconds

**Who found it.** The test of rights and bad input.

**How it showed.** Twelve connections of a read key made a third of another table's puts fail. Separately, the test of the core
saw the retry of a writer's checks get another answer.

**Cause.** Each of 100 parts had its own limit on work, and all ran in one turn. And the fix for checks that fill disks had
stopped logging them for every caller.

**Fix.** A branch pauses after half a limit's work, and keeps its costly results. One limit for the whole transaction would have
refused valid calls. A transaction that takes seconds may now begin again a few times, as its rounds time out. Checks go unlogged
only for a key that may write nowhere.

**Test.** `TestACostlyTransactionLetsOthersHaveTheirTurn` and `TestAWritersTransactionOfChecksKeepsItsAnswer`.
