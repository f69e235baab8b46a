# Overlapping unique lists deadlocked

The test of what the documents admit found it.

**How it showed.** 30 of 55 pairs of puts took 3 s.

**The cause.** Each was granted values behind one that it waited for.

**The fix.** A waiting claim gives way at random, mostly the one with the greater key.

**The test** is `TestOneOfTwoWritesThatWaitForEachOthersValuesGivesWay`.

**The cost.** The loser tries again.
