# One fast clock at a start made restores lack writes

**Who found it.** The test of the core, by shifting the clock of one real process.

**How it showed.** A node started two hours ahead and was mended seconds later. Commit times stayed two hours ahead, so a restore to a moment lacked 50 of 100 acknowledged writes.

**Cause.** Until the catalog had told it the time, a node went by its wall clock. A shard's time never goes back, and a backup's cut spread it to the other shards. A node that had been told carried the time forward by its monotonic clock, so a jump of that did the same. A slow leader of the catalog dated a backup's hold in the past.

**Fix.** Commits, a shard's idle advance, the time that it names for a cut, and holds all take `SureTime`. A node has that only from a vote, and loses it when either of its clocks moves over 3 s between two ticks. Writes must go on without the catalog, so from format 5 on the agent then reads its peers' clocks (`agent/clock.go`). In any vote the time so far stands in for each silent clock, so only a majority of all can move it.

**Not chosen.** Giving such a write the last commit time plus one: a restore to before a mistaken delete could then have that delete. Comparing a node's two clocks with each other: they can jump together.

**Test.** `TestAMinorityOfWrongClocksDeletesNothingAndMovesNoCommitTime`. Without the three fixes of clocks, 49 of its 80 schedules failed, two of them by a lapsed hold. Planted: `own-clock-dates-commits`. [Its model](../testing/models-of-copies-and-clocks.md) came later.

**Cost.** Only tables with a feed or a hold pay. After a start or a pause, their writes wait for a tick and a round trip. That is 2 s if most clocks are silent or differ but a peer knows the time, and 4 to 7 s if none does. Below format 5 they wait for the catalog. These follow from the constants, and were not measured.

**Left.** If every running node has just started and no majority agrees, the clocks that are up decide, since nothing else can. A shard whose time is already ahead stays so, which [a backup now notes](restore-at-a-true-moment-lacks-writes.md).
