# `--replace` put an old backup over the primary

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** A supervised follower outlived a promotion, and at the next demotion dropped the tables for a stale backup. On the way back, step 7 advised `--replace` for the backup from before the first switch, which left 0 of 100 orders. Step 6 said falsely that writes were lacking.

**Cause.** The flag skipped every check, for good. The check could not tell a backup that is not yet renewed from another history. A copy that ended at its cluster's demotion counted as cut short.

**Fix.** The flag names one demotion and one backup, and a stale backup gets no name. Such a copy counts as whole. See [the design](../features/switchover.md).

**Cost.** Step 11 takes two runs.

**Test.** `TestConsentNamesOneDemotionAndNoStaleBackupReplacesAnything`, `TestAStandbyTakesAnotherBackupOnlyByConsentAndNeverAnOlderOne`, `model/switchover.pml`.
