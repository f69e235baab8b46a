# Certificates for a rescue

**The problem.** A node with an old disk, or one that was given up while it was off, has not heard of later revocations. It let any admin's certificate reach `status` and `give-up`, since an operator must get in when all other nodes are dead.
A node behind a cut took a give-up under a revoked certificate or key too. Two tests showed the first as expected failures. We had [argued](../bugs/bug-cut-off-node-and-revoked-certificate.md) that the thief and the operator look the same. They need not.

| Option | Outcome |
|---|---|
| Have the operator bring a fresh revocation list | It needs `ca.key` too, and a new field in each call. |
| Give every admin's certificate a short life | Every use of the command would need `ca.key`. |
| **Take only a certificate that lasts ten minutes, which the command makes from `ca.key`** | Chosen. It is never stored, and an older node takes it as any admin's. |

It is known by its whole lifetime, and not by the time that it has left, or a stolen certificate would pass in its last ten minutes. A node's certificate is refused there too, but for the links and gateway sessions of peers.
The command falls back on the ordinary certificate, or `status` would stop working from a machine whose clock is behind.

**Give-ups.** We first demanded such a certificate for every give-up. That broke a test which gives up under an admin's API key, as programs may, for no gain: while the catalog answers, it can judge the caller.
So other credentials are taken if the catalog confirms them, both before the watch and after it.

**What we did not delete.** `disowns`, `Era.GivenUpBy` and `Heartbeat.WantsEra` keep a give-up under revoked credentials from outranking the majority. No node of this release begins one.
But a node of the last release does, and may run beside these until the data format rises. Without those rules the majority would lose writes in the middle of an upgrade, which it did not before. They can go with data format 3. Unit tests hold them until then.

**Tests.** `TestAnOldDiskTakesOnlyACertificateForARescue`, `TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials`, `TestNoCredentialsThatCanBeRevokedGiveNodesUp`, `TestOnlyTheKeyOfTheCAMakesACertificateForARescue`.

## A certificate that is issued beforehand

A power cut with one dark machine stopped everything, metrics included, until somebody fetched `ca.key`. A stored certificate can be revoked, and the nodes
cannot confirm revocations in that very state. So what it may do must be harmless in a thief's hands: see the status, and make a give-up that leaves a replica
of every majority. It has a role of its own, which counts as no certificate for all but three calls. An older node knows no such role, and refuses it.

A revocation succeeds only once every node has saved it, so after a plain power cut a revoked one is refused. Restored directories show as such, and refuse it too.
What remains is block-exact snapshots of all running nodes from before the revocation, beside a dark machine with later writes. The nodes see the same
bytes as from the rightful owner after a power cut. Only something outside the cluster could tell the two apart.

**That did lose writes.** With two nodes on such snapshots, a revoked rescuer gave the third up, and a write that only that one had was gone from the table.

| Option | Outcome |
|---|---|
| Take the certificate only within some hours of the disk's last use | It narrows the window and does not close it, and a long power cut needs `ca.key` again. |
| Fetch a revocation list from outside | It needs a service that most clusters lack, and that is up during their outage. |
| **Ask also for a code that the node writes to its log** | Chosen. Access to the logs is the thing outside the cluster. It costs a second command. |

The code is only in memory and in the log, and lasts ten minutes. A catalog that answers judges the certificate instead. A revoked one can still see the status at such snapshots,
and a rightful rescuer can still lose writes there, as an admin can: the line with the code warns of that. `TestARevokedRescuerGivesNoNodeUpAtSnapshotsFromBeforeItsRevocation` has the case.

The same reasoning gives such keys `/metrics` without any table's name, and a console that only says what is awaited. At first any node that could confirm no keys did so,
and the tests of old disks and of given-up nodes caught a revoked key there. Now most of the catalog's members must answer, and be waiting.
`TestWhoeverIsOnCallSeesAndEndsTheWaitForADarkMachine` has all of it.

## What is left

A node that reaches nobody who knows gets the same bytes from the thief of a *node's* certificate as from its owner, with whom it must serve. That argument stands. An admin's certificate likewise works at a node that stays up behind a cut, for what needs no other node. In both cases `certs revoke` fails, and names the node.

We considered two ways to contain the first, and built neither.

- **A revocation marks each store that it has not reached as replaced.** It cannot tell a theft from a renewal, and the unreached nodes may have the only copies of acknowledged writes. It would also need the catalog, which a revocation must do without.
- **A node that learns of a revocation empties itself, if it has since had a link under that certificate.** The rightful owner uses the same certificate behind the same cut, so that loses writes in the same way.

Neither would make a cluster clean, because a theft comes before its revocation, and until then *every* node took the thief for a peer.
What holds is that the thief's link ends as soon as the node hears another that knows (`TestAStolenCertificateOfANodeWorksOnlyUntilItsVictimHearsAnother`).
