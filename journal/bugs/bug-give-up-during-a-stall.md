# `give-up` missed nodes that served while its node stalled

**Who found it.** The test of what the documents admit.

**How it showed.** The asked node was paused for 1.6 s of its watch. In that time the two named nodes started, confirmed some 450 writes, and crashed. The command succeeded, and all those writes were gone.

**The cause.** The watch allowed gaps of 2 s between its probes, although a node counts itself as present after 1 s. After a longer gap it began again, which lost the same writes 12.5 s later.

**The fix.** Probes go out every 100 ms, and a gap of over 750 ms at any time refuses the command.

**What is left.** A stall of under 0.75 s still passes, and so does one after the watch, while the order is on its way. To close the first, every restarted majority would have to wait a second before it confirms a write. That was [built later](bug-writes-between-two-probes.md).

**The test** is `TestAGiveUpIsRefusedIfItsNodeStallsAtAnyMomentOfTheWatch`.

**The cost.** An operator whose node stalls must run the command again.
