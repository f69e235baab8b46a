# A restore to a true moment lacked writes after fast clocks

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** All clocks were two hours ahead for 10 s. A later `restore --at` had 0 of 20 writes that were acknowledged before its moment. A standby would have stated a lag of 0.

**Cause.** A shard's commit times never go back, and nothing noted that they were ahead.

**Fix.** The manifest lists the times in which cuts were ahead, and `--at` is refused in those. A standby's lag goes by the true time of a cut. [The design](../features/switchover.md) has a wrong first version, and what is left.

**Cost.** Those moments need `--accept-lost-writes`.

**Test.** `TestNoMomentIsRestoredAtWhichCommitTimesWereAhead`, `TestACutThatIsAheadHidesNoLag`.
