# Nodes could serve between two probes of a give-up

**Who found it.** A reading of [an earlier fix](bug-give-up-during-a-stall.md).

**How it showed.** In the simulation two nodes restarted without an absence, and served within 750 ms, in eight seeds of eight.
A give-up allows such a gap between its probes. Had all other nodes been stalled meanwhile, it would have lost those writes.

**Cause.** A process counts itself as present only after a second, but could lead at once.

**Fix.** One that restarts without an absence campaigns only after that second. It votes and follows at once, and takes a hand-over.

**Test.** `TestAPairThatRunsOnlyBetweenTwoProbesOfAGiveUpServesNothing`. The planted bug is `restarted-node-campaigns-at-once`.
`absence.pml` has always assumed that the watch misses no node that serves.

**Cost.** If most of a shard's processes restart together, it is up to a second longer without a leader.
