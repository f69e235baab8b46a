# Right ids were refused after a restart, if half of the clocks were slow

**Who found it.** The simulation, at seeds 9302576 and 9302760 of bf668d81.

**How it showed.** A request id of the true time was "ahead of the cluster's" after all faults had ended.

**Cause.** With no majority of clocks, a new leader of the catalog takes seven seconds to decide the time. Nodes meanwhile vote
among their peers, which is new since 0.1.0. That vote took the earlier half, and unlike the catalog's made no allowance for the
later one.

**Fix.** It makes the same allowance. Both seeds then passed at that commit. For its first four seconds a node still goes by its
own clock.

**Test.** `TestARightIDIsTakenAfterARestartThoughHalfOfTheClocksAreSlow`, which failed without the fix. It has the rest as an
expected failure.
