# A restore revived a key that a program had revoked (a remainder is open)

**Who found it.** The test of rights and bad input.

**How it showed.** After a restore of all directories, a key that `Client.Alter` had revoked worked again.

**Cause.** Only the command recorded a revocation outside the cluster.

**A try that was undone.** `status --check` noted the keys that it saw, and recorded those that had gone as revoked. The test of
the operator's tools then ran it under a key that may not see the others, which had every key revoked. A key is also absent
after a restore of an older backup, so absence never proves a revocation. Without that, the restored disks and the operator's
directory are just what they would be had nothing been revoked. The only safe rule would end every key at every restore or move.

**Fix.** The node that is asked to revoke a key has its machine note that key outside the node's directory, once the key is gone.
Before an operator's check ends a restored cluster's doubt, the node asks the others for such keys, and revokes them again. Only a
key that an admin asked to revoke is ever noted. If that machine is lost too, nothing that is left shows the revocation.

**Test.** `TestRevocationsOutlastARestoreOfAllDirectories`, which had an expected failure.

The test of the last fixes killed the node during the call. The retry found no key, so nothing was noted. A call is now noted before it is
sent, and counts unless it is answered with the key still there.

## The notes are gone

They failed again, when a caller hung up during its revocation, and could never cover a restore to new machines. No record
outside the cluster can be complete. So the check that ends the doubt now suspends every key in the catalog, waits until each
node has saved that, and fails with the keys' names until each is enabled or revoked. That deleted the notes and their exchange.

One new node that is cut off from its peers must not shut a running cluster's applications out. So the node suspends the keys
only if every other member says that it was restored too. Revoking the unnamed keys at once was simpler, but a forgotten name
could not be mended. `TestRevocationsOutlastARestoreOfAllDirectories` had this as an expected failure.
