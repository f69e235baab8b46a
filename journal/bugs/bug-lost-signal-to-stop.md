# A node that restarted itself lost a signal to stop

**How it showed.** Once, in a random walk of faults on real processes: a node got SIGTERM as it found damage, and ran on until it was killed.

**The cause.** The new process image knew nothing of a signal that the old one had caught.

**The fix.** The node stops catching signals before it restarts, and does not restart if it has caught one.

**The test.** `TestANodeThatHasBeenToldToStopDoesNotRestart`.

**The cost.** Such a restart takes 10 ms longer.
