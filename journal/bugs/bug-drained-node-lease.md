# A drained node's lease outlasted a revocation

**How it showed.** By reading [the rule for drained nodes](bug-drained-node-vouches.md), and then in two directed tests. A revocation had passed over a silent node that knew of its drain, and that node then accepted the key for up to 3 s.
No replica did, so the key had only what needs none, such as the status and schemas.

**Cause.** The lease went by the monotonic clock alone, which stops while a machine is suspended. And a deposed leader of the catalog renewed it, since heartbeats were answered without a barrier.

**Fix.** The lease ends by whichever of the two clocks has run further, as the other leases do. The catalog passes a barrier before it answers a drained node while there are keys, or any node with a later view than its own (`catalog/nodes.go`). At first that was only an empty one, but a reader saw that a drained node may still keep a replica that its view has dropped.

**Tests.** `TestADrainedNodeThatWasSuspendedAcceptsNoKeyWhenItWakes` and `TestADeposedLeaderLetsADrainedNodeAcceptNoRevokedKey`.

**Cost.** A round for each heartbeat of a drained node. One whose wall clock jumps ahead takes no key until its next heartbeat.
