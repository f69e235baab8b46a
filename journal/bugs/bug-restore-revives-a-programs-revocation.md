# A restore revived a key that a program had revoked (open)

**Who found it.** The test of rights and bad input.

**How it showed.** After a restore of all directories, a key that `Client.Alter` had revoked worked again.

**Cause.** Only the command recorded a revocation outside the cluster.

**A try that was undone.** `status --check` noted the keys that it saw, and recorded those that had gone as revoked. The test of
the operator's tools then ran it under a key that may not see the others, which had every key revoked. A key is also absent
after a restore of an older backup, so absence never proves a revocation. Without that, the restored disks and the operator's
directory are just what they would be had nothing been revoked. The only safe rule would end every key at every restore or move.

**Test.** `TestRevocationsOutlastARestoreOfAllDirectories` has an expected failure.
