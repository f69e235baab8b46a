# A crowd of counts collapsed the cluster, and it stayed down

**Found by** an outside test, with no fault.

**How it showed.** Three nodes of one CPU counted a merchant's 40,000 orders about 40 times a second. After 6 s at three times that, and back at half, hardly any count was answered, and most writes were refused, with no end.

**Cause.** All open totals read their stretches in turn, so all ran out of time together. The caller takes that to mean that the value is too large, and begins a census of the whole table.
Those kept the lanes busy, so the next totals were late too.

| Option | |
|---|---|
| One total at a time for each shard | One huge value would have all other long totals refused. |
| Share identical totals | It helps only a crowd on one query, and a total needs all of its own time. |
| One at a time for each value, and four values at most | Built first. Beside one caller's large sum, a tester's counts of 1,500 rows of that value were refused 25 times of 36. |
| **One at a time for each range; two turns for the first 16 rounds, and four for the rest** | Chosen. `TestAShortTotalWaitsForNoLongOnes` failed with the row above. |

**Fix** (`index/query/turns.go`). A total that needs more than its first stretch waits for a turn, oldest first, and is `overloaded` after a quarter of its time. One that runs out of time is
`overloaded` too if others have made most of the rounds during its turn, unless its own share took a second. A turn lapses while its checks take over 100 ms, so a locked record holds up no other total.

| The script, one run each on a busy machine | Capacity | Counts a second in the crowd | From 10 to 30 s after it | Writes refused |
|---|--:|--:|--:|--:|
| Before | 44 | 0.2 | 0 of 22 | All, at the end |
| After | 37 | 31 | 18 of 18 | None |

**A regression.** At first any other long total at the same instant counted as a crowd. A tester's sum with a timeout of 1 s was then refused 34 times of 34, beside a count that took 3% of the time.
`TestATotalThatIsTooLargeForItsTimeSaysSoBesideAShortOne` failed with that rule.

**Another.** Four callers' long sums held all the later turns, and half of a fifth caller's counts of 20,000 rows were refused. A total now keeps its first turn while those are all taken and nobody waits for it.
`TestAMiddlingTotalEndsBesideFourLongOnes` failed before.

**Cost.** Two like totals no longer overlap their checks. A refused total has read one stretch in vain, or up to 17 in a crowd of different ones.

**What is left.** A total that is late only because other work fills its lane still leads to a census, and censuses take no turns.
Each bucket of a spread value gives its own turns, so in a crowd they refuse different totals. A tester got 2.9 to 7.5 a second of a capacity of 20, and none before the turns. The value's home should give the turn before it scatters. That is untried.

**Tests.** `TestLongTotalsTakeTurnsAndTheExcessIsRefused` failed without it. `TestALongTotalThatWaitsForARecordKeepsNoOtherFromItsTurn` has the lapse.
