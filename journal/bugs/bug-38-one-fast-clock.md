# Bug 38: one fast clock stopped writes later, or ruined a table's name

**How it showed.** With one node down, another's fast clock went into request ids. When their time came, right ids were refused (`one_fast_clock_stops_writes_later`).
After one id from ten years ahead, the next table of that name took no write (`one_fast_clock_ruins_a_table_name`).

**Cause.** The median of two clocks was the later. And a table refused all ids up to the last one of its predecessor.

**Fix.** Half of the clocks no longer move the cluster's time: on a tie, the time so far has the casting vote (`catalog/clocks.go`). That alone refused right callers when
the time so far was the slow half's (seed 76), so the nodes are also told how far the other half is ahead, and take ids up to there.
A new leader of the catalog learns the time so far from the heartbeats. It first took its own node's, and one that had restarted with a fast clock brought the bug back.
A table inherits spans, and follows the [one rule](bug-39-clocks-set-right.md), so it has a usable time even if all clocks were wrong.

**Tests.** `TestOneWrongClockOfTwoDoesNotMoveTheClustersTime`, `TestALeaderThatRestartsWithAWrongClockBesideADeadNodeDoesNotMoveTheTime`, `TestAnIDFromYearsAheadCostsTheNextTableOfItsNameNothing`, `TestWrongClockSchedules`.

**Cost.** Format 3. A table's entry in the catalog has up to 16 spans.
