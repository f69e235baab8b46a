# A node that was drained while it was off vouched for a revoked key

**How it showed.** By reading bug 9's rule. A revocation did not wait for a drained node that was silent. If that returned without a reboot, its copy still had the key, and listed the node as active.
It accepted the key, and confirmed it to a node with an old disk. A node that knew of its drain accepted the key too.

**Cause.** The catalog took a drain for a promise that the node was out of use, which nobody had made.

**Fix.** A revocation passes over a silent node only if that has saved a catalog by which it is drained (`knows_drained`), or an operator has given it up besides.
A node that knows takes credentials only for 3 s after a heartbeat that was answered, and is passed over only after 3.5 s of silence. `drain` returns once the node knows.
Each replica also judges a request's key again, and takes none while any peer's frames show a later copy (`host/credentials.go`). So no node that is behind can pass a call on.

Two gaps were closed later. `certs revoke` passed over a node that knew of its drain, though that lets a certificate reach `status` and `give-up` while it hears nobody. Now it fails and names every silent node that is not both drained and given up.
And an old disk took the word of a node that its own copy listed as given up. Now both ends ask whether the node may vouch, by the later of their copies.
A [test of the fix on real processes](../testing/checks.md#attacks-on-the-queues-for-large-requests-and-on-revocations-beside-drained-nodes) found the first. The second is first recorded with the fix for both, beside the argument below.

**What cannot be fixed.** Some word must end the wait for a dead machine: a give-up, or another store under its name. The word may be wrong, and the node return without a reboot where it reaches no intact node.
Perhaps it finds one with a disk from before the word. In a second history that one has merely rebooted, all the others have died, and nothing was given up or revoked. Both nodes have the same disks and get the same messages in both, however long they wait.
In the second they must take the key, since [it is promised](../../docs/promises.md) that keys work while the catalog is down, and a node that has not rebooted has confirmed it. A wait for an intact node would never end there.
So until they hear one, the key has at those nodes what needs no majority: the status, metrics, schemas and, for an admin, `give-up`. A revoked certificate has likewise what [a rescue needs](bug-cut-off-node-and-revoked-certificate.md).
We considered letting only a node with a working shard vouch. That leaves the key valid at the node itself, and takes valid keys from the rebooted half of a cluster that is down.

**Tests.** `TestARevocationWaitsForANodeThatWasDrainedWhileItWasOff`, `TestANodeThatKnowsOfItsDrainIsPassedOverAndAcceptsNoRevokedKey`, `TestANodeThatWasAMemberAgainMustLearnOfItsNextDrainToo`,
`TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials`, `TestAReplicaJudgesCredentialsAgain`, `TestAnOldDiskTakesNoKeysFromANodeThatItKnowsToBeGivenUp`. `TestANodeThatWasGivenUpAndReturnsConfirmsNoRevokedKey` is expected to fail, and so is the last check of the fourth.

**Cost.** A dead node that is drained must also be given up, or revocations fail and name it, though all other nodes refuse the key. For `certs revoke` that holds of every drained node that is off. A given-up node that returns vouches for nobody until the catalog has heard it. A drained node takes no key while the catalog is down.
A revocation may wait 3.5 s for one after the catalog's election, and `drain` a second longer. A field of a node, in format 3.
While the catalog is down, calls with a key may wait a round trip for a node's copy to catch up, or 2 s if the later copy has died with its node.

**Later.** The argument under "What cannot be fixed" was wrong. The two histories differ in how long the node was off, once the word has to wait. [long-absence](../recovery/long-absence.md) has the fix.
