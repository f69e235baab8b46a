# A node that was drained while it was off vouched for a revoked key (a remainder is open)

**How it showed.** By reading bug 9's rule. A revocation did not wait for a drained node that was silent. If that returned without a reboot, its copy still had the key, and listed the node as active.
It accepted the key, and confirmed it to a node with an old disk. A node that knew of its drain accepted the key too.

**Cause.** The catalog took a drain for a promise that the node was out of use, which nobody had made.

**Fix.** A revocation passes over a silent node only if that has saved a catalog by which it is drained (`knows_drained`), or an operator has given it up besides.
A node that knows takes credentials only for 3 s after a heartbeat that was answered, and is passed over only after 3.5 s of silence. `drain` returns once the node knows.
Each replica also judges a request's key again, and takes none while any peer's frames show a later copy (`host/credentials.go`). So no node that is behind can pass a call on.

**What cannot be fixed.** Some word must end the wait for a dead machine: a give-up, or another store under its name. The word may be wrong, and the node return without a reboot where it reaches no intact node.
In a second history all other nodes died, and nothing was given up or revoked. The node sees the same in both, and in the second its keys must work, since it has not rebooted.
So until it hears an intact node, the key has there what needs no majority: the status, metrics, schemas and, for an admin, `give-up`.
We considered letting only a node with a working shard vouch. That leaves the key valid at the node itself, and takes valid keys from the rebooted half of a cluster that is down.

`certs revoke` passes over a drained node too, without naming it or waiting for its 3 s to end. While that node hears no other, the certificate reaches there what a rescue needs, and the list of tables.
The command could fail for each such node, but then it would for as long as a drained machine is off.

**Tests.** `TestARevocationWaitsForANodeThatWasDrainedWhileItWasOff`, `TestANodeThatKnowsOfItsDrainIsPassedOverAndAcceptsNoRevokedKey`, `TestANodeThatWasAMemberAgainMustLearnOfItsNextDrainToo`,
`TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials`, `TestAReplicaJudgesCredentialsAgain`. `TestANodeThatWasGivenUpAndReturnsVouchesForNoRevokedKey` is expected to fail, and so is the last check of the fourth.

**Cost.** A dead node that is drained must also be given up, or revocations fail and name it, though all other nodes refuse the key. A drained node takes no key while the catalog is down.
A revocation may wait 3.5 s for one after the catalog's election, and `drain` a second longer. A field of a node, in format 3.
While the catalog is down, calls with a key may wait a round trip for a node's copy to catch up, or 2 s if the later copy has died with its node.
