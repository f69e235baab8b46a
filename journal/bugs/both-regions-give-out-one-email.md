# Both regions gave out one email

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** 15 s after the old side and its backup were back, both sides acknowledged a sign-up with one email.

**Cause.** A promotion left no mark that the old side could read.

**Fix.** `promote` notes itself in the manifest, and a backup that reads that demotes its cluster. A call-off is refused from then on. The old side still takes writes until its backup has read the note: see [the design](../features/switchover.md).

**Cost.** A trial promotion stops the primary, unless it is made without the backup or the right to write there.

**Test.** `TestAnOldSideThatReadsOfAPromotionStopsAndATrialCanBeUndone`, `TestAStandbyThatCannotWriteToItsBackupIsPromotedAndSaysSo`.
