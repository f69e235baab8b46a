# A node that was drained while it was off vouches for a revoked key (a remainder is open)

**How it showed.** By reading bug 9's rule. A revocation does not wait for a drained node that is silent. If that returns without a reboot, its copy still has the key, and lists the node as active.
It accepts the key, and confirms it to a node with an old disk. That node might then lead a shard before it has a newer copy.

**Fix.** Each replica judges a request's key again, so neither node can pass a call on. And a node that the catalog does not keep current takes no key at its replicas while any peer's frames
show a later copy, for which it asks at once (`host/credentials.go`). To lead, it must hear a majority.

**What cannot be fixed.** In one history all other nodes died, and nothing was drained or revoked. The two nodes see the same in both, and in that one keys must work, since one of them has not rebooted.
To wait for the drained node instead would let a machine that is gone for good fail every revocation. So until the two hear a third, the key has there what needs no majority: the status, metrics, schemas and, for an admin, `give-up`.

**Tests.** `TestAReplicaJudgesCredentialsAgain`. `TestANodeThatWasDrainedWhileItWasOffVouchesForNoRevokedKey` is expected to fail.

**Cost.** While the catalog is down, calls with a key may wait a round trip for a node's copy to catch up, or 2 s if the later copy has died with its node.
