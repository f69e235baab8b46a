# The console and an alert misjudged a standby

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** A demoted cluster was "All is well". `LedgerlineBackupStale` fired on every standby, which cannot be backed up.

**Cause.** The console showed no notes, and the alert knew of no roles.

**Fix.** The console shows the role and the notes. The alert leaves out a cluster with `ledgerline_standby`, which unlike the lag is there during a first restore too.

**Cost.** None.

**Test.** `TestAClusterThatTakesNoWritesIsNotShownAsAllIsWell`, `TestEachAlertFiresForItsTroubleAndNoOther`.
