# A restore revived a key that a program had revoked (narrowed)

**Who found it.** The test of rights and bad input.

**How it showed.** After a restore of all directories, a key that `Client.Alter` had revoked worked again.

**Cause.** Only the command recorded a revocation outside the cluster.

**Fix.** `status --check` notes the keys that it sees, and records those that have gone since as revoked. A revocation since the
last check is left. The restored disks and the operator's directory are then just what they would be without it, so the only safe
rule would end every key at every restore or move. The cost: a key that a check has missed after a restore of an older backup
stays revoked if a later one is restored next.

**Test.** `TestRevocationsOutlastARestoreOfAllDirectories`, which failed without it. `TestAKeyThatWasSeenAndIsGoneCountsAsRevoked`
has an expected failure for the rest.
