# After an unplanned promotion the old side understated its lag

**Who found it.** A tester, on real processes.

**How it showed.** East was lost, and west was promoted and changed a password. East returned 20 s later, and its backup demoted it. It answered the old password with a lag of 1.3 s, and `export` claimed as much.

**Cause.** A demoted cluster counted its lag from the demotion. That is right only if the promotion comes after it.

**Fix.** A demotion bears the cut from which the backup's successor went on, and the lag counts from the earlier of the two. The demotion's own time stays, since it names the demotion in manifests and consents.

**What no fix can cover.** A promotion that the backup has no note of, as with `--without-backup`. The old side's history is then the same as before a planned switch.

**Cost.** One number in the role, from format 7.

**Test.** `TestAnOldSideIsBehindSinceThePromotionAndNotOnlySinceItHeardOfThat`, which failed without it.
