# A node that is cut off accepts a revoked certificate (a remainder is open)

**How it showed.** The documents admitted it, but not the harm. Calls that a thief left with such a node were made the moment that the network healed: with a revoked certificate or a revoked key,
48 of 48 reads and writes of records succeeded. A change of the catalog could create an admin key. `certs revoke` succeeded meanwhile. And an old disk gave a revoked certificate every right until the node's next exchange.

**Cause.** Only the node that took a call judged its credentials, and it asked for news every five seconds.

**Fix.**
- A request's account names its key or certificate, and the replica that serves it judges that again (`host/credentials.go`). So does the catalog as it decides a change, and each node that is told of a give-up.
- Revocation lists travel on every link, ahead of its frames (`transport/revocations.go`). A node cannot hear another, and so cannot rejoin or lead, without learning what that knew. This replaces the periodic exchange.
- `certs revoke` fails, and names them, unless all nodes have saved the list. From then on no framed connection takes another message under it, where it had up to a second.
- A node that has rebooted doubts certificates as it does keys, but for `status`, `give-up` and `certs revoke`.

**What cannot be fixed.** Take two histories. In one, the other nodes have died. In the other they are cut off, and have revoked the certificate. The node receives the same in both, however long it waits.
In the first an operator's certificate must reach `status` and `give-up`, which is the only way on, and [the guide](../../docs/security.md#api-keys) says that it does. To wait for a node that knows would never end there. So in the second the thief's does, and after a give-up it has what that node has.
If the node has not rebooted, the first history also demands that it serves what it can without the others; but then the revocation has failed, and named it.

A stolen certificate of a node can pose as a peer to it, and so put into its replicas what it likes. In one history the certificate's owner calls, the third node is dead, and the two must serve, as [is promised](../../docs/promises.md) of any connected majority. To wait for the third would stop every cluster that has lost a node.
In the other a thief sends the same bytes. Nor can the node empty itself once it learns of the revocation: after a routine renewal the caller was the owner, and the two may hold the only copies of acknowledged writes.
To tie a certificate to one node's id would not help, since one peer that lies can lead any shard. So an operator must empty the nodes that the command names.

**Tests.** `TestNothingComesOfRevokedCredentialsWhenACutHeals`, `TestRevocationsTravelAheadOfFrames`, `TestNoMessageIsTakenOnceItsCertificateIsRevoked`, `TestAReplicaJudgesCredentialsAgain`, `TestTheCatalogMakesNoChangeForRevokedCredentials`, `TestANodeTakesNoGiveUpForRevokedCredentials`.
`TestAnOldDiskTakesOnlyACertificateForARescue` holds the last rule, and shows the first remainder as an expected failure. `TestAStolenCertificateOfANodeWorksOnlyUntilItsVictimHearsAnother` shows the second.

**Cost.** A look into a map for each request. Each new connection between nodes carries the lists. A new key is `unavailable` at a shard whose leader has yet to hear of it.
A rebooted node that nobody can vouch for shows a certificate no metrics, profiles or audit log. Scripts see `certs revoke` fail while a node is down, or is reached only by a detour.

**Later.** The first argument was wrong: the operator need not show a certificate that can be revoked. [rescue-certificates](../cluster/rescue-certificates.md) has the fix, and a check of the second argument. Neither test is expected to fail any more.
