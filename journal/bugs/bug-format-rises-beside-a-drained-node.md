# The format rose beside a drained node that ran the old release

**Who found it.** The test of recovery, on real processes.

**How it showed.** The catalog's leader restarted while that node was paused for a second. The format rose, which cannot be
undone, and the node exited.

**Cause.** A drained node that a new leader had yet to hear was taken for gone.

**Fix.** It must have been silent to that leader for `--away-after`. The rise can come that much later.

**Test.** `TestADrainedNodeHoldsTheFormatUntilItHasLongBeenSilent`.
