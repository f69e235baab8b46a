# An index missed that its restored table had lost a change

It was found and first mended in [the refused work](../code/refused-work.md). It had no test of its own there.

**How it showed.** In the simulation an index kept a change that its table had lost, lacked the one that took its LSN, and was never rebuilt.

**The cause.** A fetch names the last change that the index has, and the source checks that. If another change was pushed while the fetch was under way, and the source was then restored, nobody checked that one. The answer went on in the new timeline, and the index skipped the LSN that it already had.

**The fix.** A feed that enters another timeline from before the last change received is dropped, and the next fetch names that change (`mayHaveForked` in `ingest/ingest.go`).

**The test** is `TestALostChangeThatWasPushedWhileAFetchWasUnderWayIsNoticed`.

**The cost** is one more fetch, now and then, at a change of a source's leader.
