# A node that had been paused spun on a timer

**Who found it.** The simulation of [a starved machine](../testing/untraced-starved-machines.md), as "m0 spins".

**Cause.** A timer waits for the instant at which a peer will be missed. A node that finds that it was itself paused misses nobody
before its next tick. So the deadline stayed in the past, and the timer was set again at once. By reading, a real node spun only until that tick.

**Fix.** Such a node has no deadline until then.

**Test.** `TestANodeThatWasPausedHasNoDeadlineUntilItsNextTick` fails without the fix.

**Cost.** None.
